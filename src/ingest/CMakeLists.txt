add_module(ingest
  PUBLIC roundtrip::graph roundtrip::pipeline
  PRIVATE hwy::hwy Arrow::arrow_shared Parquet::parquet_shared PkgConfig::utf8proc PkgConfig::xxhash
  TEST hwy::hwy Arrow::arrow_shared Parquet::parquet_shared)
