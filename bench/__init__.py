"""Benchmarks on a local cluster. `./dev bench --help` lists the options."""
