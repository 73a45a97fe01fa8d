"""A statement that was reported as refused never runs, even if an earlier copy of its request arrives later."""

from urllib.parse import urlsplit

import pytest

import firstlight
from support.binary import Firstlight
from support.bugs import control
from support.cluster import running_cluster
from support.faulty_s3 import faulty_s3
from support.files import SMALL


@pytest.mark.parametrize("exists_before", [control(True), pytest.param(False, id="refused")])
def test_a_late_copy_of_a_drop_spares_a_later_table(tmp_path, exists_before):
    """A proxy answers the first try with 504, and passes it on when the client has retried and made the table."""
    with (
        running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster,
        faulty_s3(urlsplit(cluster.api.url).port) as proxy,
        firstlight.connect(f"http://127.0.0.1:{proxy.port}", token=cluster.api.token) as db,
    ):
        proxy.holds = lambda method: method == "POST" and not proxy.held
        if exists_before:
            cluster.api.run("CREATE TABLE goals AS SELECT 1 AS n")
            db.sql("DROP TABLE goals")
        else:
            with pytest.raises(firstlight.FirstlightError, match="There is no table named goals"):
                db.sql("DROP TABLE goals")
        db.sql("CREATE TABLE goals AS SELECT 2 AS n")
        (deliver_late,) = proxy.held
        deliver_late()
        assert "goals" in db.tables(), "the later table is gone"
