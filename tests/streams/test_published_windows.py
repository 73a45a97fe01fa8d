"""What a continuous query has published stays readable, and its numbers leave no window out."""

import re
import shutil
import time
from dataclasses import replace
from datetime import datetime

import pytest

from support.binary import Firstlight
from support.cluster import running_cluster
from support.machines import SMALL
from support.processes import wait_until
from support.scans import PER_SECOND, answer, create, deliver, windows
from support.streams import post, scan, watermark_s


@pytest.mark.parametrize("read_as", ["events", "table"])
@pytest.mark.parametrize("then", ["stream_dropped", "joined_file_replaced", "control"])
def test_published_windows_stay_readable_for_their_retention(tmp_path, then, read_as):
    """A cancelled query's windows are promised for a day. They must stay readable when their stream is dropped, or
    when a file that the query joined to is replaced."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api, depots = cluster.api, tmp_path / "depots.csv"
        depots.write_text("depot,region\nD0,north\n")
        cluster.add_table("depots", depots)
        create(api, "1s", partitions=1)
        api.submit(PER_SECOND + " JOIN depots USING (depot)", name="busy")
        deliver(api, [scan(0, time.time())], "0")
        published, _ = windows(api, "busy", 1)
        assert [window["rows"] for window in published] == [[{"n": 1}]]
        api.cancel("busy")

        if then == "stream_dropped":
            cluster.run("stream", "drop", "scans")
        elif then == "joined_file_replaced":
            depots.write_text("depot,region\nD0,north\nD1,south\n")
            cluster.add_table("depots", depots)
        # Until the node has let go of the ended job, it answers from memory.
        cluster.down()
        cluster.up()

        if read_as == "events":
            assert windows(api, "busy", 1) == (published, None)
        else:
            assert answer(api, "SELECT n FROM busy") == [{"n": 1}]


@pytest.mark.parametrize(
    ("sql_type", "value"),
    [("TIME", "23:59:60"), ("DATE", "+999999-01-01"), pytest.param("TIME", "23:59:59", id="control")],
)
def test_an_accepted_value_does_not_make_its_window_and_all_later_ones_unreadable(tmp_path, sql_type, value):
    """A record with a leap second, or a far date, must be rejected or be readable. It must not end every reader of a
    running query with an error at its window."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api = cluster.api
        create(api, "1s", partitions=1, schema=f"scan_time TIMESTAMP, due {sql_type}")
        job = api.submit(PER_SECOND.replace("count(*) AS n", "count(*) AS n, max(due) AS last_due"))
        now_s = time.time() + 2
        accepted = post(api, "scans", [scan(0, now_s) | {"due": value}, scan(1, now_s + 1)])["accepted"]
        published, error = windows(api, job, accepted)
        assert (len(published), error) == (accepted, None)
        assert not any(window.get("error") for window in published)


@pytest.mark.parametrize("build", ["new", "control"])
def test_an_upgrade_leaves_out_no_window_of_a_named_query(tmp_path, build):
    """The cluster is upgraded as the documents say, and a query that failed for it is submitted again, as its error
    says. A reader that follows it by name must get every window. The new build is this one, with another digest."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api, new = cluster.api, tmp_path / "firstlight"
        digest = re.search(r'"build":"(\w+)"', (cluster.folder / "logs" / "node0.log").read_text())[1].encode()
        new.write_bytes(
            cluster.firstlight.path.read_bytes().replace(digest, digest[::-1] if build == "new" else digest)
        )
        new.chmod(0o755)
        create(api, "1s", partitions=1)
        api.submit(PER_SECOND, name="busy")
        first_s = time.time() + 1
        deliver(api, [scan(number, first_s + number) for number in range(16)], "0")
        assert len(windows(api, "busy", 1)[0]) == 1
        cluster.down()
        cluster.firstlight = replace(cluster.firstlight, path=new)
        cluster.up()
        time.sleep(5)
        published, error = windows(api, "busy", 16)
        if error:
            api.submit(PER_SECOND, name="busy")
            published += windows(api, "busy", 16 - len(published))[0]
        seconds = {
            window["seq"]: datetime.fromisoformat(window["start"]).timestamp() - int(first_s) for window in published
        }
        assert seconds == {number + 1: number for number in range(16)}
    new.unlink()


def test_the_windows_of_a_query_that_failed_are_kept_until_it_is_cancelled(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, retention="2s", **SMALL) as cluster:
        api = cluster.api
        create(api, "1s", partitions=1)
        job = api.submit(PER_SECOND, name="busy")
        deliver(api, [scan(0, time.time() + 1)], "0")
        published, _ = windows(api, job, 1, 60)
        (next(cluster.folder.glob("shared/log/*/0/messages")) / "9").write_text("the messages before this one are gone")
        wait_until(lambda: api.json("GET", f"/v1/jobs/{job}")["state"] == "failed", "the stream has stopped")

        batch_job = api.run("SELECT 1")[-1]["job"]
        wait_until(lambda: batch_job not in api.text("GET", "/v1/jobs"), "a job that ended later is collected")
        assert published
        assert windows(api, job, 1)[0] == published
        api.cancel(job)
        wait_until(lambda: not (cluster.store_folder / "windows" / job).exists(), "the windows are collected")


def test_a_query_that_failed_goes_on_from_its_first_unpublished_window_when_it_is_submitted_again(tmp_path):
    """The new build cannot load the query, since the index of the table that it joins to is lost."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api, new, depots = cluster.api, tmp_path / "firstlight", tmp_path / "depots.csv"
        digest = re.search(r'"build":"(\w+)"', (cluster.folder / "logs" / "node0.log").read_text())[1].encode()
        new.write_bytes(cluster.firstlight.path.read_bytes().replace(digest, digest[::-1]))
        new.chmod(0o755)
        depots.write_text("depot\n" + "".join(f"D{number}\n" for number in range(7)))
        cluster.add_table("depots", depots)
        create(api, "1s", partitions=1)
        sql = PER_SECOND.replace("count(*)", "max(id)") + " JOIN depots USING (depot)"
        job = api.submit(sql, name="busy")
        deliver(api, [scan(number, time.time() + 1 + 2 * number) for number in range(4)], "0")
        assert windows(api, job, 1, 60)[0]
        cluster.down()
        shutil.rmtree(cluster.store_folder / "indexes")
        depots.touch()  # Otherwise the same index would be made again.
        cluster.firstlight = replace(cluster.firstlight, path=new)
        cluster.up()
        published, error = windows(api, job, 5, 60)
        assert "is gone" in error

        wait_until(lambda: watermark_s(api, "scans") > time.time() - 2, "the watermark has caught up")
        time.sleep(4)
        cluster.add_table("depots", depots)
        api.submit(sql, name="busy")
        published += windows(api, "busy", 4 - len(published), 60)[0]
        assert [(window["seq"], window["rows"]) for window in published] == [(n + 1, [{"n": n}]) for n in range(4)]
    new.unlink()
