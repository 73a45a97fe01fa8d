"""Records a cluster under load and faults, and checks the record against the promises about batch jobs.

From the project's folder, as root or with user namespaces:

    PYTHONPATH=tests .venv/bin/python -m audit.batch --seed 1 --seconds 480 --out DIR [--embedded] [--plant]

480 s is enough for nearly every kind of fault once. `--check-only` judges a record again, and `--plant` then corrupts
it in several ways, each of which must be caught. The exit code is 1 if a promise was broken or a corruption was missed.
"""

import argparse
import sys
from pathlib import Path

from support import column_cache

from .faults import ANYWHERE, WITH_NETWORK
from .improvement import describe_waits
from .lab import enter_namespaces
from .statements import NAMES
from .workload import QUERIES


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=480)
    parser.add_argument("--out", type=Path, required=True, help="a new folder, for the data, the record and the logs")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--memory", default="768MiB", help="of each node; little makes jobs spill")
    parser.add_argument("--cached", action="store_true", help="instead, give nodes memory for a cache of columns")
    parser.add_argument("--embedded", action="store_true", help="use the embedded stores, and not etcd and S3")
    parser.add_argument("--upgrade-from", type=Path, help="start on this binary, and roll to ours and back")
    parser.add_argument("--faults", nargs="+", default=[], help="only these kinds, as named in faults.py")
    parser.add_argument("--without", nargs="+", default=[], help="faults (or `all`), queries or checks: see README.md")
    parser.add_argument("--check-only", action="store_true")
    parser.add_argument("--plant", action="store_true")
    given = parser.parse_args()
    if given.cached:
        given.memory = column_cache.ROOMY
    known = {"all", "unions", "stopped_reason", "whole_rows", "saved", "versions"}
    known |= {*ANYWHERE, *WITH_NETWORK, *NAMES, *QUERIES}
    if unknown := set(given.without) - known:
        parser.error(f"--without does not know {sorted(unknown)}")
    out = given.out.resolve()
    if not given.check_only:
        enter_namespaces()
        from .record import record

        record(out, given)
    from .check import Checker, check, load, report

    lines = load(out)
    is_good = report(check(out, lines), out)
    if waits := Checker(out, lines).usable_waits():
        print(describe_waits(waits))
    if given.plant:
        from .plant import plant
        from .plant_in_tables import plant_in_tables

        is_good &= plant_in_tables(out, lines) & (bool(given.upgrade_from) or plant(out, lines))
    return 0 if is_good else 1


if __name__ == "__main__":
    sys.exit(main())
