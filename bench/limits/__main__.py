"""Measures memory, backpressure, the loss of a node, recovery fan-in and lost combining."""

import argparse
import tempfile
from pathlib import Path

from bench.limits import backpressure, combining, loss, memory, recovery
from bench.limits.rig import Rig
from bench.stage import SCRATCH, add_data_options, prepare_tables
from support.binary import Firstlight

PARTS = {part.__name__.rpartition(".")[2]: part for part in (memory, backpressure, loss, recovery, combining)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", metavar="PART", help=f"any of {', '.join(PARTS)} (default: all)")
    add_data_options(parser)
    options = parser.parse_args()
    if unknown := set(options.parts) - set(PARTS):
        parser.error(f"there is no part called {unknown.pop()}")

    firstlight, key_figures = Firstlight(options.binary.resolve()), []
    SCRATCH.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-", dir=SCRATCH) as scratch:
        rig = Rig(firstlight, prepare_tables(firstlight, Path(scratch), options), Path(scratch))
        for name in options.parts or PARTS:
            print(f"\n{PARTS[name].__doc__.splitlines()[0]}", flush=True)
            key_figures.append(PARTS[name].measure(rig))
    print("", *key_figures, sep="\n")


if __name__ == "__main__":
    main()
