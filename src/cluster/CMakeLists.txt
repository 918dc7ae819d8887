add_module(cluster PUBLIC roundtrip::index roundtrip::ingest roundtrip::metadata roundtrip::net
                          roundtrip::partition roundtrip::pipeline roundtrip::results roundtrip::scc roundtrip::search
           TEST_SHARD_COUNT 32)

add_executable(failover_benchmark ${PROJECT_SOURCE_DIR}/tests/benchmarks/failover_benchmark.cc)
target_link_libraries(failover_benchmark PRIVATE roundtrip::cluster)
