"""What a job computes, and the files that carry it to the nodes.

Functions travel as `multiprocessing` sends them: by name, with the source of their module. So they must be at the top
level of a file, or be a `functools.partial` of such a one, and a script must guard its own work with
`if __name__ == "__main__"`.
"""

import functools
import io
import pickle
import sys
import sysconfig
import zipfile
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

#: A key and a value. Each is anything that JSON can hold, or a `Decimal`; a key's lists arrive as tuples.
#: Equal keys, such as `0` and `0.0`, are one key.
Pair = tuple[Any, Any]
Function = Callable[..., Any]
Marked = TypeVar("Marked", bound=Function)

#: The names under which the package, the functions and the user's script are sent.
PACKAGE, STEPS, SCRIPT = "firstlight.zip", "steps.pickle", "__job__"

#: What the running task has counted.
counters: Counter[tuple[str, str]] = Counter()


def count(group: str, name: str, amount: int = 1) -> None:
    """Adds to a counter. However often a task is retried, what it counts is counted once."""
    if (whole := int(amount)) != amount:
        raise TypeError(f"a counter holds whole numbers, and not {amount!r}")
    counters[group, name] += whole


def batches(function: Marked) -> Marked:
    """Marks a function as taking one Arrow batch of many records, and returning pairs or a two-column batch or table.

    A mapper's batch has the input's columns, or `line`. Any other has `key` and `value`. For a combiner or a reducer,
    it is sorted by key, and holds all the values of each key that it has.
    """
    function.takes_batches = True  # type: ignore[attr-defined]
    return function


def unwrapped(function: Function) -> Function:
    return unwrapped(function.func) if isinstance(function, functools.partial) else function


@dataclass(frozen=True)
class Job:
    """One round of map and reduce, perhaps after others.

    `map(record)` gives pairs. A record is a line of text, a table's row as a dict, or a pair from the job before.
    `reduce(key, values)` gives pairs, and so does `combine`, which is run on the pairs of each block before they are
    sent. Keys and then values come in the order of their JSON. None may depend on anything but its arguments.
    """

    map: Callable[[Any], Iterable[Pair]]
    reduce: Function
    combine: Function | None = None
    before: "Job | None" = None

    def then(self, other: "Job") -> "Job":
        """A job in which `other` maps this one's output. Early answers flow through both."""
        return Job(other.map, other.reduce, other.combine, self.then(other.before) if other.before else self)

    def steps(self) -> list["Job"]:
        return [*(self.before.steps() if self.before else []), self]

    def files(self) -> dict[str, bytes]:
        """The files that a node's Python needs to run this job, apart from installed packages."""
        steps = [{"map": step.map, "combine": step.combine, "reduce": step.reduce} for step in self.steps()]
        try:
            files = {STEPS: pickle.dumps(steps), PACKAGE: _package()}
        except (pickle.PicklingError, AttributeError) as error:
            raise TypeError(f"a job's functions must be defined at the top level of a file: {error}") from error
        modules = {unwrapped(function).__module__ for step in steps for function in step.values() if function}
        return files | {name: source for module in sorted(modules) for name, source in _source(module)}


def _source(module: str) -> Iterator[tuple[str, bytes]]:
    """The file of a module, unless it is in a package or is installed: then the nodes must have it already."""
    path = getattr(sys.modules[module], "__file__", None)
    if module == "__main__":
        if path is None:
            raise TypeError("functions that are typed in cannot be sent: put them in a file, and import that")
        yield f"{SCRIPT}.py", Path(path).read_bytes()
    elif path and not sys.modules[module].__package__ and not _is_installed(Path(path)):
        yield f"{module}.py", Path(path).read_bytes()


def _is_installed(path: Path) -> bool:
    return any(path.is_relative_to(sysconfig.get_path(place)) for place in ("stdlib", "purelib", "platlib"))


def _package() -> bytes:
    """This package as a zip file, so that nodes need not install it. It has no timestamps, so its bytes repeat."""
    archive = io.BytesIO()
    with zipfile.ZipFile(archive, "w") as zipped:
        for path in sorted(Path(__file__).parent.glob("*.py")):
            zipped.writestr(zipfile.ZipInfo(f"firstlight/{path.name}"), path.read_bytes())
    return archive.getvalue()
