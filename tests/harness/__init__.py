"""Drives the `roundtrip` program as a user does. Shared by the cluster tests, fault tests and benchmarks."""
