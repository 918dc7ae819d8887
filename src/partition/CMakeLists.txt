add_module(partition PUBLIC roundtrip::graph roundtrip::pipeline roundtrip::scc PRIVATE hwy::hwy_contrib TEST hwy::hwy roundtrip::generator)
