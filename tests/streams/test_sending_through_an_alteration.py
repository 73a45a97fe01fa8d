"""A sender in Python goes on while its stream gains columns."""

import time

import pytest

import firstlight
from support.bugs import control, known_bug
from support.live_stream import record, stream


@pytest.mark.parametrize("is_under_way", [pytest.param(True, id="amid_the_call"), control(False)])
@known_bug("clients-send-keeps-its-old-columns", match="not of type BIGINT")
def test_a_whole_float_fits_an_integer_column_that_is_added_during_a_send(tmp_path, is_under_way):
    """pandas gives such floats for a column of integers with gaps."""
    with stream(tmp_path, "1m", {"nodes": 1}, partitions=1) as cluster:

        def add_column() -> None:
            cluster.run("stream", "alter", "s", add_columns="bay BIGINT")

        def records():
            yield record(time.time()) | {"id": 1.0}
            add_column()
            yield record(time.time()) | {"id": 2.0, "bay": 7.0}

        if not is_under_way:
            add_column()
        sent = firstlight.connect(cluster.folder).send("s", records())
        assert sent.accepted == 2, sent.rejected
