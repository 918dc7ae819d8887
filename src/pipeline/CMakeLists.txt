add_module(pipeline PUBLIC roundtrip::exchange roundtrip::graph)
