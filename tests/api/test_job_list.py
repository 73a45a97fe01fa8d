"""`GET /v1/jobs` has every job, in pages, wherever its records are kept."""

from urllib.parse import urlencode

import pytest

from support import data
from support.api import Api, RefusedError
from support.binary import Firstlight
from support.cluster import running_cluster
from support.etcd import running_etcd
from support.events import final
from support.machines import SMALL
from support.processes import wait_until


def listed(api: Api, **page) -> list[dict]:
    return api.json("GET", f"/v1/jobs?{urlencode(page)}")


def in_pages(api: Api, limit: int) -> list[list[str]]:
    pages = [listed(api, limit=limit)]
    while earlier := listed(api, limit=limit, before=pages[0][0]["submitted"]):
        pages.insert(0, earlier)
    return [[job["job"] for job in page] for page in pages]


def test_ended_jobs_leave_etcd_and_are_still_read_listed_and_collected(tmp_path):
    with (
        running_etcd(tmp_path / "etcd") as etcd,
        running_cluster(Firstlight(), tmp_path, nodes=1, retention="16s", etcd=etcd.endpoints, **SMALL) as cluster,
    ):

        def add_table(value: int) -> None:
            rows = data.select(f"SELECT {value} AS x")
            cluster.add_tables({"t": data.write_parquet(tmp_path / f"{value}.parquet", rows, block_rows=10)})

        def run(number: int) -> str:
            job = cluster.api.submit(
                f"SELECT sum(x) + {number} AS n FROM t", idempotency_key=f"k{number}", receipt=True
            )
            final(list(cluster.api.watch(job)))
            return job

        def bytes_in_etcd(job: str) -> int:
            return sum(len(value) for key, value in etcd.entries().items() if job.encode() in key)

        add_table(10)
        jobs = [run(number) for number in range(5)]
        assert bytes_in_etcd(jobs[-1]) > 500
        add_table(20)
        wait_until(lambda: all(bytes_in_etcd(job) < 64 for job in jobs), "the jobs have left etcd")
        jobs.append(run(5))

        assert [final(list(cluster.api.watch(job)))["rows"][0]["n"] for job in jobs] == [10, 11, 12, 13, 14, 25]
        assert run(3) == jobs[3]
        assert [job["job"] for job in listed(cluster.api)] == jobs
        assert in_pages(cluster.api, 4) == [jobs[:2], jobs[2:]]
        assert [job["job"] for job in listed(cluster.api, limit=1, matching="SUM(x) + 1 ")] == [jobs[1]]

        wait_until(lambda: not any(it.is_file() for it in (cluster.store_folder / "archive").rglob("*")), "they go")
        assert listed(cluster.api) == []
        with pytest.raises(RefusedError, match="new key"):
            run(0)


def test_a_job_is_listed_before_its_first_state_is_stored(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        states = cluster.folder / "shared" / "metadata" / "keys" / "job_states%2F"
        states.symlink_to(tmp_path / "nowhere")
        try:
            job = cluster.api.submit("SELECT 1 AS n")
            assert [(it["job"], it["state"]) for it in cluster.api.json("GET", "/v1/jobs")] == [(job, "running")]
        finally:
            states.unlink()
