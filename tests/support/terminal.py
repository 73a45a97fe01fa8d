"""Runs a command on a pseudo-terminal, and shows its screen as a person would see it."""

import errno
import os
import subprocess
import termios
from collections.abc import Callable

import pyte

from support.binary import Firstlight

CTRL_C = b"\x03"


class Terminal:
    def __init__(self, firstlight: Firstlight, *words, lines: int = 40, columns: int = 120, **options):
        self.screen = pyte.HistoryScreen(columns, lines, history=10_000)
        self._stream = pyte.ByteStream(self.screen)
        self._ours, theirs = os.openpty()
        termios.tcsetwinsize(theirs, (lines, columns))
        # Ctrl-C becomes a signal only for a process whose controlling terminal this is.
        self.process = subprocess.Popen(
            ["setsid", "--ctty", *firstlight.command(*words, **options)],
            env=firstlight.environment() | {"TERM": "xterm-256color", "LANG": "C.UTF-8"},
            stdin=theirs,
            stdout=theirs,
            stderr=theirs,
        )
        os.close(theirs)

    def __enter__(self) -> "Terminal":
        return self

    def __exit__(self, *_) -> None:
        self.process.kill()
        self.process.wait()
        os.close(self._ours)

    @property
    def text(self) -> str:
        """The screen, below whatever has scrolled off it."""
        columns = range(self.screen.columns)
        scrolled = ["".join(line[column].data for column in columns) for line in self.screen.history.top]
        return "\n".join(line.rstrip() for line in scrolled + self.screen.display).rstrip()

    def wait_for(self, condition: Callable[[str], object]):
        """Reads until the text meets the condition, and returns what the condition did."""
        while not (result := condition(self.text)):
            assert self._read(), f"the command ended before the screen was as expected:\n{self.text}"
        return result

    def press(self, keys: bytes) -> None:
        os.write(self._ours, keys)

    def finish(self) -> int:
        """Reads until the command ends, and returns its exit code."""
        while self._read():
            pass
        return self.process.wait()

    def _read(self) -> bool:
        try:
            output = os.read(self._ours, 1 << 16)
        except OSError as error:
            # This is how Linux says that the other end has closed.
            if error.errno != errno.EIO:
                raise
            return False
        self._stream.feed(output)
        return bool(output)
