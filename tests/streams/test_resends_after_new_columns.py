"""A batch that is sent again after its stream has gained columns counts once, whatever they do to its size or text."""

import json

import pytest

import firstlight
from support.live_stream import stream
from support.streams import post, reply_status, rows, wait_for_records

pytestmark = pytest.mark.filterwarnings("ignore:.*not among its columns")

WIDE = ", ".join(f"m{number} DECIMAL(12,2)" for number in range(400))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with stream(tmp_path_factory.mktemp("resends"), cluster_options={"memory": "1GiB"}) as cluster:
        yield cluster


def create(cluster, name: str):
    db = firstlight.connect(cluster.folder)
    db.create_stream(name, "t TIMESTAMP, id BIGINT", time="t", lateness="1m", epoch="s", partitions=1)
    return db


def test_a_batch_that_new_columns_make_too_large_is_refused_only_if_it_is_not_stored(cluster):
    db, batch = create(cluster, "wide"), [{"t": 1, "id": number} for number in range(12_000)]
    assert reply_status(cluster.api, "wide", batch, "stored") == 200
    db.alter_stream("wide", add_columns=WIDE)
    tries = [(batch, "stored"), (batch[1:], "stored"), (batch, "new"), (batch, "new")]
    assert [reply_status(cluster.api, "wide", *it) for it in tries] == [200, 409, 413, 413]
    assert db.send("wide", batch[:1]).accepted == 1
    assert wait_for_records(cluster, "wide", 12_001)["on_time"] == 12_001


def test_a_batch_whose_lines_a_new_column_rejects_is_still_known(cluster):
    db, batch = create(cluster, "strict"), [{"bay": "north", "t": 1}]
    assert reply_status(cluster.api, "strict", batch, "key") == 200
    db.alter_stream("strict", add_columns="bay INTEGER")
    assert [post(cluster.api, "strict", batch, key)["accepted"] for key in ("key", "new", "new")] == [1, 0, 0]


def test_a_call_of_several_batches_can_be_finished_after_each_new_column(cluster):
    db = create(cluster, "floats")
    records = [{"t": 1, "id": float(it), "bay": 2.0, "kg": float("nan"), "pad": "x" * 200} for it in range(10_000)]
    assert len(json.dumps(records)) > 2 << 20

    def until(end: int):
        yield from records[:end]
        raise KeyboardInterrupt

    for end, added in [(5000, "bay INTEGER"), (9000, "kg DOUBLE")]:
        with pytest.raises(KeyboardInterrupt):
            db.send("floats", until(end), key="load")
        db.alter_stream("floats", add_columns=added)
    assert db.send("floats", records, key="load").accepted == 10_000
    wait_for_records(cluster, "floats", 10_000)
    counted = rows(cluster, "SELECT count(*) AS n, count(DISTINCT id) AS ids FROM floats")
    assert counted == [{"n": 10_000, "ids": 10_000}]


@pytest.mark.parametrize("trial", range(6))
def test_a_batch_that_is_acknowledged_just_before_new_columns_keeps_its_reply(cluster, trial):
    """The first batch has the sequencer at work, so the second is acknowledged before its decision is stored."""
    name, batch = f"sudden{trial}", [{"w": "x", "t": 1}]
    create(cluster, name)
    post(cluster.api, name, [{"t": 1}], "first")
    assert post(cluster.api, name, batch, "key")["accepted"] == 1
    cluster.api.json("PATCH", f"/v1/streams/{name}", {"add_columns": "w BIGINT"})
    reply = post(cluster.api, name, batch, "key")
    assert (reply["accepted"], reply["rejected"]) == (1, [])
