# Programs that share no code with src/: they write the benchmark graphs and compute their answers.
find_package(OpenMP REQUIRED COMPONENTS CXX)
# clang-tidy has no omp.h of its own.
execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=include OUTPUT_VARIABLE compiler_include_directory
                OUTPUT_STRIP_TRAILING_WHITESPACE)
foreach(name IN ITEMS check_output generate generate_bank reference regional_answer time_ordered_reference)
  add_executable(suite_${name} ${name}.cc)
  target_compile_options(suite_${name} PRIVATE -march=x86-64-v3 -msse4.2 -idirafter${compiler_include_directory})
  target_link_libraries(suite_${name} PRIVATE OpenMP::OpenMP_CXX)
endforeach()
target_link_libraries(suite_generate_bank PRIVATE Arrow::arrow_shared Parquet::parquet_shared)
