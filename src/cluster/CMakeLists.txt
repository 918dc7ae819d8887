add_module(cluster PUBLIC roundtrip::ingest roundtrip::metadata roundtrip::net roundtrip::partition
                          roundtrip::results roundtrip::scc roundtrip::search)
file(GLOB coordinator_sources CONFIGURE_DEPENDS coordinator/*.cc coordinator/*.h)
target_sources(roundtrip_cluster PRIVATE ${coordinator_sources})
