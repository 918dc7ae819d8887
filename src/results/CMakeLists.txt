add_module(results
  PUBLIC roundtrip::graph
  PRIVATE hwy::hwy PkgConfig::zstd Arrow::arrow_shared Parquet::parquet_shared
  TEST hwy::hwy Arrow::arrow_shared Parquet::parquet_shared)
