"""The continuous queries. Firstlight runs each on the stream, and DuckDB on each window of the senders' record."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Query:
    sql: str
    slide: int = 1
    size: int = 1
    where: str = "true"

    def request(self) -> dict:
        spans = [f"INTERVAL '{it} seconds'" for it in (self.slide, self.size)]
        windows = f"TUMBLE(scans, ts, {spans[1]})" if self.slide == self.size else f"HOP(scans, ts, {', '.join(spans)})"
        return {"sql": self.sql.format(windows=windows, where=self.where)}


class Program(Query):
    """Its reducer also writes a line that is different each time, so a window that was computed again would show."""

    def request(self) -> dict:
        mapper = r"""awk -F'[:,}]' '{ print "b" $2 % 5 "\t" $2; n++ } """
        mapper += r"""END { print "reporter:counter:a,records," n + 0 > "/dev/stderr" }'"""
        reducer = r"""awk '{ n[$1]++; s[$1] += $2 } END { for (k in n) printf "%s\t%d %.0f\n", k, n[k], s[k] }'"""
        reducer += r"""; printf 'nonce\t%s\n' $(date +%N)"""
        windows = {"stream": "scans", "size": f"{self.size}s", "columns": ["id"]}
        return {
            "program": {
                "input": {"windows": windows},
                "code": {"commands": {"steps": [{"mapper": mapper, "reducer": reducer}]}},
            }
        }


FROM = "FROM {windows} WHERE {where}"
QUERIES = {
    "batches": Query(f"SELECT batch, count(*) AS n, sum(id) AS ids, sum(v) AS v {FROM} GROUP BY batch"),
    "keys": Query(
        f"SELECT k, count(*) AS n, count(DISTINCT batch) AS d, min(v) AS lo, max(id) AS hi {FROM} GROUP BY k", 2, 2
    ),
    "top": Query(
        f"SELECT k, count(*) AS n, sum(v) AS v {FROM} GROUP BY k ORDER BY n DESC, k LIMIT 3", 2, 6, "k IS NOT NULL"
    ),
    "joined": Query(
        "SELECT region, count(*) AS n, sum(v * factor) AS v FROM {windows} JOIN regions USING (k) GROUP BY region"
    ),
    "changed_lookups": Query("SELECT region, sum(v * factor) AS v FROM {windows} JOIN rates USING (k) GROUP BY region"),
    "lookups_changed_at_once": Query("SELECT sum(v * factor) AS v, k FROM {windows} JOIN tariffs USING (k) GROUP BY k"),
    "bad_values": Query(f"SELECT count(*) AS n, sum(CAST(replace(v::VARCHAR, '777', 'n/a') AS INT)) AS v {FROM}"),
    "rare": Query(f"SELECT id, k {FROM}", where="v > 990"),
    "program": Program(f"SELECT 'b' || id % 5 AS key, count(*) || ' ' || sum(id) AS value {FROM} GROUP BY ALL", 3, 3),
}
