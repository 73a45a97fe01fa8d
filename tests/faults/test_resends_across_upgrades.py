"""A batch whose reply was lost as the old release stopped is known when it is sent to the new one."""

import shutil

import pytest

from faults.stopped_keyed_batches import ARCHIVE, clock_after, send
from support.machines import Nodes


@pytest.mark.parametrize("stream", ["altered", "plain"])
def test_a_batch_that_the_old_release_stored_is_a_repeat(tmp_path, stream):
    shutil.unpack_archive(ARCHIVE, tmp_path)
    with Nodes(tmp_path) as nodes:
        status = send(nodes.start("a", clock_after(120)), stream)
        assert status == 200, f"the same batch got {status}"
