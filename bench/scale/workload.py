"""The queries of a run on many machines. A seed fixes them, so that each machine can answer its part."""

from dataclasses import dataclass
from datetime import timedelta
from random import Random

from bench.questions import LOG_END, questions, scans_by_shipment
from support.workload import LATE_BY_DEPOT, TOP_CUSTOMERS, Query

# Each query costs every machine seconds of DuckDB time, so analysts share this many. None repeats within a rush.
QUESTIONS = 80
HEAVY_SPANS_DAYS = (14, 21, 30, 30)
CUSTOMERS_LOOKED_UP = 4
# The files that the table gains during a day start here. So they change the answer to no question, lookup or heavy job.
GAINS_START = LOG_END + timedelta(days=1)
LOOKUPS = (
    "SELECT shipment_id, scan_time FROM scans WHERE {} ORDER BY 1, 2 LIMIT 20",
    "SELECT count(*) AS n, sum(charge) AS charged FROM scans WHERE {}",
)


@dataclass(frozen=True)
class Workload:
    questions: list[Query]
    lookups: list[Query]
    """Each reads the whole log for one of the smallest customers."""
    heavy: list[Query]

    @staticmethod
    def of(seed: int) -> "Workload":
        random = Random(seed)
        asked = questions(random, QUESTIONS)
        customers = random.sample(range(1_000_000, 2_000_000), CUSTOMERS_LOOKED_UP)
        filters = [f"customer_id = {it} AND scan_time < TIMESTAMP '{GAINS_START}'" for it in customers]
        lookups = [Query("lookup", "exact", (), sql.format(it)) for it in filters for sql in LOOKUPS]
        return Workload(asked, lookups, [scans_by_shipment(random, days) for days in HEAVY_SPANS_DAYS])

    def statements(self) -> list[str]:
        """All that the oracle must be able to answer."""
        return [it.sql for it in (*self.questions, *self.lookups, *self.heavy, LATE_BY_DEPOT, TOP_CUSTOMERS)]
