"""The mark for a test that shows a bug which is still open."""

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
