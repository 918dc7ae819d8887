add_module(graph PUBLIC roundtrip::base roundtrip::storage PRIVATE hwy::hwy TEST hwy::hwy)
