"""The queries of a day. A seed fixes them, so that each machine can answer its part beforehand."""

import re
from dataclasses import dataclass
from datetime import datetime, timedelta
from random import Random

from bench.questions import LOG_END, LOG_START, questions, recent_period, scans_by_shipment
from support.workload import LATE_BY_DEPOT, TOP_CUSTOMERS, Query

# Each query costs every machine some DuckDB time, so analysts share this many. None repeats within a rush.
QUESTIONS = 80
PANELS = 12
HEAVY_SPANS_DAYS = (14, 21, 30, 30)
SHIPMENT_SPANS_DAYS = (1, 1, 2, 3)
CUSTOMER_SPANS_DAYS = (7, 14, 30)
# These are among the smallest customers and depots, so the oracle can gather their rows.
LOOKED_UP = range(1_500_000, 1_501_000)
SMALL_DEPOTS = ("D497", "D498", "D499", "D500")
CUSTOMERS_LOOKED_UP = 100
# The files that the table gains during a day start here. So they change the answer to no question, lookup or heavy job.
GAINS_START = LOG_END + timedelta(days=1)
LOOKUPS = (
    "SELECT shipment_id, scan_time FROM scans WHERE {} ORDER BY 1, 2 LIMIT 20",
    "SELECT count(*) AS n, sum(charge) AS charged FROM scans WHERE {}",
)
CUSTOMERS = "SELECT service, count(DISTINCT customer_id) AS customers FROM scans s WHERE depot = '{}' AND {} GROUP BY 1"
SHIPMENTS = "SELECT count(DISTINCT shipment_id) AS shipments FROM scans s WHERE {}"
ROW_COUNT = "SELECT count(*) AS n FROM scans"
PERIOD = re.compile(r"scan_time >= TIMESTAMP '(.*?)' AND s.scan_time < TIMESTAMP '(.*?)'")


@dataclass(frozen=True)
class Workload:
    questions: list[Query]
    lookups: list[Query]
    """Each searches the whole log for one of the smallest customers."""
    distinct_counts: list[Query]
    heavy: list[Query]
    """The last reads the whole log."""

    @staticmethod
    def of(seed: int) -> "Workload":
        random = Random(seed)
        asked = questions(random, QUESTIONS)
        customers = random.sample(LOOKED_UP, CUSTOMERS_LOOKED_UP)
        filters = [f"customer_id = {it} AND scan_time < TIMESTAMP '{GAINS_START}'" for it in customers]
        lookups = [Query("lookup", "exact", (), sql.format(it)) for it in filters for sql in LOOKUPS]
        counts = [
            Query("customers", "exact", ("service",), CUSTOMERS.format(depot, recent_period(random, days)))
            for depot in SMALL_DEPOTS
            for days in CUSTOMER_SPANS_DAYS
        ]
        counts += [
            Query("ids", "exact", (), SHIPMENTS.format(recent_period(random, days))) for days in SHIPMENT_SPANS_DAYS
        ]
        return Workload(asked, lookups, counts, [scans_by_shipment(random, days) for days in HEAVY_SPANS_DAYS])

    @property
    def panels(self) -> list[Query]:
        """What dashboards show: questions with few groups."""
        return [it for it in self.questions if it.kind == "estimate" and "depot" not in it.keys][:PANELS]

    def statements(self) -> list[str]:
        """All that the oracle must be able to answer."""
        queries = (*self.questions, *self.lookups, *self.distinct_counts, *self.heavy, LATE_BY_DEPOT, TOP_CUSTOMERS)
        return [ROW_COUNT, *(it.sql for it in queries)]


def share_of_log(query: Query) -> float:
    """The share of the table's rows that lie in the query's period."""
    if not (period := PERIOD.search(query.sql)):
        return 1
    start, end = map(datetime.fromisoformat, period.groups())
    return (min(end, LOG_END) - start) / (LOG_END - LOG_START)
