add_module(exchange PUBLIC roundtrip::base roundtrip::storage)
