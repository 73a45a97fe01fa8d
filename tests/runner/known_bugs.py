"""Makes each case that `support.bugs.known_bug` marks a strict expected failure, unless the case is a control."""

import pytest


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "known_bug: shows a bug that is still open")


def pytest_itemcollected(item: pytest.Item) -> None:
    _, _, case = item.name.partition("[")
    if (mark := item.get_closest_marker("known_bug")) and "control" not in case:
        item.add_marker(pytest.mark.xfail(strict=True, **mark.kwargs))
