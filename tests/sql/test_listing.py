"""Paths with wildcards, and the ways of Amazon's S3 that an unattended listing must survive."""

import pytest

from support import s3
from support.cluster import running_cluster
from support.files import FIRSTLIGHT, SMALL, assert_right, folder_of, refusal
from support.mock_s3 import running_mock_s3
from support.processes import wait_until

TOTAL = "SELECT sum(n)::INT AS n FROM t"
NAMES = ["a1.csv", "a2.csv", "b1.csv", "day=1/a.csv", "day=2/a.csv", "day=2/late/a.csv", "_tmp/a.csv"]
FILES = {name: f"n\n{1 << place}\n".encode() for place, name in enumerate(NAMES)} | {"notes.txt": b"no table"}


@pytest.fixture
def store():
    with running_mock_s3() as store:
        yield store


def client_of(store):
    return FIRSTLIGHT.with_variables(**s3.variables(store.url), AWS_REGION="us-east-1")


def total_at(store, path):
    return client_of(store).events("sql", TOTAL, table=f"t=s3://data/{path}")[-1]["rows"][0]["n"]


@pytest.mark.parametrize(
    ("glob", "total"),
    [
        ("*.csv", 7),
        ("a?.*", 3),
        ("[b-z]*1.csv", 4),
        ("*/a.csv", 24),
        ("day=*/", 56),
        ("**/a.csv", 56),
        ("day=2/**", 48),
    ],
)
def test_a_glob_takes_the_files_and_folders_that_it_matches(store, tmp_path, glob, total):
    assert_right(f"{folder_of(tmp_path, FILES)}/{glob}", TOTAL, [(total,)])
    store.objects = {f"t/{name}": content for name, content in FILES.items()}
    assert total_at(store, f"t/{glob}") == total


def test_a_name_that_exists_is_no_glob(tmp_path):
    folder_of(tmp_path, {"copy [2]/a.csv": "n\n1\n", "copy 2/a.csv": "n\n2\n"})
    assert_right(tmp_path / "copy [2]", TOTAL, [(1,)])
    assert_right(tmp_path / "copy [2]" / "?.csv", TOTAL, [(1,)])
    assert "check the path" in refusal(tmp_path / "*.tsv")
    assert "no valid glob" in refusal(tmp_path / "a[")


def test_a_glob_is_refused_only_if_it_reaches_into_a_table_with_a_log(tmp_path):
    folder_of(tmp_path, {"a.csv": "n\n1\n", "lake/_delta_log/0.json": "{}", "lake/a.csv": "n\n2\n"})
    assert_right(tmp_path / "*.csv", TOTAL, [(1,)])
    for glob in ("lake/*.csv", "*/*.csv"):
        assert "Delta" in refusal(tmp_path / glob)


@pytest.mark.parametrize(("kind", "log"), [("Iceberg", "metadata/v1.metadata.json"), ("Paimon", "snapshot/snapshot-1")])
def test_a_glob_cannot_step_around_a_tables_log(store, tmp_path, kind, log):
    files = {f"lake/{log}": b"{}", "lake/data/a.csv": b"n\n2\n", "a.csv": b"n\n1\n"}
    assert kind in refusal(folder_of(tmp_path, files) / "*/data/*.csv")
    store.objects = {f"t/{name}": content for name, content in files.items()}
    assert kind in client_of(store).attempt("sql", TOTAL, table="t=s3://data/t/*/data/*.csv").stderr
    assert total_at(store, "t/*.csv") == 1


def test_a_glob_takes_in_new_files_and_commands_cannot_write_to_them(tmp_path):
    folder = folder_of(tmp_path / "t", {"day=1/a.csv": "n\n1\n"})
    with running_cluster(FIRSTLIGHT, tmp_path / "cluster", nodes=1, **SMALL) as cluster:
        cluster.add_table("t", folder / "*/a.csv")
        folder_of(folder, {"day=2/a.csv": "n\n2\n", "day=2/b.csv": "n\n4\n"})
        cluster.run("mapreduce", input=folder, mapper=f"echo 8 >> {folder}/day=1/a.csv; cat", reducer="cat")
        assert cluster.sql("SELECT * FROM t ORDER BY 1")[-1]["rows"] == [{"n": 1, "day": 1}, {"n": 2, "day": 2}]


def test_keys_with_empty_names_are_read_once(store):
    keys = ["t/a.csv", "t//a.csv", "t/x///a.csv", "/a.csv", "t/_tmp//a.csv"]
    store.objects = {key: f"n\n{1 << place}\n".encode() for place, key in enumerate(keys)} | {"t//": b""}
    assert (total_at(store, "t"), total_at(store, "")) == (7, 15)


def test_a_bucket_in_another_region_is_found(store):
    store.objects, store.region = {"t/a.csv": b"n\n1\n"}, "eu-north-1"
    assert total_at(store, "t") == 1


def test_throttling_with_a_400_is_waited_out(store):
    store.objects, store.refusals = {"t/a.csv": b"n\n1\n"}, [(400, "ThrottlingException")] * 4
    assert total_at(store, "t") == 1


@pytest.mark.parametrize(
    ("status", "code", "told"),
    [(403, "InvalidObjectState", "archived"), (400, "ExpiredToken", "check the credentials")],
)
def test_a_refusal_is_explained_by_its_code(store, status, code, told):
    store.objects, store.refusals = {"t/a.csv": b"n\n1\n"}, [(status, code)] * 1000
    assert told in client_of(store).fail("sql", TOTAL, table="t=s3://data/t")


def test_a_failed_renewal_of_a_roles_credentials_fails_no_query(store, tmp_path):
    store.objects = {"t/a.csv": b"n\n1\n"}
    role = {"AWS_ENDPOINT_URL": store.url, "AWS_METADATA_ENDPOINT": store.url, "AWS_ALLOW_HTTP": "true"}
    with running_cluster(FIRSTLIGHT.with_variables(**role), tmp_path, nodes=1, **SMALL) as cluster:
        cluster.add_table("t", "s3://data/t")
        store.gives_credentials = False

        def has_outlasted_a_refusal():
            assert cluster.sql(TOTAL)[-1]["rows"] == [{"n": 1}]
            return store.refused_renewals > 0

        wait_until(has_outlasted_a_refusal, "a renewal has been refused")
        store.objects["t/b.csv"] = b"n\n2\n"
        assert cluster.sql(TOTAL)[-1]["rows"] == [{"n": 3}]
