"""Python and the web page leave a busy cluster alone for as long as it asks. Their pauses are noted, and not timed."""

import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from firstlight import nodes
from support.browser import Tab, running_chromium
from support.cluster import running_cluster
from support.processes import wait_until

BUSY = json.dumps({"message": "too busy"})


@pytest.mark.parametrize(
    ("refusals", "is_part_of_send", "wanted_s"),
    [
        pytest.param([(429, "7")], False, 7, id="as asked"),
        pytest.param([(429, "7"), (503, "")], False, 7, id="whichever node asked"),
        pytest.param([(429, "86400")], False, nodes.INDEXING.total_s, id="until the request's deadline"),
        pytest.param([(429, "Fri, 08 Jan 2100 00:00:00 GMT")], False, 0, id="a date is ignored"),
        pytest.param([(429, "7")], True, 0, id="a sender stays audible"),
    ],
)
def test_python_pauses_once_every_node_has_refused(monkeypatch, refusals, is_part_of_send, wanted_s):
    replies, pauses = iter(refusals), []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            status, retry_after = next(replies, (200, ""))
            self.send_response(status)
            self.send_header("Retry-After", retry_after)
            self.send_header("Content-Length", str(len(BUSY)))
            self.end_headers()
            self.wfile.write(BUSY.encode())

    class StoppedClock:
        sleep = pauses.append
        monotonic = time = float

    monkeypatch.setattr(nodes, "time", StoppedClock)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        urls = [f"http://127.0.0.1:{server.server_port}/node{number}" for number in range(len(refusals))]
        request = nodes.Request("GET", "/v1/streams/s/columns" if is_part_of_send else "/v1/jobs")
        try:
            assert nodes.Nodes(urls, "token", None).send(request, nodes.INDEXING).status == 200
        finally:
            server.shutdown()
    assert wanted_s in map(int, pauses)


POLLS_ENDED = """["tables", "streams", "nodes"].every((path) =>
    performance.getEntriesByName(`${location.origin}/v1/${path}`).length >= (path === "nodes" ? 2 : 1))"""


def test_the_page_pauses_as_asked_and_then_runs_the_query(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2) as cluster, running_chromium() as browser:
        tab = Tab(browser)
        tab.sign_in(cluster.api)
        # Any other reply clears the banner, so the first polls must have ended, and no later one may be answered.
        tab.wait_for("There are no tables yet")
        wait_until(lambda: tab.page.evaluate(POLLS_ENDED), "the first polls have ended")
        tab.page.route(re.compile("/v1/(tables|streams|nodes)$"), lambda _: None)
        tab.page.evaluate("""() => {
            const real = setTimeout;
            window.setTimeout = (wake, ms) => (ms === 47_000 ? (window.endPause = wake) : real(wake, ms));
        }""")
        submit = "**/v1/jobs?follow=true"
        tab.page.route(submit, lambda route: route.fulfill(status=429, body=BUSY, headers={"Retry-After": "47"}))
        tab.run("SELECT 1 AS n")
        tab.wait_for("too busy")
        tab.page.unroute(submit)
        tab.page.evaluate("endPause()")
        tab.wait_until_exact()
    assert not tab.complaints
