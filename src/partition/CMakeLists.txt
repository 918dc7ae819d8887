add_module(partition PUBLIC roundtrip::graph roundtrip::pipeline roundtrip::scc)
