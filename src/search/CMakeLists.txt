add_module(search PUBLIC roundtrip::exchange roundtrip::graph roundtrip::results PRIVATE hwy::hwy TEST hwy::hwy)
