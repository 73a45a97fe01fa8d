"""The mark for a test that shows a bug which is still open."""

from pathlib import Path

import pytest

ENTRIES = Path(__file__).resolve().parents[2] / "journal" / "bugs"


def known_bug(entry: str) -> pytest.MarkDecorator:
    """A strict expected failure, so that the fix must remove it. `entry` names the bug's file in `journal/bugs`."""
    assert (ENTRIES / f"{entry}.md").exists(), f"describe the bug in journal/bugs/{entry}.md"
    return pytest.mark.xfail(reason=f"journal/bugs/{entry}.md", strict=True)
