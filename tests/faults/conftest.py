"""Starts the cases of test_cases.py before the other fault tests, which are shorter."""

from pathlib import Path

import pytest

CASES_PATH = Path(__file__).with_name("test_cases.py")


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=lambda item: item.path != CASES_PATH)
