add_module(search PUBLIC roundtrip::exchange roundtrip::graph roundtrip::results)
