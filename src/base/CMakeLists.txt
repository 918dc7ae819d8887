add_module(base PUBLIC fmt::fmt spdlog::spdlog Threads::Threads PRIVATE PkgConfig::xxhash hwy::hwy_contrib)
