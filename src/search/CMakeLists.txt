add_module(search PUBLIC roundtrip::exchange roundtrip::graph roundtrip::results PRIVATE hwy::hwy TEST hwy::hwy
           TEST_SHARD_COUNT 16)
# Highway compiles the vector loops for SSSE3, AVX2 and AVX-512, and selects one at run time.
target_compile_definitions(
  roundtrip_search PRIVATE "HWY_DISABLED_TARGETS=(HWY_SSE4|HWY_AVX3_DL|HWY_AVX3_ZEN4|HWY_AVX3_SPR|HWY_AVX10_2)")
