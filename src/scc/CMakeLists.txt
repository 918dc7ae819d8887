add_module(scc PUBLIC roundtrip::exchange roundtrip::graph PRIVATE roundtrip::results spdlog::spdlog)
