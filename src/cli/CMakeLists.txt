add_module(cli PUBLIC roundtrip::api PRIVATE roundtrip::generator CLI11::CLI11 indicators::indicators)
target_compile_definitions(roundtrip_cli PRIVATE ROUNDTRIP_VERSION="${PROJECT_VERSION}")

add_executable(roundtrip main.cc)
target_link_libraries(roundtrip PRIVATE roundtrip::cli)

# All modules share one namespace, and the linker merges two classes of one name without a warning. A
# translation unit with every header turns that into a compile error.
file(GLOB_RECURSE headers CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*.h)
list(JOIN headers "\"\n#include \"" includes)
file(CONFIGURE OUTPUT all_headers.cc CONTENT "#include \"@includes@\"\n" @ONLY)
add_library(all_headers OBJECT ${CMAKE_CURRENT_BINARY_DIR}/all_headers.cc)
target_link_libraries(all_headers PRIVATE roundtrip::cli CLI11::CLI11)
