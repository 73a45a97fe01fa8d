"""Comments that make a job pause, for tests that need it to last however fast the engine is.

Nodes obey them only if they were started with `ENABLING` in their environment, as `support.binary` starts them.
"""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager

ENABLING = {"FIRSTLIGHT_TEST_PAUSE_POINTS": "1"}


def between_cuts(steps: int = 20) -> str:
    """Each node maps its chunks in this many steps, and waits for a cut after each. So a job gives estimates all
    through its scan. A step may last a whole refresh period: give the job a short `every`."""
    return f"/* pause between-cuts {steps} */"


def paced(column: str, steps: int = 20) -> str:
    """A condition that carries `between_cuts`. It passes every value, but the planner cannot know that."""
    return f"length({column}::VARCHAR) >= 0 {between_cuts(steps)}"


@contextmanager
def held_in_scan(percent: int) -> Iterator[str]:
    """A job with this comment maps that much of its scan, and the rest only once the block has been left."""
    with tempfile.NamedTemporaryFile(prefix="firstlight-pause-") as file:
        yield f"/* pause in-scan {percent} {file.name} */"
