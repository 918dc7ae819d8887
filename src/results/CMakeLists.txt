add_module(results PUBLIC roundtrip::graph)
