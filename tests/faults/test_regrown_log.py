"""A stream's own log loses its end, and gives the same offsets to other batches."""

import time

import pytest

from support.binary import Firstlight
from support.cluster import running_cluster
from support.machines import SMALL, away
from support.scans import answer, create, deliver, status, tabled, within
from support.streams import SCHEMA, post, scan


def ids(api) -> list[int]:
    return [it["id"] for it in answer(api, "SELECT id FROM scans ORDER BY id")]


@pytest.mark.parametrize("is_tabled", [True, False], ids=["tabled", "decided"])
def test_batches_that_took_offsets_which_had_been_read_stop_the_stream_and_count_once(tmp_path, is_tabled):
    """Of the three that take them, one has no key, one has a new key, and one repeats the batch at offset 0."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api, now = cluster.api, time.time()
        create(api, "1h", partitions=1)
        cluster.run("stream", "create", "twin", schema=SCHEMA, time="scan_time", lateness="1h", partitions=1)
        ours, twins = (next(cluster.folder.glob(f"shared/log/*{name}*/0")) for name in ("scans", "twin"))

        def table_of(name: str):
            return next(cluster.store_folder.glob(f"streams/*/{name}.definition")).parent / "table"

        # A log is not trimmed while its table is away.
        with away(table_of("twin")):
            for number, key in [(10, None), (11, "11"), (0, "0")]:
                post(api, "twin", [scan(number, now)], key)
            others = [(twins / "messages" / str(offset)).read_bytes() for offset in range(3)]
        deliver(api, [scan(0, now)], "0")
        assert within(60, lambda: tabled(api) == 1)
        with away(table_of("twin" if is_tabled else "scans")):
            for number in (1, 3, 5):
                deliver(api, [scan(number, now), scan(number + 1, now)], str(number))
            assert within(60, lambda: (tabled(api) if is_tabled else sum(status(api)["records"].values())) == 7)
            cluster.down()
        for floor in (ours / "floors").iterdir():
            floor.unlink()
        for offset, message in enumerate(others, start=1):
            (ours / "messages" / str(offset)).write_bytes(message)

        cluster.up()
        assert within(30, lambda: "cut short" in str(status(api)["warnings"]))
        cluster.run("stream", "resume", "scans")
        for number in (11, 99):
            deliver(api, [scan(number, now)], str(number))
        assert within(60, lambda: 99 in ids(api))
        assert ids(api) == [*range(7 if is_tabled else 1), 10, 11, 99]
