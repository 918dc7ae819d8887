add_module(graph PUBLIC roundtrip::base roundtrip::storage)
