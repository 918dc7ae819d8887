add_module(partition PUBLIC roundtrip::exchange roundtrip::graph roundtrip::scc)
