add_module(storage PUBLIC roundtrip::base)
