add_module(results
  PUBLIC roundtrip::graph
  PRIVATE hwy::hwy Arrow::arrow_shared Parquet::parquet_shared
  TEST Arrow::arrow_shared Parquet::parquet_shared)
