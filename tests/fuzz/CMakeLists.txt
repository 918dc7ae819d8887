# Each NAME_fuzzer.cc is a libFuzzer program in the build that run.sh configures. Other builds only compile it.
function(add_fuzzer name)
  if(ROUNDTRIP_FUZZ)
    add_executable(${name}_fuzzer ${name}_fuzzer.cc)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name}_fuzzer OBJECT ${name}_fuzzer.cc)
  endif()
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
endfunction()

add_fuzzer(exchange roundtrip::exchange)
add_fuzzer(frame roundtrip::net)
