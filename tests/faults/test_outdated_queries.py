"""A stored continuous query says so if a later release has corrected its meaning."""

import json

from faults.stopped_cluster import unpacked


def test_only_a_query_whose_meaning_has_changed_gets_a_warning(tmp_path):
    with unpacked("0d75ffb4", tmp_path) as (nodes, *_):
        api = nodes.start("a")

        def warnings_of(name: str) -> list[str]:
            with api.open("GET", f"/v1/jobs/{name}/events") as reply:
                return json.loads(next(filter(bytes.strip, reply))).get("warnings", [])

        assert "This query keeps a meaning" in "".join(warnings_of("stamps"))
        assert warnings_of("busy") == []
