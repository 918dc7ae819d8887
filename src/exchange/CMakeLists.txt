add_module(exchange PUBLIC roundtrip::base roundtrip::net roundtrip::storage)
