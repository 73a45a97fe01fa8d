"""Repeated plans, frames, patterns, guards, ties and parameters give DuckDB's rows, on a cluster."""

from contextlib import suppress

import duckdb
import psycopg
import pytest

from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import running_cluster
from support.compare import Result

SCANS = """
SELECT i AS id, 'depot-' || hash(i, 1) % 40 AS depot, (hash(i, 2) % 20)::INT AS day, (hash(i, 3) % 5000)::INT
       AS parcels,
       (hash(i, 4) % 100000) / 100 AS weight, CASE WHEN hash(i, 5) % 200 = 0 THEN 1 END AS damaged,
       (hash(i, 6) % 3000)::BIGINT AS shipment
FROM range(30000) AS r(i)
"""
TABLES = {"scans": SCANS, "bands": "SELECT i AS band, i * 100.0::DOUBLE AS since FROM range(10) AS r(i)"}


class Both:
    """A cluster and DuckDB, over the same files."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.duck = cluster, folder, duckdb.connect(config={"threads": 1})

    def add(self, name: str, rows: str, **options) -> None:
        path = self.folder / f"{name}.parquet"
        self.duck.execute(f"COPY ({rows}) TO '{path}' (ROW_GROUP_SIZE 4096); CREATE VIEW {name} AS FROM '{path}'")
        self.cluster.add_table(name, path, **{"sample": None} | options)
        self.cluster.run("table", "wait", name)

    def rows(self, sql: str, **options) -> list[dict]:
        last = self.cluster.api.run(sql, **options)[-1]
        assert last["type"] == "final", last
        return last["rows"]

    def check(self, sql: str, same_as: str | None = None, **options) -> None:
        relation = self.duck.sql(same_as or sql)
        types = dict(zip(relation.columns, map(str, relation.types), strict=True))
        assert Result(types, relation.to_arrow_table().to_pylist()).difference(self.rows(sql, **options)) is None


@pytest.fixture(scope="module")
def both(tmp_path_factory):
    folder = tmp_path_factory.mktemp("sql")
    with running_cluster(Firstlight(), folder, nodes=2, threads=2, memory="1GiB") as cluster:
        both = Both(cluster, folder)
        for name, rows in TABLES.items():
            both.add(name, rows)
        yield both


LOOKUP = """
SELECT count(*) AS scans, count(band) AS with_a_band FROM (
    SELECT (SELECT max(band) FROM bands WHERE since <= w.v) AS band FROM (SELECT {} AS v FROM scans) AS w
)"""
GREATEST = "WITH w AS (SELECT depot, {} AS v FROM scans) SELECT DISTINCT depot FROM w WHERE v = (SELECT max(v) FROM w)"
LACKING = """
WITH w AS (SELECT depot, day, {} AS v FROM scans)
SELECT count(*) AS n FROM (SELECT * FROM w EXCEPT SELECT * FROM w WHERE day >= 0)"""


@pytest.mark.parametrize(
    "call",
    [
        "avg(weight) OVER (PARTITION BY depot)",
        "sum(weight) OVER (PARTITION BY depot ORDER BY day)",
        "stddev(parcels) OVER (PARTITION BY depot)",
        "last_value(parcels) OVER (PARTITION BY depot ORDER BY day)",
    ],
)
def test_a_correlated_subquery_finds_every_row_of_a_window(both, call):
    both.check(LOOKUP.format(call))


def test_the_greatest_total_of_a_with_query_is_one_of_its_totals(both):
    both.check(GREATEST.format("sum(weight) OVER (PARTITION BY depot)"))


@pytest.mark.parametrize(
    "call",
    [
        "sum(weight) OVER (PARTITION BY depot)",
        "last_value(parcels) OVER (PARTITION BY depot ORDER BY day)",
        "nth_value(parcels, 2) OVER (PARTITION BY depot ORDER BY day)",
        "string_agg(parcels::VARCHAR, ',') OVER (PARTITION BY depot, day)",
    ],
)
def test_a_with_query_has_the_same_rows_at_each_use(both, call):
    both.check(LACKING.format(call), "SELECT 0 AS n")


@pytest.mark.parametrize("query", [LOOKUP, GREATEST, LACKING])
def test_control_with_an_exact_sum(both, query):
    both.check(query.format("sum(parcels) OVER (PARTITION BY depot)"))


BUSIEST = "(SELECT depot, count(*) AS n FROM scans GROUP BY depot ORDER BY n DESC, depot)"
TOP = f"WITH top AS (SELECT depot, n, n / sum(n) OVER () AS share FROM {BUSIEST} LIMIT 3) "
PLACES = f"""WITH places AS (
    SELECT depot, row_number() OVER () AS place FROM (SELECT depot, n / sum(n) OVER () AS share FROM {BUSIEST})
    WHERE share > 0
) """


@pytest.mark.parametrize(
    "sql",
    [
        TOP + "SELECT depot, n FROM top WHERE n >= (SELECT min(n) FROM top)",
        TOP + "SELECT depot, (SELECT max(band) FROM bands WHERE since <= top.n) AS band FROM top",
        PLACES
        + "SELECT a.depot, b.depot AS next FROM places a JOIN places b ON b.place = a.place + 1 WHERE a.place = 1",
        f"WITH top AS (SELECT unnest([n]) AS n FROM {BUSIEST} LIMIT 3) SELECT n FROM top UNION ALL SELECT n FROM top",
        f"SELECT DISTINCT string_agg(depot, ',') OVER () AS depots FROM {BUSIEST}",
        f"SELECT DISTINCT array_agg(n) OVER () AS counts FROM {BUSIEST}",
    ],
    ids=["twice", "correlated", "row_number", "unnest", "string_agg", "array_agg"],
)
def test_a_subquerys_order_holds(both, sql):
    both.check(sql)


@pytest.mark.parametrize("sql", [TOP + "SELECT depot, n FROM top", PLACES + "SELECT depot FROM places WHERE place = 1"])
def test_control_with_one_use(both, sql):
    both.check(sql)


FIRST_DAMAGE = """
WITH w AS (SELECT id, first_value({}) OVER (PARTITION BY depot ORDER BY day) AS v FROM scans)
SELECT count(v) AS n FROM w {}"""


def check_first_damage(both, condition: str) -> None:
    ours = FIRST_DAMAGE.replace("({}) OVER", "({}) IGNORE NULLS OVER").format("damaged", condition)
    both.check(ours, FIRST_DAMAGE.format("damaged IGNORE NULLS", condition))


def test_a_frame_keeps_its_peers_when_used_twice(both):
    check_first_damage(both, "WHERE id <= (SELECT max(id) FROM w)")


def test_control_with_one_use_of_a_frame(both):
    check_first_damage(both, "")


PATHS = r"(SELECT CASE id % 3 WHEN 0 THEN 'in\box' WHEN 1 THEN 'inbox' ELSE '100%' END AS path FROM scans)"


def check_paths(both, condition: str) -> None:
    both.check(f"SELECT path, count(*) AS n FROM {PATHS} WHERE {condition} GROUP BY path")


@pytest.mark.parametrize(
    "condition", [r"regexp_matches(path, '\\')", r"regexp_matches(path, 'in\\b')", r"regexp_matches(path, '^in[\\]')"]
)
def test_a_pattern_matches_a_backslash(both, condition):
    check_paths(both, condition)


def test_control_with_a_pattern_that_is_not_made_a_like(both):
    check_paths(both, r"regexp_matches(path, 'in\\\w')")


def check_frame(both, amount: str, is_preceding: bool) -> None:
    """The expected count is a plain join's, so that it does not rest on DuckDB's windows."""
    times = "(SELECT TIMESTAMP '2026-01-01' + id * INTERVAL 5 HOUR AS t FROM scans WHERE id < 600)"
    frame = (
        f"INTERVAL {amount} PRECEDING AND CURRENT ROW"
        if is_preceding
        else f"CURRENT ROW AND INTERVAL {amount} FOLLOWING"
    )
    within = f"a.t - INTERVAL {amount} AND a.t" if is_preceding else f"a.t AND a.t + INTERVAL {amount}"
    both.check(
        f"SELECT t, count(*) OVER (ORDER BY t RANGE BETWEEN {frame}) AS n FROM {times}",
        f"SELECT a.t, count(*) AS n FROM {times} a JOIN {times} b ON b.t BETWEEN {within} GROUP BY a.t",
    )


@pytest.mark.parametrize("is_preceding", [True, False])
def test_a_frame_of_a_month_has_its_rows_at_a_months_end(both, is_preceding):
    check_frame(both, "1 MONTH", is_preceding)


@pytest.mark.parametrize("is_preceding", [True, False])
def test_control_with_days(both, is_preceding):
    check_frame(both, "30 DAY", is_preceding)


def check_near_the_limit(both, key: str) -> None:
    rows = "(VALUES (100::TINYINT), (115::TINYINT), (120::TINYINT), (NULL)) AS t(v)"
    sql = f"SELECT v, count(*) OVER (ORDER BY {{}} RANGE BETWEEN CURRENT ROW AND 20 FOLLOWING) AS n FROM {rows}"
    last = both.cluster.api.run(sql.format(key))[-1]
    # DuckDB reports an overflow, which would do too.
    if last["type"] != "error":
        both.check(sql.format(key), sql.format("v::INT"))


def test_a_frame_near_the_limit_of_a_type_has_no_null_keys(both):
    check_near_the_limit(both, "v")


def test_control_with_a_wider_key(both):
    check_near_the_limit(both, "v::INT")


CODES = "(SELECT CASE WHEN id % 10 = 0 THEN 'n/a' ELSE parcels::VARCHAR END AS code FROM scans)"


@pytest.fixture(scope="module")
def coded(both):
    both.add("coded", f"SELECT * FROM {CODES}")
    return both


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) AS n FROM coded WHERE regexp_full_match(code, '[0-9]+') AND code::INT > 9",
        "SELECT count(*) AS n FROM coded WHERE code NOT LIKE '%/%' AND code::INT > 9",
        "WITH clean AS (SELECT code::INT AS v FROM coded WHERE regexp_full_match(code, '[0-9]+'))"
        " SELECT count(*) AS n FROM clean WHERE v > 9",
        "SELECT count(*) AS n FROM coded WHERE TRY_CAST(code AS INT) IS NOT NULL AND code::INT > 9",
        "SELECT count(*) AS n FROM scans WHERE abs(day) > 0 AND parcels // day > 9",
    ],
    ids=["pattern", "like", "with", "try_cast", "division"],
)
def test_a_guard_is_tested_first(coded, sql):
    coded.check(sql)


def test_control_with_a_comparison_as_the_guard(coded):
    coded.check("SELECT count(*) AS n FROM coded WHERE code <> 'n/a' AND code::INT > 9")


TIED = """
SELECT id // 500 AS batch, count(*) AS n, max(previous) > 0 AS has_earlier
FROM (SELECT id, lag(id) OVER (PARTITION BY shipment ORDER BY id) AS previous FROM {})
GROUP BY 1 ORDER BY n DESC LIMIT 3"""


@pytest.fixture(scope="module")
def sampled(both):
    rows = SCANS.replace("30000", "200000").replace("% 3000)", "% 30000)")
    both.add("by_id", rows, sample_by="shipment")
    both.add("unsampled", rows, sample="off")
    return both


def test_a_sample_changes_no_exact_answer(sampled):
    assert sampled.rows(TIED.format("by_id")) == sampled.rows(TIED.format("unsampled"))


def test_a_blocking_run_gives_the_same_answer(sampled):
    assert sampled.rows(TIED.format("by_id")) == sampled.rows(TIED.format("by_id"), blocking=True)


@pytest.mark.parametrize("ending", ["", "LIMIT 3"])
def test_a_sample_changes_no_order_of_groups(sampled, ending):
    sql = TIED.replace("ORDER BY n DESC LIMIT 3", ending)
    assert sampled.rows(sql.format("by_id")) == sampled.rows(sql.format("unsampled"))


def test_control_with_no_sample(sampled):
    sql = TIED.format("unsampled")
    assert sampled.rows(sql) == sampled.rows(sql, blocking=True, reducers=3)


@pytest.fixture(scope="module")
def postgres(both):
    node = both.cluster.nodes[0]
    host, port = node.postgres.rpartition("@")[2].removeprefix("postgresql://").split("/")[0].split(":")
    with psycopg.connect(host=host, port=port, user="analyst", password=node.api.token, autocommit=True) as connection:
        yield lambda sql, *parameters: [row[0] for row in connection.execute(sql, parameters or None)]


ABOVE_ALL = "SELECT 1.24::DECIMAL(9, 2) > ALL (SELECT {} UNION SELECT band::DECIMAL(9, 2) FROM bands WHERE band = 0)"
IN_ORDER = "SELECT {} AS v UNION ALL SELECT id FROM scans WHERE id IN (2, 10) ORDER BY 1"


@pytest.mark.parametrize(
    ("sql", "parameters", "expected"),
    [
        ("SELECT 2.7::int, current_schema()", [], [3]),
        (IN_ORDER.format("%s"), ["3"], [2, 3, 10]),
        ("SELECT sqrt(2::real) = %s", ["1.4142135623730951"], [True]),
    ],
    ids=["catalog", "union", "sqrt"],
)
def test_on_the_postgres_port(postgres, sql, parameters, expected):
    assert postgres(sql, *parameters) == expected


def test_a_parameter_under_all_is_not_rounded(postgres):
    assert postgres(ABOVE_ALL.format("%s"), "1.239") == [True]


def test_control_with_literals(postgres):
    assert postgres("SELECT 2.7::int") == [3]
    assert postgres(ABOVE_ALL.format("1.239")) == [True]
    assert postgres(IN_ORDER.format("3")) == [2, 3, 10]
    assert postgres("SELECT sqrt(2::real) = 1.4142135623730951") == [True]


@pytest.mark.parametrize(
    "sql",
    ["SELECT band, band < 3 BETWEEN false AND true AS v FROM bands", "SELECT 1 AS v FROM bands GROUP BY ALL"],
    ids=["between", "all"],
)
def test_gives_duckdbs_rows_or_is_refused(both, sql):
    with suppress(RefusedError):
        both.check(sql)


def test_control_with_brackets_and_a_key(both):
    both.check("SELECT band, band < (3 BETWEEN 0 AND 1)::INT AS v FROM bands GROUP BY ALL")


@pytest.fixture(scope="module")
def wide(both):
    columns = ", ".join(f"nullif(hash(i, {n}) % 3, 0)::INT AS c{n}" for n in range(70))
    both.add("wide", f"SELECT {columns} FROM range(300) AS r(i)")
    return both


def check_profile(wide, columns: int) -> None:
    sets = ", ".join(f"(c{n})" for n in range(columns))
    wide.check(f"SELECT grouping(c0) AS g, c0, c1, count(*) AS n FROM wide GROUP BY GROUPING SETS ({sets})")


def test_seventy_keys_give_their_groups_or_are_refused(wide):
    with suppress(RefusedError):
        check_profile(wide, 70)


def test_control_with_64_keys(wide):
    check_profile(wide, 64)
