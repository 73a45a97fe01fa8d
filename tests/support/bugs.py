"""The mark for a test that shows a bug which is still open, and what such tests share."""

import os
from collections.abc import Callable
from functools import wraps
from pathlib import Path

import pytest

ENTRIES = Path(__file__).resolve().parents[2] / "journal" / "bugs"


def known_bug(
    entry: str, raises: type[BaseException] = AssertionError, match: str | None = None
) -> pytest.MarkDecorator:
    """A strict expected failure, so that the fix must remove it. `entry` names the bug's file in `journal/bugs`.

    Only the exception `raises`, with a message in which the pattern `match` is found, counts as the bug. Any other
    fails the test, so that the mark cannot hide a second fault or a broken test. A case with `control` in its id takes
    the same steps without the trigger, and must pass.
    """
    assert (ENTRIES / f"{entry}.md").exists(), f"describe the bug in journal/bugs/{entry}.md"
    return pytest.mark.known_bug(reason=f"journal/bugs/{entry}.md", raises=pytest.RaisesExc(raises, match=match))


def control(*values):
    """The case of a test that leaves its bug's trigger out."""
    return pytest.param(*values, id="control")


def repeated(times: int) -> Callable:
    """Runs a test so many times, each in a new `tmp_path`, for a bug that luck can hide. Every run must pass. A control
    runs once."""

    def decorate(test: Callable) -> Callable:
        @wraps(test)
        def run(tmp_path: Path, **fixtures) -> None:
            is_control = "control" in os.environ["PYTEST_CURRENT_TEST"].partition("[")[2]
            for number in range(1 if is_control else times):
                (folder := tmp_path / f"{tmp_path.name}-{number}").mkdir()
                test(tmp_path=folder, **fixtures)

        return run

    return decorate
