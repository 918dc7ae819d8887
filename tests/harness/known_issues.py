"""Marks the tests of the manual's known issues."""

import pytest


def mark_known_issue(reason: str) -> pytest.MarkDecorator:
    """The test asserts the promise, and is expected to fail until that holds."""
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
