"""A lake's struct may gain a member, and `unnest` may stand beside any alias."""

import pyarrow as pa
import pytest

from support.api import RefusedError
from support.binary import Firstlight
from support.bugs import control, known_bug
from support.cluster import running_cluster
from support.files import SMALL
from support.lakes import Delta, Iceberg


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("nodes"), nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.mark.parametrize("added", [control({}), pytest.param({"city": "Oslo"}, id="new_member")])
@pytest.mark.parametrize("kind", [Delta, Iceberg])
@known_bug("lakes-struct-gains-or-loses-a-member", raises=RefusedError, match="cannot be read as STRUCT")
def test_a_lakes_struct_may_gain_a_member(cluster, tmp_path, kind, added):
    rows = pa.table({"id": [1], "dest": [{"zip": 501}]})
    lake, name = kind(tmp_path, rows.schema), f"{kind.__name__.lower()}{len(added)}"
    lake.append(rows)
    cluster.add_table(name, lake.root, newest_metadata=kind is Iceberg or None)
    lake.append(pa.table({"id": [2], "dest": [{"zip": 502} | added]}))
    answer = cluster.api.run(f"SELECT dest.zip AS zip FROM {name} ORDER BY id")[-1]
    assert answer["rows"] == [{"zip": 501}, {"zip": 502}]


@pytest.mark.parametrize("alias", [control("place"), "depot"])
@known_bug("sql-unnest-beside-a-reused-name", raises=RefusedError, match="which would be ambiguous")
def test_an_alias_beside_unnest_may_be_its_columns_name(cluster, alias):
    sql = f"SELECT upper(depot) AS {alias}, unnest(tags) AS tag FROM (VALUES ('oslo', [1])) AS scans(depot, tags)"
    assert cluster.api.run(sql)[-1]["rows"] == [{alias: "OSLO", "tag": 1}]
