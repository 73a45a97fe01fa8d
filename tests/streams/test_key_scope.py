"""A batch's key is its user's own, and is honoured until it expires."""

import asyncio
import json
import time
from dataclasses import replace
from urllib.parse import urlsplit

import pytest

from support.api import RefusedError
from support.live_stream import record, stream
from support.processes import wait_until
from support.refusable import SMALL, answer, trigger
from support.streams import post, reply_status


@trigger("another-user")
def test_two_users_batches_with_one_key_are_not_both_acknowledged_and_counted_once(tmp_path, triggered):
    """In the control the second is a true resend, by the same user with another token."""
    with stream(tmp_path, cluster_options=SMALL) as cluster:
        batch, acknowledged = [record(int(time.time()))], set()
        for user in ("york", "hull" if triggered else "york"):
            token = cluster.api.json("POST", "/v1/tokens", {"user": user, "role": "ingest"})["token"]
            try:
                assert post(replace(cluster.api, token=token), "s", batch, key="batch-1")["accepted"] == 1
                acknowledged.add(user)
            except RefusedError as refusal:
                if not triggered or refusal.status != 409:
                    raise
        time.sleep(6)
        assert answer(cluster, "SELECT count(*) FROM s") == [(len(acknowledged),)]


def test_each_user_has_keys_of_their_own_across_a_restart(tmp_path):
    with stream(tmp_path, "1h", SMALL, partitions=1) as cluster:
        users, now = [{"user": user, "role": "ingest"} for user in ("york", "hull")], int(time.time())
        tokens = [cluster.api.json("POST", "/v1/tokens", user)["token"] for user in users]
        for _ in range(2):
            for number, token in enumerate(tokens):
                api = replace(cluster.api, token=token)
                assert reply_status(api, "s", [record(now, number)], "shared") == 200
                assert reply_status(api, "s", [record(now, 1 - number)], "shared") == 409
            cluster.down()
            cluster.up()
        assert reply_status(cluster.api, "s", [record(now, 2)], "last") == 200
        wait_until(lambda: answer(cluster, "SELECT id FROM s WHERE id = 2"), "the table has the last record")
        assert answer(cluster, "SELECT id FROM s ORDER BY id") == [(0,), (1,), (2,)]


async def send_many(api, batches: int) -> None:
    """Batches of one record, each with its own key. Gives up if the stream refuses all for half a minute."""
    address, numbers, last_accepted = urlsplit(api.url), iter(range(batches)), time.time()

    async def sender() -> None:
        nonlocal last_accepted
        reader, writer = await asyncio.open_connection(address.hostname, address.port)
        for number in numbers:
            body = json.dumps(record(time.time(), id=number))
            head = f"Authorization: Bearer {api.token}\r\nIdempotency-Key: k{number}\r\nContent-Length: {len(body)}"
            while time.time() < last_accepted + 30:
                writer.write(f"POST /v1/streams/s/records HTTP/1.1\r\nHost: node\r\n{head}\r\n\r\n{body}".encode())
                reply = (await reader.readuntil(b"\r\n\r\n")).lower()
                await reader.readexactly(int(reply.split(b"content-length: ")[1].split(b"\r")[0]))
                if reply[9:12] == b"200":
                    last_accepted = time.time()
                    break
                await asyncio.sleep(0.2)
        writer.close()

    await asyncio.gather(*(sender() for _ in range(400)))


@pytest.mark.parametrize("between", [2000, 505_000], ids=["control", "half_a_million"])
def test_a_resend_before_its_expiry_never_counts_twice(tmp_path, between):
    with stream(tmp_path, partitions=1, cluster_options=SMALL | {"memory": "2GiB"}) as cluster:
        with cluster.api.open("GET", "/v1/streams/s/columns") as reply:
            expires = int(float(reply.getheader("Firstlight-Time"))) + 3000
        body, headers = (
            json.dumps(record(time.time(), id=-1)),
            {"Idempotency-Key": "a", "Firstlight-Expires": str(expires)},
        )
        cluster.api.json("POST", "/v1/streams/s/records", body.encode(), headers)
        asyncio.run(send_many(cluster.api, between))
        try:
            cluster.api.json("POST", "/v1/streams/s/records", body.encode(), headers)
        except RefusedError:
            assert between > 500_000
        time.sleep(6)
        assert answer(cluster, "SELECT count(*) FROM s WHERE id = -1") == [(1,)]
