add_module(metadata PUBLIC roundtrip::base roundtrip::net PRIVATE nlohmann_json::nlohmann_json
           TEST nlohmann_json::nlohmann_json)
