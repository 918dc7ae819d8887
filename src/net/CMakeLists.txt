add_module(net PUBLIC roundtrip::base OpenSSL::SSL OpenSSL::Crypto TEST protobuf::libprotobuf)
