"""The least time that a job could take: the CPU that its rows need, spread evenly, and two round trips."""

from dataclasses import dataclass

from bench.scale.workload import share_of_log
from support.workload import Query

# What one core needs for a cached row. Journal entry 830 says where each figure is from.
SCAN_NS, TOP_K_NS, GROUP_BY_ID_NS = 3.5, 35, 45
# An ideal sample makes the main query usable with this many rows.
USABLE_ROWS = 8_000_000
ROUND_TRIPS = 2


@dataclass(frozen=True)
class Limits:
    rows: int
    cores: int
    round_trip_s: float

    def usable_s(self) -> float:
        return self._seconds(min(self.rows, USABLE_ROWS) * SCAN_NS)

    def exact_s(self, query: Query) -> float:
        is_by_id = query.name in ("shipments", "ids")
        row_ns = GROUP_BY_ID_NS if is_by_id else TOP_K_NS if query.kind == "topk" else SCAN_NS
        return self._seconds(self.rows * share_of_log(query) * row_ns)

    def _seconds(self, cpu_ns: float) -> float:
        return cpu_ns / 1e9 / self.cores + ROUND_TRIPS * self.round_trip_s

    def __str__(self) -> str:
        return (
            f"A limit is the CPU for the rows in the query's period, over {self.cores} cores, and {ROUND_TRIPS} round "
            f"trips of {1000 * self.round_trip_s:.1f} ms.\nA row needs {SCAN_NS} ns in a scan, {TOP_K_NS} in a top-k "
            f"and {GROUP_BY_ID_NS} in a grouping by id. A usable estimate needs {USABLE_ROWS:,} rows."
        )
