"""The speed of the processor that plans a query must not change its exact answer."""

import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.machines import Nodes
from support.scans import answer


@pytest.mark.parametrize("processor", ["slow", "control"])
def test_a_slow_planning_sample_gives_the_same_answer(tmp_path, processor):
    library, is_slow = tmp_path / "slow_reads.so", tmp_path / "is_slow"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("slow_reads.c"), "-o", library], check=True)
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a", {"LD_PRELOAD": str(library), "IS_SLOW": str(is_slow)})
        for name in ("fast", "slow"):
            pq.write_table(pa.table({"id": range(999, -1, -1)}), tmp_path / f"{name}.parquet", row_group_size=10)
            api.json("PUT", f"/v1/tables/{name}", {"path": str(tmp_path / f"{name}.parquet"), "sample": "off"})
        usual = answer(api, "SELECT id FROM fast WHERE id % 7 = 0 LIMIT 3")
        assert len(usual) == 3
        if processor == "slow":
            is_slow.touch()
        assert answer(api, "SELECT id FROM slow WHERE id % 7 = 0 LIMIT 3") == usual
