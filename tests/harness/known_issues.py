"""Marks the tests of the manual's known issues."""

import pytest


class KnownSymptomError(AssertionError):
    """The failure that a known issue describes, as opposed to a failure of the test's setup."""


def mark_known_issue(reason: str, raises: type[AssertionError] = AssertionError) -> pytest.MarkDecorator:
    """The test asserts the promise, and is expected to fail with `raises` until that holds."""
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


def mark_known_symptom(reason: str) -> pytest.MarkDecorator:
    """As `mark_known_issue`, but only a failure of `check_no_symptom` is expected."""
    return mark_known_issue(reason, KnownSymptomError)


def check_no_symptom(has_symptom: bool, observation: object) -> None:
    if has_symptom:
        raise KnownSymptomError(observation)
