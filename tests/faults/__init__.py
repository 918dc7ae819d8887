"""Fault injection with recorded histories. docs/internals/fault-tests.md has the method and the commands.

The modules history, oracle, recorder, clients, workload, checker, summary and remote run on any machine with
Python 3.11, so they import only each other, tests.harness.digest and the standard library.
"""
