add_module(cluster PUBLIC roundtrip::ingest roundtrip::metadata roundtrip::net roundtrip::partition
                          roundtrip::results roundtrip::scc roundtrip::search)
file(GLOB nested_sources CONFIGURE_DEPENDS coordinator/*.cc coordinator/*.h node/*.cc node/*.h)
target_sources(roundtrip_cluster PRIVATE ${nested_sources})
