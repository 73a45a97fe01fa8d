"""Asks the PostgreSQL port at the given URL through Ibis, and prints what it got as JSON."""

import json
import sys
from datetime import datetime

import ibis
from ibis import _


def by_late(parcels):
    recent = parcels.filter(_.seen >= datetime(2026, 12, 2))
    return recent.group_by("late").agg(n=_.count(), kg=_.kg.mean()).order_by("late")


db = ibis.connect(sys.argv[1] + "/public")
table = by_late(db.table("parcels")).to_pandas().to_dict("split")["data"]
sql = [list(row.values()) for row in by_late(db.sql("SELECT late, kg, seen FROM parcels")).to_pyarrow().to_pylist()]
print(json.dumps({"tables": db.list_tables(), "table": table, "sql": sql}))
