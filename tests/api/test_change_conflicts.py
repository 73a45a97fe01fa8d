"""A change touches only the relation that it found, however late it is made."""

from dataclasses import replace

import psycopg
import pytest

from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import running_cluster
from support.events import final
from support.files import SMALL
from support.pause_points import held_in_scan
from support.saved import upload
from support.scans import answer
from support.sessions import rows, session


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("conflicts"), nodes=2, **SMALL) as cluster:
        upload(cluster.api, "source", b"n\n1\n")
        yield cluster


def test_a_slow_replacement_spares_a_newer_table(cluster):
    with held_in_scan(0) as held:
        job = cluster.api.submit(f"CREATE OR REPLACE TABLE slow AS SELECT n {held} FROM source", small_rows=0)
        upload(cluster.api, "slow", b"n\n2\n")
    assert "Another session has changed slow" in list(cluster.api.watch(job))[-1]["message"]
    progress = cluster.nodes[1].api.json("GET", f"/v1/jobs/{job}")
    assert (progress["state"], "Another session" in progress["error"]) == ("failed", True)
    assert answer(cluster.api, "FROM slow") == [{"n": 2}]


def test_a_create_that_gives_way_says_so_to_every_client(cluster):
    with held_in_scan(0) as held:
        job = cluster.api.submit(f"CREATE TABLE IF NOT EXISTS second AS SELECT n {held} FROM source", small_rows=0)
        next(events := cluster.api.watch(job))
        upload(cluster.api, "second", b"n\n2\n")
    report = [{"result": "second already exists, so nothing was changed", "rows": None}]
    assert final(list(events))["rows"] == report
    assert cluster.nodes[1].api.result(job).to_pylist() == report


@pytest.mark.parametrize(
    "change",
    ["ALTER TABLE shared RENAME TO mine", "DROP TABLE IF EXISTS shared", "CREATE OR REPLACE TABLE shared AS SELECT 3"],
)
def test_a_transaction_whose_table_was_replaced_fails_to_serialize(cluster, change):
    upload(cluster.api, "shared", b"n\n1\n")
    with session(cluster) as connection:
        connection.execute("BEGIN")
        connection.execute(change)
        upload(cluster.api, "shared", b"n\n2\n")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
        assert rows(connection, "FROM shared") == [(2,)]


def test_a_late_upload_neither_replaces_a_newer_table_nor_brings_back_a_dropped_one(cluster):
    api = replace(
        cluster.api, token=cluster.api.json("POST", "/v1/tokens", {"user": "ana", "role": "analyst"})["token"]
    )

    def send(key: str) -> str:
        return upload(api, "late", b"n\n1\n", query="replaces=none", **{"Idempotency-Key": key})["id"]

    assert api.json("GET", "/v1/names/late") == {"id": None}
    first = send("first")
    assert api.json("GET", "/v1/names/late") == {"id": first}
    with pytest.raises(RefusedError, match="Another session has changed late"):
        send("abandoned")
    for _ in range(2):
        api.text("DELETE", f"/v1/tables/late?id={first}")
    assert send("first") == first
    assert api.json("GET", "/v1/names/late") == {"id": None}


@pytest.mark.parametrize("earlier", ["added", "uploaded"])
@pytest.mark.parametrize("later", ["added", "uploaded"])
def test_a_late_drop_spares_a_later_table_of_either_kind(cluster, tmp_path, earlier, later):
    (path := tmp_path / "rows.csv").write_text("n\n1\n")
    name = f"{earlier}_{later}"
    make = {
        "added": lambda: cluster.add_table(name, path),
        "uploaded": lambda: upload(cluster.api, name, path.read_bytes()),
    }
    make[earlier]()
    drop = f"/v1/tables/{name}?id={cluster.api.json('GET', f'/v1/tables/{name}')['id']}"
    cluster.api.text("DELETE", drop)
    assert "no table named" in answer(cluster.api, f"FROM {name}")
    make[later]()
    cluster.api.text("DELETE", drop)
    assert answer(cluster.api, f"FROM {name}") == [{"n": 1}]


def test_public_never_means_a_temporary_table(cluster):
    upload(cluster.api, "orders", b"n\n1\n")
    with session(cluster) as connection:
        connection.execute("FROM public.orders", prepare=True)
        connection.execute("CREATE TEMPORARY VIEW lasting AS FROM public.orders")
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute("CREATE TEMPORARY TABLE orders AS SELECT 2 AS n")
        connection.execute("DISCARD TEMP")
        connection.execute("CREATE TEMPORARY TABLE orders AS SELECT 2 AS n")
        for sql in (
            "FROM public.orders",
            'DROP TABLE "public"."orders"',
            "ALTER TABLE firstlight.public.orders RENAME TO o",
        ):
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                connection.execute(sql)
        connection.execute("CREATE OR REPLACE TABLE public.orders AS FROM orders")
    assert answer(cluster.api, "FROM orders") == [{"n": 2}]


def test_a_begin_that_lacks_its_semicolon_is_refused(cluster):
    with session(cluster) as connection:
        with pytest.raises(psycopg.errors.SyntaxError):
            connection.execute("BEGIN CREATE TABLE unsaved AS SELECT 1")
        connection.execute("BEGIN TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY, NOT DEFERRABLE")
