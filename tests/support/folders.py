"""Looks into folders that running nodes change."""

from contextlib import suppress
from pathlib import Path


def found_below(folder: Path, pattern: str) -> list[Path]:
    """What `rglob` finds. That fails if a folder is deleted while it walks, so the walk then starts again."""
    while True:
        with suppress(FileNotFoundError):
            return list(folder.rglob(pattern))
