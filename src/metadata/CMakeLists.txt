add_module(metadata PUBLIC roundtrip::base roundtrip::net PRIVATE nlohmann_json::nlohmann_json)

# A node looks for etcd beside its own program first.
find_program(ETCD_PROGRAM etcd REQUIRED)
file(MAKE_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
file(CREATE_LINK ${ETCD_PROGRAM} ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/etcd SYMBOLIC)

# The tests mostly wait for etcd's elections, so CTest runs them in parallel shards.
set(shard_count 8)
set_tests_properties(metadata PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=0")
math(EXPR last_shard "${shard_count} - 1")
foreach(shard RANGE 1 ${last_shard})
  add_test(NAME metadata_${shard} COMMAND metadata_tests)
  set_tests_properties(metadata_${shard} PROPERTIES ENVIRONMENT
                                                    "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${shard}")
endforeach()
