add_module(cluster PUBLIC roundtrip::ingest roundtrip::net roundtrip::results roundtrip::search)
