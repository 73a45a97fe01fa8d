"""Records streams and continuous queries under load and faults, and checks the record against the promises.

PYTHONPATH=tests .venv/bin/python -m audit.streams --setup kafka --seed 1 --seconds 300 --out DIR    # as root
PYTHONPATH=tests .venv/bin/python -m audit.streams --check --out DIR      # judge a record again
PYTHONPATH=tests .venv/bin/python -m audit.streams --corrupt --out DIR    # show that the checker can fail
"""

import argparse
import os
import shutil
import subprocess
import sys
from pathlib import Path

from . import check, corrupt
from .faults import KINDS
from .record import SUBJECTS, record

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--out", type=Path, required=True, help="a new folder for the record and the logs")
parser.add_argument(
    "--setup",
    choices=["kafka", "topic", "embedded"],
    default="kafka",
    help="Kafka, etcd and S3; the same, with senders that write to an existing topic; or the embedded stores",
)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=300, help="how long the faults go on")
parser.add_argument("--nodes", type=int, default=4)
parser.add_argument("--cached", action="store_true", help="give nodes memory for a cache of columns")
parser.add_argument("--upgrade-from", type=Path, help="start on this binary, which `change_builds` swaps with ours")
parser.add_argument("--faults", type=lambda it: it.split(","), help="only these kinds: see faults.py")
parser.add_argument(
    "--without", nargs="+", default=[], choices=sorted({*KINDS, *SUBJECTS}), help="not these faults, requests or checks"
)
parser.add_argument("--fault-seconds", type=float, help="how long each lasts, instead of 0.5 to 30 s")
parser.add_argument("--wrong-clock", type=int, default=0, help="seconds by which one node's clock is ahead")
parser.add_argument("--keep", action="store_true", help="keep the stores' data, and not only their logs")
parser.add_argument("--check", action="store_true", help="only judge the record in --out")
parser.add_argument(
    "--corrupt", action="store_true", help="plant errors in the record in --out, and see that each is found"
)
parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
given = parser.parse_args()
out = given.out.resolve()
sys.dont_write_bytecode = True

if given.inside:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    record(Path(__file__).resolve().parents[3] / "target/release/firstlight", out, given)
    os._exit(0)

if not (given.check or given.corrupt):
    out.mkdir(parents=True)
    # In namespaces of its own, no firewall rule touches the machine, and no process outlives the run.
    apart = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    subprocess.run([*apart, *sys.orig_argv, "--inside"], check=False, timeout=given.seconds + 1800)
    (out / "logs").mkdir()
    for log in [
        *out.glob("world/*.log"),
        *out.glob("world/etcd/*.log"),
        *out.glob("world/kafka/*/log"),
        *out.glob("world/s3/log"),
    ]:
        shutil.copy(log, out / "logs" / "-".join(log.relative_to(out / "world").parts))
    if not given.keep:
        shutil.rmtree(out / "world", ignore_errors=True)


sys.exit(corrupt.main(out) if given.corrupt else check.main(out))
