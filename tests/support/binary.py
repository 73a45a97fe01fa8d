"""Runs the `firstlight` command."""

import os
import subprocess
from dataclasses import dataclass, field, replace
from pathlib import Path

from support import pause_points
from support.events import Event, parse_events

RELEASE_BUILD = Path(__file__).resolve().parents[2] / "target" / "release" / "firstlight"
#: For the environment of a Python that is to import the package from the clone.
WITH_PACKAGE = {"PYTHONPATH": str(RELEASE_BUILD.parents[2] / "python")}
#: Says whether nodes reuse work. Benchmarks must not, so it is off unless it is set. `conftest.py` sets it.
REUSE = "FIRSTLIGHT_REUSE"


def flags(**options) -> list[str]:
    """`until_error="2%", receipt=True` as `--until-error 2% --receipt`. None and False are left out; a list repeats."""
    words = []
    for name, value in options.items():
        for each in value if isinstance(value, list) else [value]:
            if each is not None and each is not False:
                words += ["--" + name.replace("_", "-")] + ([] if each is True else [str(each)])
    return words


@dataclass(frozen=True)
class Firstlight:
    """One build of the command, and what to add to its environment."""

    path: Path = RELEASE_BUILD
    variables: dict[str, str] = field(default_factory=dict)

    def with_variables(self, **variables: str) -> "Firstlight":
        return replace(self, variables=self.variables | variables)

    def environment(self) -> dict[str, str]:
        """The caller's own cluster must never be reached by accident, so its variables are dropped."""
        inherited = {name: value for name, value in os.environ.items() if not name.startswith("FIRSTLIGHT_")}
        return inherited | pause_points.ENABLING | {REUSE: os.environ.get(REUSE, "off")} | self.variables

    def command(self, *words, **options) -> list[str]:
        return [str(self.path), *map(str, words), *flags(**options)]

    def start(self, *words, **options) -> subprocess.Popen:
        """Starts a command whose output is to be read while it runs."""
        return subprocess.Popen(
            self.command(*words, **options),
            env=self.environment(),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def attempt(self, *words, **options) -> subprocess.CompletedProcess:
        """Runs a command to its end, whether or not it succeeds."""
        command = self.command(*words, **options)
        return subprocess.run(command, env=self.environment(), stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def run(self, *words, **options) -> str:
        """The standard output of a command that must succeed."""
        done = self.attempt(*words, **options)
        assert done.returncode == 0, f"{done.args} exited with {done.returncode}:\n{done.stderr}"
        return done.stdout

    def fail(self, *words, **options) -> str:
        """The standard error of a command that must fail, with a message rather than a crash."""
        done = self.attempt(*words, **options)
        assert done.returncode > 0, f"{done.args} exited with {done.returncode}:\n{done.stdout[-2000:]}"
        assert done.stderr.strip(), f"{done.args} failed without a word on standard error"
        assert "panicked" not in done.stderr, done.stderr
        return done.stderr

    def events(self, *words, **options) -> list[Event]:
        """The events of a `sql` or `watch` that must succeed."""
        return parse_events(self.run(*words, format="jsonl", **options))


def another_build(build: str, folder: Path) -> Firstlight:
    """The binary that `OTHER_FIRSTLIGHT` names, or else a copy of ours, whose fingerprint is `build`, with another one.

    Nodes know builds apart only by that, so the copy takes the same paths with no second compilation."""
    if named := os.environ.get("OTHER_FIRSTLIGHT"):
        return Firstlight(Path(named))
    other = Firstlight(folder / "other-build")
    # The compiler may have split the fingerprint into words.
    other.path.write_bytes(RELEASE_BUILD.read_bytes().replace(build[:8].encode(), b"0" * 8))
    other.path.chmod(0o700)
    return other
