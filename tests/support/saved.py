"""Saved tables of each kind, with the same rows."""

import base64
import io

import pyarrow as pa
import pyarrow.parquet as pq

from support.api import Api
from support.events import final
from support.scans import answer

#: They compress badly, so that a file has several pages of checksums.
IDS = [number**5 % 999_999_999_989 for number in range(6000)]
TABLES = ["as_csv", "as_parquet", "created"]
WHOLE = [{"n": len(IDS), "ids": sum(IDS)}]


def upload(api: Api, name: str, content: bytes, file_name: str = "rows.csv", query: str = "", **headers: str) -> dict:
    body = {"file_name": file_name, "content": base64.b64encode(content).decode()}
    return api.json("PUT", f"/v1/tables/{name}/file?{query}", body, headers)


def save_tables(api: Api) -> None:
    """Saves `TABLES`, the last in four files, and the view `viewed`."""
    upload(api, "as_csv", "".join(f"{line}\n" for line in ["id", *IDS]).encode())
    pq.write_table(pa.table({"id": IDS}), parquet := io.BytesIO(), compression="none", use_dictionary=False)
    upload(api, "as_parquet", parquet.getvalue(), "rows.parquet")
    final(api.run("CREATE TABLE created AS SELECT id FROM as_parquet GROUP BY id", reducers=4, small_rows=100))
    final(api.run("CREATE VIEW viewed AS FROM created"))


def totals(api: Api, name: str) -> list[dict] | str:
    """`WHOLE`, or else the error."""
    return answer(api, f"SELECT count(*) AS n, sum(id) AS ids FROM {name}")
