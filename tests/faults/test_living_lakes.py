"""The main job runs in a loop while a table's owner appends, deletes, compacts and expires, and nodes are killed."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from faults.living import Analysts, answer_for
from support import data
from support.cluster import running_cluster
from support.files import SMALL
from support.lakes import Delta, Iceberg, running_rest_catalog
from support.processes import kill

DAYS, DAY_ROWS = 4, 20_000


@pytest.mark.parametrize("kind", ["delta", "iceberg", "catalog"])
def test_every_answer_is_the_owners_for_the_version_that_it_names(firstlight, tmp_path, kind):
    generated = data.write_reference(firstlight, tmp_path / "all", DAYS * DAY_ROWS, DAY_ROWS)
    scans = pq.read_table(generated["scans"].path, partitioning=None)
    scans = scans.append_column("batch", pa.array(row // DAY_ROWS for row in range(len(scans))))
    lake, right = (Delta if kind == "delta" else Iceberg)(tmp_path / "lake", scans.schema, ["batch"]), {}

    def change(step, *arguments) -> None:
        step(*arguments)
        right[lake.versions[-1]] = answer_for(lake.read(lake.versions[-1]))

    change(lake.append, scans.slice(0, DAY_ROWS))
    with (
        running_rest_catalog() as rest,
        running_cluster(firstlight.with_variables(**rest.variables), tmp_path, nodes=3, **SMALL) as cluster,
    ):
        rest.catalog = getattr(lake, "catalog", None)
        path = f"iceberg://{Iceberg.NAME}" if kind == "catalog" else lake.root
        cluster.add_table("scans", path, sample="1/4", check_every="1s", newest_metadata=True)
        with Analysts(cluster) as analysts:
            for day in range(1, DAYS):
                for half in range(2):
                    change(lake.append, scans.slice(day * DAY_ROWS + half * DAY_ROWS // 2, DAY_ROWS // 2))
                    analysts.await_an_answer()
                kill(cluster.nodes[day - 1].pid)
                change(lake.delete, f"depot = '{scans['depot'][day]}' OR batch < {day - 2}")
                analysts.await_an_answer()
                change(lake.compact)
                compacted = lake.versions[-1]
                lake.expire()
                # Delta logs the start of a vacuum, as well as its end.
                for version in lake.versions[lake.versions.index(compacted) :]:
                    right[version] = answer_for(lake.read(version))
                cluster.up()

    answers = [(as_of["version"], answer) for _, as_of, answer, _ in analysts.runs]
    assert answers == [(version, right[version]) for version, _ in answers]
    assert len(dict(answers)) >= DAYS
