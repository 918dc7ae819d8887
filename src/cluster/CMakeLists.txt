add_module(cluster PUBLIC roundtrip::ingest roundtrip::metadata roundtrip::net roundtrip::partition
                          roundtrip::pipeline roundtrip::results roundtrip::scc roundtrip::search)
