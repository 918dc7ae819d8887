add_module(generator PUBLIC roundtrip::base PRIVATE Arrow::arrow_shared Parquet::parquet_shared
           TEST Arrow::arrow_shared Parquet::parquet_shared)
