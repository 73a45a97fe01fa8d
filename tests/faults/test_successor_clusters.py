"""A cluster that follows the loss of etcd takes over what its predecessor kept, and nothing of any other cluster."""

import base64
import shutil
from dataclasses import replace

import pytest

from faults.test_handover import ARCHIVE
from support import s3
from support.api import RefusedError
from support.etcd import running_etcd
from support.machines import Nodes
from support.processes import wait_until
from support.scans import answer


@pytest.fixture
def etcd(tmp_path):
    with running_etcd(tmp_path / "etcd") as etcd:
        yield etcd


def run(api, *statements: str) -> None:
    for sql in statements:
        assert (last := api.run(sql)[-1])["type"] == "final", last


def owners(api) -> dict[str, str]:
    return {table["name"]: table["saved"]["owner"] for table in api.json("GET", "/v1/tables")}


def lose_etcd(nodes: Nodes, etcd, variables=None):
    nodes.stop("a")
    etcd.control("del", "", "--from-key")
    return nodes.start("a", variables)


def test_names_owners_and_rows_outlive_two_losses_of_etcd_and_the_old_folders(tmp_path, etcd):
    with Nodes(tmp_path, etcd=etcd.endpoints, store=tmp_path / "store") as nodes:
        api = nodes.start("a")
        ana = replace(api, token=api.json("POST", "/v1/tokens", {"user": "ana", "role": "analyst"})["token"])
        run(ana, "CREATE TABLE draft AS SELECT 1 AS n", "ALTER TABLE draft RENAME TO goals")
        run(api, "CREATE VIEW twice AS SELECT 2 * n AS n FROM goals", "CREATE TABLE doomed AS SELECT 3 AS n")
        api.json("PUT", "/v1/tables/sent/file", {"file_name": "s.csv", "content": base64.b64encode(b"n\n4\n").decode()})
        run(lose_etcd(nodes, etcd), "DROP TABLE doomed")
        old_folders = list(tmp_path.glob("store/cluster-*"))
        lose_etcd(nodes, etcd)
        nodes.stop("a")
        for folder in old_folders:
            shutil.rmtree(folder)
        api = nodes.start("a")
        assert owners(api) == {"goals": "ana", "twice": "admin", "sent": "admin"}
        assert [answer(api, f"FROM {name}") for name in ("goals", "twice", "sent")] == [[{"n": n}] for n in (1, 2, 4)]


def test_a_saved_table_in_an_object_store_outlives_etcd(tmp_path, etcd):
    with s3.running_s3(tmp_path / "s3") as server, Nodes(tmp_path, etcd=etcd.endpoints, store="s3://data/fl") as nodes:
        variables = s3.variables(f"http://127.0.0.1:{server.port}") | {"AWS_REGION": "us-east-1"}
        run(nodes.start("a", variables), "CREATE TABLE goals AS SELECT 1 AS n")
        assert answer(lose_etcd(nodes, etcd, variables), "FROM goals") == [{"n": 1}]


def test_a_cluster_on_another_etcd_inherits_only_when_it_is_told_to_and_only_once(tmp_path, etcd):
    with (
        running_etcd(tmp_path / "other") as other,
        Nodes(tmp_path, etcd=etcd.endpoints, store=tmp_path / "store") as nodes,
    ):

        def restart():
            nodes.stop("a")
            return nodes.start("a")

        run(nodes.start("a"), "CREATE TABLE goals AS SELECT 1 AS n")
        (old,) = tmp_path.glob("store/cluster-*")
        nodes.options["etcd"] = other.endpoints
        run(restart(), "CREATE TABLE goals AS SELECT 2 AS n")
        (new,) = set(tmp_path.glob("store/cluster-*")) - {old}
        (new / "predecessors").mkdir()
        (new / "predecessors" / old.name).touch()
        api = restart()
        (inherited,) = owners(api).keys() - {"goals"}
        assert (answer(api, "FROM goals"), answer(api, f"FROM {inherited}")) == ([{"n": 2}], [{"n": 1}])
        run(api, f"DROP TABLE {inherited}")
        assert list(owners(restart())) == ["goals"]


def test_a_revocation_outlives_the_folder_of_the_cluster_that_made_it(tmp_path, etcd):
    with Nodes(tmp_path, etcd=etcd.endpoints, store=tmp_path / "store") as nodes:
        api = nodes.start("a")
        (first,) = api.json("GET", "/v1/tokens")
        boss = api.json("POST", "/v1/tokens", {"user": "boss", "role": "administrator"})["token"]
        replace(api, token=boss).text("DELETE", f"/v1/tokens/{first['id']}")
        (old,) = tmp_path.glob("store/cluster-*")
        lose_etcd(nodes, etcd)
        shutil.rmtree(old)
        with pytest.raises(RefusedError) as refusal:
            lose_etcd(nodes, etcd).json("GET", "/v1/tokens")
        assert refusal.value.status == 401
        assert replace(nodes.start("b", {"FIRSTLIGHT_TOKEN": boss}), token=boss).json("GET", "/v1/tokens")


def test_a_second_cluster_on_one_etcd_needs_a_first_token_of_its_own(tmp_path, etcd):
    with Nodes(tmp_path, etcd=etcd.endpoints, store=tmp_path / "store") as nodes:
        nodes.start("a")
        nodes.options["store"] = tmp_path / "second"
        assert nodes.start("b", {"FIRSTLIGHT_TOKEN": ""}) is None
        assert f"whose store is {tmp_path}/store" in (tmp_path / "b.log").read_text()
        assert nodes.start("c", {"FIRSTLIGHT_TOKEN": "fl_" + "7" * 32})


def test_a_stream_of_format_4_is_sealed_when_it_is_recovered(tmp_path):
    def has_checkpoint(partition: int) -> bool:
        return any(file.name.isdigit() for file in old.glob(f"streams/*/checkpoints/{partition}/*"))

    shutil.unpack_archive(ARCHIVE, tmp_path)
    (old,) = tmp_path.glob("shared/store/cluster-*")
    seals = {f"{file.name}.seal" for file in old.glob("streams/*/table/*.parquet")}
    with Nodes(tmp_path) as nodes:
        nodes.start("a")
        wait_until(lambda: has_checkpoint(0) and has_checkpoint(1), "the stream can be recovered")
        nodes.stop("a")
        # The metadata is lost before the migration has sealed anything.
        for seal in list(old.glob("streams/*/*/*.seal")):
            seal.unlink()
        shutil.rmtree(tmp_path / "shared" / "metadata")
        api = nodes.start("a")
        (new,) = set(tmp_path.glob("shared/store/cluster-*")) - {old}
        (folder,) = (old / "streams").rename(new / "streams").iterdir()
        nodes.firstlight.run("stream", "recover", "scans", folder.name, cluster=api.url)
        seals &= {f"{file.name}.seal" for file in folder.glob("table/*.parquet")}
        assert len(seals) > 1
        assert {file.name for file in folder.glob("table/*.seal")} >= seals
