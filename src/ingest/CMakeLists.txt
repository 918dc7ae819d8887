add_module(ingest
  PUBLIC roundtrip::exchange roundtrip::graph
  PRIVATE Arrow::arrow_shared Parquet::parquet_shared PkgConfig::xxhash
  TEST Arrow::arrow_shared Parquet::parquet_shared)
