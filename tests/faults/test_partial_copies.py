"""A copy of a cluster's stores that lacks something is whole all the same, or is refused."""

import shutil
import time

import pytest

from faults.test_stream_recovery import start_anew
from support import streams
from support.api import RefusedError
from support.cluster import running_cluster
from support.machines import SMALL
from support.scans import PER_SECOND, create, deliver, tabled, windows, within


@pytest.mark.parametrize("case", ["files_only", "control"])
def test_a_stream_goes_on_after_a_restore_of_every_file(firstlight, tmp_path, case):
    """A backup that went through an object store, as by `aws s3 sync` or `rclone`, has no empty folders."""
    with running_cluster(firstlight, tmp_path, nodes=1, **SMALL) as cluster:
        create(cluster.api, partitions=1)
        deliver(cluster.api, [streams.scan(0, time.time())], "0")
        cluster.down()
        shared, refusals = cluster.folder / "shared", []
        backup = shared.rename(tmp_path / "backup")
        if case == "control":
            shutil.copytree(backup, shared)
        else:
            for file in filter(lambda it: it.is_file(), backup.rglob("*")):
                (copy := shared / file.relative_to(backup)).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy2(file, copy)
        cluster.up()

        def is_acknowledged() -> bool:
            try:
                return bool(streams.post(cluster.api, "scans", [streams.scan(1, 0)], "1"))
            except RefusedError as refusal:
                refusals.append(refusal.body)
                return False

        assert within(15, is_acknowledged), refusals[-1]
        assert within(60, lambda: tabled(cluster.api) == 2)


@pytest.mark.parametrize("case", ["unfinished", "control"])
def test_a_recovery_before_the_last_of_the_folder_has_come_uses_no_number_twice(firstlight, tmp_path, case):
    """A move between prefixes of a bucket goes in the order of the keys, and `window-numbers/` is the last."""
    with running_cluster(firstlight, tmp_path, nodes=1, **SMALL) as cluster:

        def publish(number: int) -> dict:
            job = cluster.api.submit(PER_SECOND, name="busy")
            deliver(cluster.api, [streams.scan(number, time.time() + 2)], str(number))
            (window,), _ = windows(cluster.api, job, 1, 60)
            return window

        create(cluster.api, partitions=1, idle="1s")
        before = publish(0)
        cluster.down()
        folder = start_anew(cluster)
        if case == "unfinished":
            aside = (folder / "window-numbers").rename(tmp_path / "window-numbers")
            cluster.firstlight.attempt("stream", "recover", "scans", folder.name, cluster=cluster.urls)
            aside.rename(folder / "window-numbers")
        cluster.run("stream", "recover", "scans", folder.name)
        streams.wait_for_watermark(cluster.api, "scans")
        after = publish(1)
        assert after["start"] != before["start"]
        assert after["seq"] > before["seq"], f"the number {after['seq']} was used before"
