"""Folders that running nodes change."""

import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

IN_MEMORY = Path("/dev/shm")
FREE_BYTES_MIN = 32 << 30


def found_below(folder: Path, pattern: str) -> list[Path]:
    """What `rglob` finds. That fails if a folder is deleted while it walks, so the walk then starts again."""
    while True:
        with suppress(FileNotFoundError):
            return list(folder.rglob(pattern))


@contextmanager
def in_memory_if_roomy(on_disk: Path) -> Iterator[Path]:
    """A folder for a cluster, in which no commit waits for a disk. Its logs end up in `on_disk`."""
    if not IN_MEMORY.is_dir() or shutil.disk_usage(IN_MEMORY).free < FREE_BYTES_MIN:
        yield on_disk
        return
    with tempfile.TemporaryDirectory(prefix="firstlight-tests-", dir=IN_MEMORY, ignore_cleanup_errors=True) as folder:
        try:
            yield Path(folder).resolve()
        finally:
            for log in found_below(Path(folder), "*.log"):
                shutil.copy(log, on_disk)
