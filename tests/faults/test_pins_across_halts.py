"""A query that a halt has ended can be submitted again without having lost records to the retention."""

import time

from support.binary import Firstlight
from support.cluster import running_cluster
from support.machines import SMALL
from support.scans import answer, create, deliver, tabled, within
from support.streams import scan


def test_a_resumed_stream_keeps_the_records_of_an_ended_querys_open_window(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api = cluster.api
        create(api, "1s", partitions=1, idle="1h", retention="1s")
        api.submit("SELECT count(*) FROM TUMBLE(scans, scan_time, INTERVAL '1 day')", name="daily", since="start")
        deliver(api, [scan(0, time.time())], "0")
        assert within(60, lambda: tabled(api) == 1)
        (next(cluster.folder.glob("shared/log/*/0/messages")) / "9").write_text("the messages before this are gone")
        assert within(60, lambda: not cluster.running_jobs())
        cluster.run("stream", "resume", "scans")
        # The retention is applied every ten seconds.
        assert not within(13, lambda: answer(api, "SELECT id FROM scans") == [])
