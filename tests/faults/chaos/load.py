"""What the clients ask. Every answer is small, and changes if any slice of any chunk is lost or counted twice.

The table is small too, so that the oracle can recompute every estimate. A filter that is always true, and costly,
makes jobs last long enough for faults to hit them. The oracle's query omits that filter.
"""

from dataclasses import dataclass, field
from pathlib import Path

from support import data
from support.tables import Table, Tables

ROWS = 600_000
BLOCK_ROWS = 2_000
LINES, LINE_FILES = 60_000, 50
LOST_FILE = "part-00002.parquet"


@dataclass(frozen=True)
class Question:
    name: str
    template: str
    """SQL with a `{}` where a WHERE clause may go."""
    options: dict = field(default_factory=dict)
    cause: str | None = None
    """For a query that cannot succeed: a pattern that its error must match."""
    steps: tuple[dict, ...] = ()
    """If it is a user's program over the table `lines`: its commands. The SQL then says what they should give."""
    submission: dict | None = None
    """If it is a Python job: its `program` and `files`. The SQL then says what it should give."""
    writes: bool = False
    """Whether its exact answer goes to an output."""

    @property
    def plain_sql(self) -> str:
        return self.template.format("")

    def sql(self, filter_cost: int) -> str:
        """The query with an always-true filter, whose cost grows as the square of `filter_cost`."""
        return self.template.format(
            f"WHERE levenshtein(repeat(lane, {filter_cost}), repeat(depot, {filter_cost})) >= 0"
        )


BY_DEPOT = "SELECT depot, count(*) AS n, sum(charge) AS revenue, avg(kg) AS mean_kg FROM parcels {} GROUP BY depot"
BY_CUSTOMER = """SELECT customer, count(*) AS n, sum(id) AS ids, sum(charge) AS revenue, sum(kg) AS kg
    FROM parcels {} GROUP BY customer HAVING sum(id) % 1999 = 0"""
DISTINCT = "SELECT lane, count(*) AS n, count(DISTINCT customer) AS customers FROM parcels {} GROUP BY lane"
JOINED = """SELECT region, count(*) AS n, stddev_samp(kg) AS spread
    FROM parcels JOIN depots ON depot = code {} GROUP BY region"""
BAD_CAST = "SELECT sum(CAST(CASE WHEN id = 333333 THEN 'oops' ELSE '1' END AS INT)) AS n FROM parcels {}"

SMALL_STATE = Question("small state", BY_DEPOT)
LARGE_STATE = Question("large state", BY_CUSTOMER, {"reducers": 7})
QUESTIONS = (
    SMALL_STATE,
    LARGE_STATE,
    Question("large state, one reducer", BY_CUSTOMER, {"reducers": 1}),
    Question("distinct", DISTINCT, {"reducers": 5}),
    Question("join, many maps", JOINED, {"reducers": 5, "maps": 100}),
    Question("blocking", BY_CUSTOMER, {"reducers": 5, "blocking": True}),
    Question("until tight", BY_DEPOT, {"until_error": "2%"}),
)

PAID = """SELECT tier, count(*) AS n, sum(id) AS ids, sum(kg) AS kg
    FROM parcels JOIN payers ON id % 20011 = payer {} GROUP BY tier"""
RANKED = """SELECT place % 7 AS turn, count(*) AS parcels, sum(id) AS ids
    FROM (SELECT id, rank() OVER (PARTITION BY depot ORDER BY kg, id) AS place FROM parcels {}) GROUP BY 1"""
SORTED = """SELECT id % 3001 AS batch, count(*) AS parcels, sum(id)::BIGINT AS ids
    FROM parcels {} GROUP BY 1 ORDER BY ids DESC, batch"""
TOTALS = "SELECT batch::VARCHAR AS key, sum(grams)::VARCHAR AS value FROM lines GROUP BY 1"
TOTALS_OF_TOTALS = """SELECT (total % 10)::VARCHAR AS key, sum(total)::VARCHAR AS value
    FROM (SELECT sum(grams) AS total FROM lines GROUP BY batch) GROUP BY 1"""

ADD_UP = r"""awk -F '\t' '{ sum[$1] += $2 } END { for (key in sum) printf "%s\t%d\n", key, sum[key] }'"""
BY_BATCH = {"mapper": r"""sleep 0.2; awk -F , 'NR > 1 { print $1 "\t" $2 }'""", "combiner": ADD_UP, "reducer": ADD_UP}
BY_LAST_DIGIT = {"mapper": r"""awk '{ print $2 % 10 "\t" $2 }'""", "reducer": ADD_UP}

IN_STAGES = {"reducers": 5, "small_rows": 1000}
PIPELINES = (
    Question("a join of two large tables", PAID, IN_STAGES),
    Question("a chain of programs", TOTALS_OF_TOTALS, {"reducers": 5}, steps=(BY_BATCH, BY_LAST_DIGIT)),
    Question("a sort into an output", SORTED, IN_STAGES | {"output_format": "jsonl"}, writes=True),
    Question("a window", RANKED, IN_STAGES),
    Question("a program with an output", TOTALS, {"reducers": 5}, steps=(BY_BATCH,), writes=True),
)
DOOMED = (
    Question("one bad row", BAD_CAST, cause="(?i)cast.*oops"),
    Question("a lost file", "SELECT lane, sum(kg) AS kg FROM damaged {} GROUP BY lane", cause=LOST_FILE),
)


def write_tables(folder: Path) -> Tables:
    parcels = data.select(f"""
        SELECT i AS id,
               ['air', 'rail', 'road', 'water'][1 + floor(4 * unit(i, 0))::INT] AS lane,
               'D' || (100 + floor(30 * unit(i, 1) ** 2)::INT) AS depot,
               md5(floor({ROWS} * unit(i, 2))::VARCHAR) AS customer,
               (1 + i / {ROWS}) * 10 * unit(i, 3) AS kg,
               (100 * unit(i, 4))::DECIMAL(12, 2) AS charge
        FROM range({ROWS}) AS r(i)
    """)
    depots = data.select("SELECT 'D' || i AS code, 'R' || i % 7 AS region FROM range(100, 130) AS r(i)")
    payers = data.select("SELECT i AS payer, i % 5 AS tier FROM range(20000) AS r(i)")
    lines = data.select(f"SELECT i % 211 AS batch, floor(1000 * unit(i, 5))::INT AS grams FROM range({LINES}) AS r(i)")
    for index, start in enumerate(range(0, LINES, LINES // LINE_FILES)):
        data.write_text(folder / "lines" / f"{index}.csv", data.as_csv(lines.slice(start, LINES // LINE_FILES)))
    return {
        "payers": data.write_parquet(folder / "payers.parquet", payers, BLOCK_ROWS),
        "lines": Table(folder / "lines", "batch BIGINT, grams BIGINT"),
        "parcels": data.write_parquet_folder(folder / "parcels", parcels, BLOCK_ROWS),
        "depots": data.write_parquet(folder / "depots.parquet", depots, BLOCK_ROWS),
        "damaged": data.write_parquet_folder(folder / "damaged", parcels.slice(0, ROWS // 10), BLOCK_ROWS),
    }


def damage(tables: Tables) -> Tables:
    """Deletes a file of the table `damaged` after that table has been added. Returns the intact tables."""
    (tables["damaged"].path / LOST_FILE).unlink()
    return {name: table for name, table in tables.items() if name != "damaged"}
