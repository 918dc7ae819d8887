add_module(ingest
  DIRECTORIES input
  PUBLIC roundtrip::graph roundtrip::pipeline
  PRIVATE roundtrip::results hwy::hwy Arrow::arrow_shared Parquet::parquet_shared PkgConfig::utf8proc
          PkgConfig::thrift PkgConfig::xxhash PkgConfig::zstd
          ${AWS_S3_LIBRARY} ${AWS_CORE_LIBRARY} nlohmann_json::nlohmann_json
  TEST hwy::hwy Arrow::arrow_shared Parquet::parquet_shared
  TEST_SHARD_COUNT 8)
set_source_files_properties(${PROJECT_SOURCE_DIR}/tests/unit/ingest/check_table_test.cc
  PROPERTIES COMPILE_DEFINITIONS ROUNDTRIP_INPUT_MANUAL="${PROJECT_SOURCE_DIR}/docs/input.md")
