add_module(ingest
  PUBLIC roundtrip::graph roundtrip::pipeline
  PRIVATE hwy::hwy Snappy::snappy Arrow::arrow_shared Parquet::parquet_shared PkgConfig::utf8proc PkgConfig::xxhash
  TEST hwy::hwy Snappy::snappy Arrow::arrow_shared Parquet::parquet_shared)
# Only Arrow calls the snappy::RawUncompress of snappy_decoder.cc, so the linker would omit it.
target_link_options(roundtrip_ingest INTERFACE LINKER:--undefined=_ZN6snappy13RawUncompressEPKcmPc)
