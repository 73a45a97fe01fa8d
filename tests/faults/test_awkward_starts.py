"""A node that starts beside a missing log, a damaged predecessor or a stranger neither fails nor does harm."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest

from faults.test_successor_clusters import lose_etcd, owners, run
from support import s3, streams
from support.api import RefusedError
from support.etcd import running_etcd
from support.machines import Nodes, away, flip_a_bit
from support.operating import LONG_AGO
from support.processes import wait_until
from support.scans import answer, create, deliver, status, tabled


@pytest.fixture
def etcd(tmp_path):
    with running_etcd(tmp_path / "etcd") as etcd:
        yield etcd


@pytest.fixture
def nodes(tmp_path, etcd):
    with Nodes(tmp_path, etcd=etcd.endpoints, store=tmp_path / "store") as nodes:
        yield nodes


def save_and_stop(nodes: Nodes, *tables: str) -> Path:
    """Returns the copy of the tables' names, which nothing is writing any more."""
    run(nodes.start("a"), *(f"CREATE TABLE {table} AS SELECT 1 AS n" for table in tables))
    nodes.stop("a")
    return max(file for file in nodes.folder.glob("store/cluster-*/saved-names/*") if file.name.isdigit())


@pytest.mark.parametrize("case", ["unmounted", "control"])
def test_a_node_without_the_embedded_log_acknowledges_nothing(nodes, tmp_path, case):
    create(api := nodes.start("a"), partitions=1)
    deliver(api, [streams.scan(1, LONG_AGO)], "1")
    if case == "unmounted":
        nodes.options["cluster_dir"] = tmp_path / "elsewhere"
        (tmp_path / "elsewhere" / "log").mkdir(parents=True)
    other, acknowledged = nodes.start("b"), 1
    for number in range(2, 6):
        with suppress(RefusedError):
            acknowledged += streams.post(other, "scans", [streams.scan(number, LONG_AGO)])["accepted"]
    assert (acknowledged > 1) == (case == "control")
    nodes.stop("b")
    wait_until(lambda: tabled(api) >= acknowledged, "every acknowledged record is in the table")
    assert not status(api)["partitions"][0]["halted"]


def test_a_log_that_is_gone_is_made_again_only_on_request(nodes, tmp_path):
    create(api := nodes.start("a"), partitions=1)
    deliver(api, [streams.scan(1, LONG_AGO)], "1")
    wait_until(lambda: tabled(api) == 1, "the record is in the table")
    nodes.stop("a")
    (log,) = tmp_path.glob("shared/log/*")
    shutil.rmtree(log)
    api = nodes.start("a")
    wait_until(lambda: str(log) in str(status(api)["warnings"]), "the stream names the folder")
    nodes.stop("a")
    log.mkdir()
    api = nodes.start("a")
    wait_until(lambda: status(api)["partitions"][0]["halted"], "the stream has halted")
    nodes.firstlight.run("stream", "resume", "scans", cluster=api.url)
    deliver(api, [streams.scan(2, LONG_AGO)], "2")
    wait_until(lambda: answer(api, "SELECT count(*) AS n FROM scans") == [{"n": 2}], "both records are in the table")


def test_a_stranger_whose_etcd_has_the_same_address_inherits_nothing(nodes, etcd):
    """It sees an empty etcd, as the successor of the other cluster would."""
    run(nodes.start("a"), "CREATE TABLE salaries AS SELECT 1 AS n")
    token = "fl_" + "7" * 32
    assert owners(replace(lose_etcd(nodes, etcd, {"FIRSTLIGHT_TOKEN": token}), token=token)) == {}


def test_a_table_with_an_empty_object_is_inherited(tmp_path, etcd):
    """The `_SUCCESS` of every table of format 5 is one."""
    with s3.running_s3(tmp_path / "s3") as server, Nodes(tmp_path, etcd=etcd.endpoints, store="s3://data/fl") as nodes:
        variables = s3.variables(f"http://127.0.0.1:{server.port}") | {"AWS_REGION": "us-east-1"}
        run(nodes.start("a", variables), "CREATE TABLE goals AS SELECT 1 AS n")
        (marker,) = (key for key in server.list("fl") if key.endswith("/rows/_SUCCESS"))
        server.write(f"fl/{marker}", b"")
        assert (api := lose_etcd(nodes, etcd, variables)), (tmp_path / "a.log").read_text()[-500:]
        assert answer(api, "FROM goals") == [{"n": 1}]


def test_a_dropped_table_stays_dropped_though_only_the_oldest_folder_is_kept(nodes, tmp_path, etcd):
    run(nodes.start("a"), "CREATE TABLE goals AS SELECT 1 AS n", "CREATE TABLE doomed AS SELECT 2 AS n")
    (first,) = tmp_path.glob("store/cluster-*")
    run(lose_etcd(nodes, etcd), "DROP TABLE doomed")
    for _ in range(2):
        (latest,) = set(tmp_path.glob("store/cluster-*")) - {first}
        lose_etcd(nodes, etcd)
        shutil.rmtree(latest)
    assert list(owners(lose_etcd(nodes, etcd))) == ["goals"]


def test_a_drop_is_copied_as_soon_as_the_store_takes_it(nodes, tmp_path, etcd):
    before, api = save_and_stop(nodes, "goals", "doomed"), nodes.start("a")
    # Only the copy that follows the drop fails, since a folder has its name.
    (obstacle := before.with_name(f"{int(before.name) + 1:020}")).mkdir()
    api.text("DELETE", "/v1/tables/doomed")
    assert before.exists()
    obstacle.rmdir()
    wait_until(lambda: not before.exists(), "the copy of the names has been replaced")
    assert list(owners(lose_etcd(nodes, etcd))) == ["goals"]


def test_a_drop_while_the_store_is_away_is_refused_or_outlives_etcd(nodes, tmp_path, etcd):
    names, api = save_and_stop(nodes, "doomed"), nodes.start("a")
    with away(names.parent):
        is_dropped = isinstance(answer(api, "DROP TABLE doomed"), list)
        nodes.stop("a")
    etcd.control("del", "", "--from-key")
    assert not (is_dropped and owners(nodes.start("a"))), "a dropped table has come back"


def test_damaged_names_stop_no_start_and_are_inherited_once_they_are_restored(nodes, tmp_path, etcd):
    names = save_and_stop(nodes, "goals")
    flip_a_bit(names, names.stat().st_size // 2)
    etcd.control("del", "", "--from-key")
    assert nodes.start("a"), (tmp_path / "a.log").read_text()[-500:]
    nodes.stop("a")
    flip_a_bit(names, names.stat().st_size // 2)
    assert answer(nodes.start("a"), "FROM goals") == [{"n": 1}]


def test_a_successor_that_never_got_to_inherit_hides_nothing(nodes, tmp_path, etcd):
    copies = save_and_stop(nodes, "goals").parent
    aside = copies.rename(tmp_path / "aside")
    etcd.control("del", "", "--from-key")
    nodes.start("a")
    aside.rename(copies)
    assert answer(lose_etcd(nodes, etcd), "FROM goals") == [{"n": 1}]


def test_a_node_with_a_revoked_first_token_starts_though_it_cannot_record_that_again(nodes, tmp_path):
    api = nodes.start("a")
    (first,) = api.json("GET", "/v1/tokens")
    boss = api.json("POST", "/v1/tokens", {"user": "boss", "role": "administrator"})["token"]
    replace(api, token=boss).text("DELETE", f"/v1/tokens/{first['id']}")
    (revocations,) = tmp_path.glob("store/cluster-*/revoked-tokens")
    with away(revocations):
        assert nodes.start("b"), (tmp_path / "b.log").read_text()[-500:]


def test_nodes_that_start_together_inherit_whole_tables(nodes, etcd):
    large = "CREATE TABLE large AS SELECT md5(CAST(n AS VARCHAR)) AS h FROM (SELECT unnest(range(50000)) AS n)"
    run(nodes.start("a"), large, "CREATE TABLE hollow AS SELECT 1 AS n WHERE false")
    nodes.stop("a")
    etcd.control("del", "", "--from-key")
    with ThreadPoolExecutor() as pool:
        apis = list(pool.map(nodes.start, "abc"))
    for api in apis:
        assert owners(api).keys() == {"large", "hollow"}
        assert answer(api, "SELECT count(DISTINCT h) AS n FROM large") == [{"n": 50000}]
        assert answer(api, "FROM hollow") == []
