"""Guards hold without `ptrace`, within one long value, and after etcd is lost."""

import ctypes
import errno
import json
import platform
import struct
import time
from dataclasses import replace

import pytest

from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import running_cluster
from support.etcd import running_etcd
from support.files import folder_of
from support.guarded import guarded, happens
from support.live_stream import eventually
from support.machines import Nodes
from support.refusable import LIBC, REFUSED, SMALL, assert_right, in_a_thread, trigger


def forbid_ptrace() -> None:
    """With a seccomp filter, as a container's runtime does."""
    ptrace = {"x86_64": 101, "aarch64": 117}[platform.machine()]
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, ptrace), (0x06, 0, 0, 0x0005_0000 | errno.EPERM), (0x06, 0, 0, 0x7FFF_0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    set_no_new_privileges, set_seccomp, filter_mode = 38, 22, 2
    LIBC.prctl(set_no_new_privileges, 1, 0, 0, 0)
    if LIBC.prctl(set_seccomp, filter_mode, struct.pack("HP", len(steps), ctypes.addressof(code)), 0, 0):
        pytest.skip("needs seccomp filters")


@trigger("no-ptrace")
def test_a_killed_member_of_a_pipeline_never_shortens_an_answer(tmp_path, triggered):
    lines = folder_of(tmp_path / "input", {"in.txt": "a\nb\nc\nd\ne\n"})
    mapper = f"sh -c 'if mkdir {tmp_path}/once; then head -n 1; kill -9 $$; fi; cat' | cat"

    def run():
        if triggered:
            forbid_ptrace()
        with running_cluster(Firstlight(), tmp_path, **SMALL) as cluster:
            options = {"input": lines, "mapper": mapper, "reducer": "wc -l", "reducers": 1, "format": "jsonl"}
            done = cluster.firstlight.attempt("mapreduce", cluster=cluster.urls, **options)
            return REFUSED if done.returncode else json.loads(done.stdout.splitlines()[-1])["rows"]

    assert_right(in_a_thread(run), [{"key": "5", "value": ""}], triggered)


@pytest.mark.parametrize("length", [3000, 3_000_000], ids=["control", "long-value"])
def test_a_cancelled_regular_expression_restarts_no_node(tmp_path, length):
    text = f"repeat('a', CASE WHEN id = 7 THEN {length} ELSE 1 END)"
    with guarded(tmp_path, threads=1) as cluster:
        cluster.add_scans()
        ana = cluster.user("ana")
        job = ana.submit(f"SELECT max(length(regexp_replace({text}, '.*b|a', '', 'g'))) FROM scans", blocking=True)
        time.sleep(2)
        if ana.json("GET", f"/v1/jobs/{job}")["state"] == "running":
            ana.cancel(job)
        logs = list((cluster.folder / "logs").iterdir())
        assert not happens(lambda: any("the node restarts" in log.read_text() for log in logs), 25)


@trigger("etcd-lost")
def test_a_revoked_first_token_stays_revoked(tmp_path, triggered):
    """The node starts again with the same settings and the same shared store. It may also refuse to start."""

    def is_refused(api) -> bool:
        try:
            return not api.json("GET", "/v1/tokens")
        except RefusedError as refusal:
            return refusal.status == 401

    with running_etcd(tmp_path / "etcd") as etcd, Nodes(tmp_path, etcd=etcd.endpoints) as nodes:
        first = nodes.start("a")
        [listed] = first.json("GET", "/v1/tokens")
        token = first.json("POST", "/v1/tokens", {"user": "boss", "role": "administrator"})["token"]
        replace(first, token=token).text("DELETE", f"/v1/tokens/{listed['id']}")
        assert eventually(lambda: is_refused(first))
        nodes.stop("a")
        if triggered:
            etcd.control("del", "", "--from-key")
        if again := nodes.start("a"):
            assert is_refused(again), "the revoked token is an administrator's again"
        else:
            assert triggered
            assert "token" in (tmp_path / "a.log").read_text().splitlines()[-1]
