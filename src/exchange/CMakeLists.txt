add_module(exchange PUBLIC roundtrip::base roundtrip::net roundtrip::storage PRIVATE roundtrip::graph hwy::hwy TEST hwy::hwy)

add_executable(network_benchmark ${PROJECT_SOURCE_DIR}/tests/benchmarks/network_benchmark.cc)
target_link_libraries(network_benchmark PRIVATE roundtrip::exchange CLI11::CLI11)
