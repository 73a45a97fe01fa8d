"""A request does no more than its token may, and learns nothing from being refused.

A case called "control" takes the same steps without the trigger.
"""

import json
import time
from contextlib import closing, suppress
from dataclasses import replace
from http.client import HTTPException

import pytest

from support.api import RefusedError
from support.guarded import (
    cases,
    ending,
    guarded,
)


@cases(
    makes_an_administrator=("administrator", "/v1/tokens", {"user": "mallory", "role": "administrator"}),
    runs_a_query=("analyst", "/v1/jobs", {"sql": "SELECT 1"}),
)
def test_a_revoked_token_cannot_finish_a_request_that_it_held_open(tmp_path, case):
    """A token is checked when the head of a request arrives, and its body may come two minutes later."""
    role, path, body = case
    with guarded(tmp_path) as cluster, closing(cluster.api.connect()) as connection:
        made, body = cluster.api.json("POST", "/v1/tokens", {"user": "eve", "role": role}), json.dumps(body).encode()
        connection.putrequest("POST", path)
        connection.putheader("Authorization", f"Bearer {made['token']}")
        connection.putheader("Content-Length", len(body))
        connection.endheaders(body[:1])
        time.sleep(1)
        cluster.api.json("DELETE", f"/v1/tokens/{made['id']}")
        time.sleep(5)
        with pytest.raises(RefusedError):
            replace(cluster.api, token=made["token"]).json("GET", "/v1/me")
        with suppress(OSError, HTTPException):
            connection.send(body[1:])
            assert connection.getresponse().status != 200
        assert "mallory" not in json.dumps(cluster.api.json("GET", "/v1/tokens"))


@cases(control="ana", named_like_the_marker="_SUCCESS", below_the_marker="_SUCCESS/x")
def test_an_output_cannot_close_the_allowed_folder_to_everybody(tmp_path, case):
    """An output called `_SUCCESS` makes the allowed folder itself look like a finished output, for good."""
    allowed = tmp_path / "results"
    with guarded(tmp_path, allow_output=allowed) as cluster:
        assert ending(cluster.user("ana"), "SELECT 1 AS x", output=f"{allowed}/{case}") in ("final", "refused")
        assert ending(cluster.user("bob"), "SELECT 1 AS x", output=f"{allowed}/bob") == "final"


def test_a_refused_output_does_not_say_which_files_exist(tmp_path):
    """An analyst can tell from the refusal whether any path on the node is a file."""
    with guarded(tmp_path, allow_output=tmp_path / "results") as cluster:
        ana = cluster.user("ana")
        (tmp_path / "present").touch()

        def refusal(name: str) -> str:
            with pytest.raises(RefusedError) as refused:
                ana.submit("SELECT 1", output=f"{tmp_path}/{name}/x")
            return refused.value.body.replace(f"/{name}/", "/")

        assert refusal("present") == refusal("missing")


def test_an_output_with_a_very_long_path_is_refused_before_it_is_walked(tmp_path):
    """Each folder above it was looked up, which took a thread for many minutes."""
    with guarded(tmp_path, allow_output=tmp_path / "results") as cluster:
        ana = cluster.user("ana")
        with pytest.raises(RefusedError, match="may have 4096 bytes"):
            ana.submit("SELECT 1", output="/a" * 1_000_000)
