"""A local engine: one node, in a child process.

Invariant: the engine never outlives this Python. It serves until its standard input is closed, which the
kernel does even after a SIGKILL, and then deletes its folder.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import weakref
from contextlib import suppress
from pathlib import Path
from typing import IO

from firstlight.nodes import FirstlightError

#: How long the engine may take to exit, before it is killed.
GRACE_S = 10

_engines: "weakref.WeakSet[Engine]" = weakref.WeakSet()


class Engine:
    def __init__(self) -> None:
        with tempfile.TemporaryFile() as errors:
            # The engine gets a session of its own, or a Ctrl-C that is meant for a query would reach it too.
            process = subprocess.Popen(
                [binary(), "embedded"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=errors,
                start_new_session=True,
            )
            assert process.stdin is not None
            assert process.stdout is not None
            self._process, self._stdin = process, process.stdin
            self.close = weakref.finalize(self, _end, process, process.stdin)
            with process.stdout:
                first_line = process.stdout.readline()
            if not first_line:
                self.close()
                errors.seek(0)
                raise FirstlightError(f"the local engine did not start: {errors.read().decode(errors='replace')}")
        described = json.loads(first_line)
        self.url: str = described["url"]
        self.token: str = described["token"]
        self.folder: str = described["folder"]
        self._is_disowned = False
        _engines.add(self)

    def has_ended(self) -> bool:
        return not self._is_disowned and self._process.poll() is not None

    def disown(self) -> None:
        """A forked Python may use the engine, but must neither keep it alive nor end it."""
        self._is_disowned = True
        self.close.detach()
        self._stdin.close()


def binary() -> Path:
    """The `firstlight` command of the clone that this is imported from, or else of this package, or on the PATH."""
    from importlib.metadata import PackageNotFoundError, files

    built = Path(__file__).resolve().parents[2] / "target" / "release" / "firstlight"
    if (built.parents[2] / "python" / "firstlight" / "engine.py").exists() and built.exists():
        return built
    with suppress(PackageNotFoundError):
        for file in files("firstlight") or ():
            if file.name == "firstlight":
                return Path(file.locate())
    if on_path := shutil.which("firstlight"):
        return Path(on_path)
    raise FirstlightError(
        "only the client is installed, so there is no engine to start. Give a cluster's URL, or on Linux get the "
        "engine with `pip install ./python` in the clone"
    )


def _end(process: "subprocess.Popen[bytes]", stdin: IO[bytes]) -> None:
    stdin.close()
    try:
        process.wait(GRACE_S)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def _disown_all() -> None:
    for engine in _engines:
        engine.disown()


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_disown_all)
