add_module(cli PUBLIC roundtrip::api PRIVATE roundtrip::generator CLI11::CLI11 indicators::indicators)
target_compile_definitions(roundtrip_cli PRIVATE ROUNDTRIP_VERSION="${PROJECT_VERSION}")

add_executable(roundtrip main.cc)
target_link_libraries(roundtrip PRIVATE roundtrip::cli)
