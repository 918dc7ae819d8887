add_module(index PUBLIC roundtrip::pipeline roundtrip::results)
