add_module(base PUBLIC fmt::fmt spdlog::spdlog Threads::Threads PRIVATE PkgConfig::xxhash hwy::hwy_contrib)
set_source_files_properties(hash_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2 SKIP_PRECOMPILE_HEADERS ON)
