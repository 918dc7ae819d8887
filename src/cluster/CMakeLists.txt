add_module(cluster PUBLIC roundtrip::ingest roundtrip::net roundtrip::partition roundtrip::results
                          roundtrip::scc roundtrip::search)
