# add_module(NAME [PUBLIC library...] [PRIVATE library...] [TEST library...] [TEST_SHARD_COUNT count]
#            [DIRECTORIES directory...])
#
# Builds the .cc and .proto files below src/NAME, and below the further DIRECTORIES of src, as the library
# roundtrip::NAME. The files below tests/unit/NAME become the program NAME_tests, which also links the TEST libraries.
# CTest runs that program in TEST_SHARD_COUNT processes.
function(add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "TEST_SHARD_COUNT" "PUBLIC;PRIVATE;TEST;DIRECTORIES")
  set(target roundtrip_${name})
  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})

  set(sources)
  set(protos)
  foreach(directory IN ITEMS ${name} ${module_DIRECTORIES})
    set(path ${PROJECT_SOURCE_DIR}/src/${directory})
    file(GLOB_RECURSE directory_sources CONFIGURE_DEPENDS ${path}/*.cc ${path}/*.h)
    file(GLOB_RECURSE directory_protos CONFIGURE_DEPENDS ${path}/*.proto)
    list(APPEND sources ${directory_sources})
    list(APPEND protos ${directory_protos})
  endforeach()
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(${target} STATIC ${sources})
  add_library(roundtrip::${name} ALIAS ${target})
  set_target_properties(${target} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(${target} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(${target} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(${target} PUBLIC ${module_PUBLIC} PRIVATE ${module_PRIVATE})

  foreach(proto IN LISTS protos)
    cmake_path(RELATIVE_PATH proto BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/src OUTPUT_VARIABLE stem)
    cmake_path(REMOVE_EXTENSION stem)
    set(outputs ${generated_directory}/${stem}.pb.cc ${generated_directory}/${stem}.pb.h)
    add_custom_command(
      OUTPUT ${outputs}
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated_directory} ${proto}
      DEPENDS ${proto})
    target_sources(${target} PRIVATE ${outputs})
    set_source_files_properties(${outputs} PROPERTIES COMPILE_OPTIONS -w)
    target_link_libraries(${target} PUBLIC protobuf::libprotobuf)
  endforeach()

  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cc)
  if(test_sources)
    add_executable(${name}_tests ${test_sources} ${PROJECT_SOURCE_DIR}/tests/unit/support/default_logger.cc)
    target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_tests PRIVATE ${target} ${module_TEST} GTest::gmock GTest::gtest_main)
    # Linux divides CPU time among sessions. In one session, a shard with many threads would starve the others.
    set_target_properties(${name}_tests PROPERTIES TEST_LAUNCHER "setpriv;--pdeathsig;KILL;setsid;--wait")
    if(NOT module_TEST_SHARD_COUNT)
      add_test(NAME ${name} COMMAND ${name}_tests)
      return()
    endif()
    math(EXPR last_shard "${module_TEST_SHARD_COUNT} - 1")
    foreach(shard RANGE ${last_shard})
      add_test(NAME ${name}-${shard} COMMAND ${name}_tests)
      set_property(TEST ${name}-${shard} PROPERTY ENVIRONMENT GTEST_TOTAL_SHARDS=${module_TEST_SHARD_COUNT}
                                                  GTEST_SHARD_INDEX=${shard})
    endforeach()
  endif()
endfunction()
