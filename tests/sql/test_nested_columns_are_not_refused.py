"""A lake's struct may lose all its first members, and `unnest` may stand beside any alias."""

import pyarrow as pa
import pytest
from pyiceberg.types import StringType

from support.api import RefusedError
from support.binary import Firstlight
from support.bugs import control, known_bug
from support.cluster import running_cluster
from support.files import SMALL
from support.lakes import Iceberg


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("nodes"), nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.mark.parametrize("others", [control({"country": "NO"}), pytest.param({}, id="all_members")])
@known_bug("lakes-struct-with-only-new-members", raises=RefusedError, match="cannot be read as STRUCT")
def test_a_structs_members_may_be_replaced_by_another(cluster, tmp_path, others):
    rows = pa.table({"id": [1], "dest": [{"zip": 501, "plus4": 1} | others]})
    lake, name = Iceberg(tmp_path, rows.schema), f"scans{len(others)}"
    lake.append(rows)
    cluster.add_table(name, lake.root)
    lake.table.update_schema().add_column(("dest", "postcode"), StringType()).commit()
    lake.table.update_schema().delete_column("dest.zip").delete_column("dest.plus4").commit()
    assert lake.table.scan().to_arrow().num_rows == 1
    assert cluster.api.run(f"SELECT id, dest.postcode AS code FROM {name}")[-1]["rows"] == [{"id": 1, "code": None}]


@pytest.mark.parametrize("alias", [control("place"), "depot"])
@known_bug("sql-unnest-beside-a-reused-name", raises=RefusedError, match="which would be ambiguous")
def test_an_alias_beside_unnest_may_be_its_columns_name(cluster, alias):
    sql = f"SELECT upper(depot) AS {alias}, unnest(tags) AS tag FROM (VALUES ('oslo', [1])) AS scans(depot, tags)"
    assert cluster.api.run(sql)[-1]["rows"] == [{alias: "OSLO", "tag": 1}]
