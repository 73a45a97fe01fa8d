"""Delta Lake and Iceberg tables, written and read by their owners' own libraries, and a REST catalog for Iceberg's."""

import json
import tarfile
import threading
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

import deltalake
import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import NoSuchTableError


def written_by_spark(folder: Path) -> Path:
    """Unpacks what `sql/lakes/write_with_spark.py` wrote."""
    with tarfile.open(Path(__file__).parents[1] / "sql/lakes/spark.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    return folder


class Delta:
    def __init__(self, folder: Path, schema: pa.Schema, partition_by=()):
        self.root = folder / "delta"
        deltalake.DeltaTable.create(self.root, schema, partition_by=list(partition_by) or None)

    @property
    def table(self) -> deltalake.DeltaTable:
        return deltalake.DeltaTable(self.root)

    @property
    def versions(self) -> list[str]:
        return [str(version) for version in range(self.table.version() + 1)]

    def read(self, version: str) -> pa.Table:
        return deltalake.DeltaTable(self.root, int(version)).to_pyarrow_table(engine="datafusion")

    def append(self, rows: pa.Table) -> None:
        deltalake.write_deltalake(self.root, rows, mode="append", schema_mode="merge")

    def delete(self, condition: str) -> None:
        self.table.delete(condition)

    def compact(self) -> None:
        self.table.optimize.compact()
        self.table.create_checkpoint()

    def expire(self) -> None:
        self.table.vacuum(retention_hours=0, dry_run=False, enforce_retention_duration=False)


class Iceberg:
    NAME = "firm.ops.scans"

    def __init__(self, folder: Path, schema: pa.Schema, partition_by=(), **properties):
        self.root = folder / "iceberg"
        folder.mkdir(exist_ok=True)
        self.catalog = SqlCatalog("tests", uri=f"sqlite:///{folder}/{uuid.uuid4()}.db")
        self.catalog.create_namespace("firm.ops")
        self.catalog.create_table(self.NAME, schema, f"file://{self.root}", properties=properties)
        for column in partition_by:
            self.table.update_spec().add_identity(column).commit()

    @property
    def table(self):
        return self.catalog.load_table(self.NAME)

    @property
    def versions(self) -> list[str]:
        return ["-1", *(str(snapshot.snapshot_id) for snapshot in self.table.snapshots())]

    def read(self, version: str) -> pa.Table:
        return self.table.scan(snapshot_id=None if version == self.versions[-1] else int(version)).to_arrow()

    def append(self, rows: pa.Table) -> None:
        self.table.update_schema().union_by_name(rows.schema).commit()
        self.table.append(rows)

    def delete(self, condition: str) -> None:
        self.table.delete(condition)

    def compact(self) -> None:
        self.table.overwrite(self.table.scan().to_arrow())

    def expire(self) -> None:
        """pyiceberg forgets snapshots, but leaves their files."""
        self.table.maintenance.expire_snapshots().by_ids([int(it) for it in self.versions[1:-1]]).commit()
        live = {task.file.file_path for task in self.table.scan().plan_files()}
        for file in self.root.glob("data/**/*.parquet"):
            if f"file://{file}" not in live:
                file.unlink()


class RestCatalog(ThreadingHTTPServer):
    """Serves the tables of `catalog` to whoever has logged in since `token` last changed."""

    catalog: SqlCatalog
    token, is_down = "first", False

    @property
    def properties(self) -> dict[str, str]:
        return {"uri": f"http://127.0.0.1:{self.server_port}/api", "credential": "nodes:a+b&c", "warehouse": "main"}

    @property
    def variables(self) -> dict[str, str]:
        return {f"ICEBERG_CATALOG_{name.upper()}": value for name, value in self.properties.items()}


class _Routes(BaseHTTPRequestHandler):
    server: RestCatalog

    def do_POST(self) -> None:
        form = parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())
        if (self.path, form["client_id"], form["client_secret"]) != ("/api/v1/oauth/tokens", ["nodes"], ["a+b&c"]):
            return self.reply(401)
        return self.reply(200, access_token=self.server.token, token_type="bearer")

    def do_GET(self) -> None:
        if self.server.is_down:
            return self.reply(503)
        if self.headers["Authorization"] != f"Bearer {self.server.token}":
            return self.reply(401)
        if self.path == "/api/v1/config?warehouse=main":
            return self.reply(200, defaults={}, overrides={"prefix": "houses/main"})
        namespace, _, name = urlsplit(self.path).path.removeprefix("/api/v1/houses/main/namespaces/").split("/")
        try:
            table = self.server.catalog.load_table((*unquote(namespace).split("\x1f"), name))
        except NoSuchTableError:
            return self.reply(404)
        metadata = json.loads(table.metadata.model_dump_json())
        return self.reply(200, metadata=metadata, **{"metadata-location": table.metadata_location})

    def reply(self, status: int, **body) -> None:
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def log_message(self, *_) -> None:
        pass


@contextmanager
def running_rest_catalog() -> Iterator[RestCatalog]:
    with RestCatalog(("127.0.0.1", 0), _Routes) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
