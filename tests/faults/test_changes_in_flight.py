"""Faults that strike a change to the catalog between two of its writes to etcd."""

import base64
import re
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.parse import urlsplit

import psycopg
import pytest

from api.test_change_outcomes import Relay
from support.binary import Firstlight
from support.cluster import running_cluster
from support.etcd import running_etcd
from support.files import SMALL
from support.machines import flip_a_bit
from support.saved import IDS, save_tables
from support.scans import answer
from support.sessions import cases


@contextmanager
def watched_cluster(folder, before_write: Callable[[bytes], None]):
    """`before_write` is given each key that the node puts, and etcd gets the request once it returns."""

    def on_request(piece):
        for key in re.findall(rb'"request_put":\{"key":"([^"]+)"', piece):
            before_write(base64.b64decode(key))

    with running_etcd(folder / "etcd") as etcd:
        relay = Relay(urlsplit(etcd.members[0].url).port, on_request)
        with relay.listener, running_cluster(Firstlight(), folder, etcd=relay.url, nodes=1, **SMALL) as cluster:
            yield cluster


@pytest.mark.parametrize(
    ("fault", "sql"),
    [("revoked", "DROP TABLE t"), ("revoked", "BEGIN; DROP TABLE t; COMMIT"), ("cancelled", "DROP TABLE t")],
    ids=["revoked_drop", "revoked_commit", "cancelled_drop"],
)
def test_a_change_whose_write_is_on_its_way_is_reported_as_in_doubt(tmp_path, fault, sql):
    is_armed, is_held, may_pass = (threading.Event() for _ in range(3))

    def hold_the_directory(key):
        if is_armed.is_set() and key.endswith(b"saved/directory"):
            is_held.set()
            may_pass.wait(120)

    with watched_cluster(tmp_path, hold_the_directory) as cluster, ThreadPoolExecutor() as pool:
        token = cluster.api.json("POST", "/v1/tokens", {"user": "ana", "role": "analyst"})
        connection = psycopg.connect(cluster.nodes[0].postgres, password=token["token"], autocommit=True)
        connection.execute("CREATE TABLE t AS SELECT 1 AS n")
        is_armed.set()
        running = pool.submit(connection.execute, sql)
        assert is_held.wait(60)
        if fault == "revoked":
            cluster.api.text("DELETE", f"/v1/tokens/{token['id']}")
        else:
            connection.cancel()
        error = running.exception()
        may_pass.set()
        assert error.sqlstate == "08007"


@cases("one_bit")
def test_a_part_that_is_damaged_before_its_job_ends_gives_no_other_rows(tmp_path, case):
    earlier, is_armed = set(), threading.Event()

    def damage_a_new_part(key):
        if is_armed.is_set() and b"/job_states/" in key:
            for part in set(cluster.folder.glob("**/saved/**/part-*.parquet")) - earlier:
                is_armed.clear()
                flip_a_bit(part, part.stat().st_size // 2)

    with watched_cluster(tmp_path, damage_a_new_part) as cluster:
        save_tables(cluster.api)
        earlier.update(cluster.folder.glob("**/saved/**/part-*.parquet"))
        if case != "control":
            is_armed.set()
        # The products fill all their bytes, so they are stored as they are, and no decoder can notice the flip.
        cluster.api.run("CREATE TABLE wide AS SELECT id * 9000011 AS n FROM as_parquet")
        assert not is_armed.is_set(), "no part was damaged"
        found = answer(cluster.api, "SELECT sum(n % 1000003) AS total FROM wide")
        whole = [{"total": sum(it * 9_000_011 % 1_000_003 for it in IDS)}]
        assert found == whole or (case != "control" and isinstance(found, str)), "other rows were saved"
