"""A reducer in a chain may write its lines in any order."""

import pytest

from support.bugs import control, known_bug, repeated
from support.processes import kill, wait_until
from support.small_jobs import cluster_in, ending, last_event, submit

LINES = 100_000
SUM = """awk '{sums[$1] += $2} END {for (key in sums) print key "\\t" sums[key]}'"""


@pytest.mark.parametrize("reducer", ["shuf", control("cat")])
@known_bug("programs-chain-depends-on-the-order-of-lines", match="not deterministic")
@repeated(4)
def test_a_chain_with_a_combiner_outlives_a_node_whatever_the_order_of_its_lines(tmp_path, reducer):
    """Each first reducer writes over 4 MiB. A node dies once both last reducers have their input."""
    (lines := tmp_path / "lines.txt").write_text("".join(f"{it:0100}\t{it % 100}\n" for it in range(LINES)))
    last = f"mktemp {tmp_path}/began-XXXX >&2; until test -e {tmp_path}/go; do sleep 0.1; done; {SUM}"
    steps = [
        {"mapper": "cat", "reducer": reducer},
        {"mapper": """awk '{print $2 "\\t1"}'""", "combiner": SUM, "reducer": last},
    ]
    program = {"input": {"lines": str(lines)}, "code": {"commands": {"steps": steps}}}
    with cluster_in(tmp_path, nodes=2, threads=2, memory="512MiB") as cluster:
        job = submit(cluster, {"program": program, "reducers": 2, "blocking": True})
        wait_until(lambda: len(list(tmp_path.glob("began-*"))) >= 2, "the last reducers have begun")
        kill(cluster.nodes[1].pid)
        (tmp_path / "go").touch()
        event = last_event(cluster, job)
        assert event["type"] == "final", ending(event)
        assert [int(row["value"]) for row in event["rows"]] == [LINES // 100] * 100
