"""Sets up Superset in the working folder, and does through its API what its pages do: adds the database at the given
URL, makes a dataset, and asks for charts' data. Prints what it got as JSON."""

import json
import os
import sys
from pathlib import Path

Path("config.py").write_text("SECRET_KEY = 'for this test' * 4\nWTF_CSRF_ENABLED = TALISMAN_ENABLED = False\n")
os.environ.update(SUPERSET_HOME=os.getcwd(), SUPERSET_CONFIG_PATH=os.path.abspath("config.py"))

from superset import db, security_manager  # noqa: E402
from superset.app import create_app  # noqa: E402

app = create_app()
with app.app_context():
    security_manager.user_model.metadata.create_all(db.engine)
    role = security_manager.add_role("Admin")
    rights = [(action, view) for action in ("can_read", "can_write") for view in ("Database", "Dataset", "Chart")]
    for right in [*rights, ("all_database_access",) * 2, ("all_datasource_access",) * 2]:
        security_manager.add_permission_role(role, security_manager.add_permission_view_menu(*right))
    security_manager.add_user("ana", "Ana", "Analyst", "ana@example.com", role, "secret")

client, headers = app.test_client(), {}


def ask(path, body=None):
    reply = client.open(f"/api/v1/{path}", method="POST" if body else "GET", json=body, headers=headers)
    assert reply.status_code < 300, (path, reply.text)
    return reply.json


login = ask("security/login", {"username": "ana", "password": "secret", "provider": "db"})
headers["Authorization"] = f"Bearer {login['access_token']}"
database = ask("database/", {"database_name": "Firstlight", "sqlalchemy_uri": sys.argv[1]})["id"]
report = {"tables": [it["value"] for it in ask(f"database/{database}/tables/?q=(schema_name:public)")["result"]]}
dataset = ask("dataset/", {"database": database, "schema": "public", "table_name": "parcels"})["id"]

ranges = {"seen": "2026-12-02T06:00:00 : 2026-12-04", "due": "2026-12-03 : 2027-01-01"}
filters = [{"col": column, "op": "TEMPORAL_RANGE", "val": span} for column, span in ranges.items()]
for grain in ("P1D", "PT15M"):
    axis = {"columnType": "BASE_AXIS", "expressionType": "SQL", "sqlExpression": "seen", "label": "seen"}
    query = {"columns": [axis | {"timeGrain": grain}], "metrics": ["count"], "filters": filters}
    (chart,) = ask("chart/data", {"datasource": {"id": dataset, "type": "table"}, "queries": [query]})["result"]
    report[grain] = sorted([row["seen"], row["count"]] for row in chart["data"])
print(json.dumps(report))
