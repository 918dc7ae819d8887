add_module(metadata PUBLIC roundtrip::base roundtrip::net PRIVATE nlohmann_json::nlohmann_json roundtrip::storage
           TEST_SHARD_COUNT 8)

# A node looks for etcd beside its own program first.
find_program(ETCD_PROGRAM etcd REQUIRED)
file(MAKE_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
file(CREATE_LINK ${ETCD_PROGRAM} ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/etcd SYMBOLIC)
