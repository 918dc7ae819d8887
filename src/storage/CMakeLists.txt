add_module(storage PUBLIC roundtrip::base roundtrip::net)
