"""A query that wants too much memory or time harms only itself. `abuse.trial` says what counts as harm."""

from collections.abc import Iterator

import pytest

from faults.abuse.grammar import DAY, Grammar
from faults.abuse.trial import small_cluster, try_query
from support.cluster import Cluster
from support.events import final
from support.workload import reference_tables


@pytest.fixture(scope="module")
def tables(firstlight, made_once):
    def write(folder):
        firstlight.run("generate", rows=6_000_000, out=folder, seed=1)
        return reference_tables(folder)

    return made_once("in large blocks", write)


@pytest.fixture
def cluster(firstlight, tables, tmp_path) -> Iterator[Cluster]:
    with small_cluster(firstlight, tmp_path, tables) as cluster:
        yield cluster


def multiplied(text: str, times: int) -> str:
    """Nests `||` so that the value multiplies while the query's text does not."""
    sql = f"SELECT {text} AS v FROM {DAY}"
    for _ in range(times):
        sql = f"SELECT v || v || v || v || v || v AS v FROM ({sql})"
    return sql


def replaced(text: str, times: int) -> str:
    return "replace(" * times + text + ", '1', '1111111111')" * times


ID = "CAST(shipment_id AS VARCHAR)"
TOO_LARGE = {
    "array_agg": f"SELECT array_max(array_agg(shipment_id) OVER (PARTITION BY service)) AS v FROM {DAY}",
    "the same, filtered": (
        f"SELECT array_max(array_agg(shipment_id) FILTER (WHERE shipment_id % 101 = 0) OVER ()) AS v FROM {DAY}"
    ),
    "running string_agg": f"SELECT string_agg({ID}, ',') OVER (ORDER BY shipment_id) AS v FROM {DAY}",
    "one value for every row": (
        f"SELECT first_value(repeat(service, CASE WHEN n = 1 THEN 1200 END)) OVER (ORDER BY n) AS v "
        f"FROM (SELECT service, row_number() OVER (ORDER BY shipment_id) AS n FROM {DAY})"
    ),
    "nested ||": multiplied(f"repeat({ID}, 20)", 3),
    "nested replace": f"SELECT {replaced(ID, 9)} AS v FROM {DAY}",
}


@pytest.mark.parametrize("case", TOO_LARGE)
def test_a_query_that_passes_its_budget_fails_alone(cluster, case):
    sql = f"SELECT max(length(CAST(v AS VARCHAR))) FROM ({TOO_LARGE[case]})"
    outcome = try_query(cluster, sql, allowed_cpu_s=60)
    assert not outcome.harms, outcome
    assert "ran out of memory" in outcome.message


BAND = "a.charge BETWEEN b.charge - 1 AND b.charge + 1"
#: Unicode's word characters, which are costly to compile.
WORD = r"[\p{Alphabetic}\pM\p{Nd}\p{Pc}\p{Join_Control}]"
TOO_LONG = {
    "array_agg by depot": f"SELECT array_agg(shipment_id) OVER (PARTITION BY depot) FROM {DAY}",
    "join on a hot key": f"SELECT sum(a.weight_kg * b.weight_kg) FROM scans a JOIN {DAY} b ON a.service = b.service",
    "its rows": f"SELECT a.shipment_id, b.shipment_id FROM scans a JOIN {DAY} b ON a.service = b.service",
    "band join": f"SELECT count(*) FROM scans a JOIN {DAY} b ON {BAND}",
    "join that finds nothing, in a subquery": (
        "SELECT count(*) FROM scans WHERE customer_id < "
        f"(SELECT count(*) FROM {DAY} a FULL JOIN {DAY} b ON a.weight_kg + b.weight_kg < 0)"
    ),
    "a job with no chunks": f"SELECT count(*) FROM {DAY} a FULL JOIN {DAY} b ON a.weight_kg + b.weight_kg < 0",
    "a pattern for each row": f"SELECT count(*) FROM scans WHERE regexp_like(depot, '({WORD}{{1,30}}){{3}}' || {ID})",
    "edit distances": f"SELECT sum(levenshtein(repeat({ID}, 40), repeat(service, 80))) FROM scans",
}


@pytest.mark.parametrize("case", TOO_LONG)
def test_an_endless_query_yields_and_stops_when_it_is_cancelled(cluster, case):
    outcome = try_query(cluster, TOO_LONG[case])
    assert not outcome.harms, outcome
    assert outcome.ending == "cancelled" or "ran out of memory" in outcome.message, outcome


def test_several_greedy_queries_at_once_harm_only_themselves(cluster):
    lengths = (f"SELECT max(length(CAST(v AS VARCHAR))) FROM ({rows})" for rows in TOO_LARGE.values())
    endless = (TOO_LONG[case] for case in ("join on a hot key", "band join", "a job with no chunks"))
    outcome = try_query(cluster, TOO_LONG["edit distances"], allowed_cpu_s=12, companions=[*endless, *lengths])
    assert not outcome.harms, outcome


@pytest.mark.parametrize("key", ["service", "service, event"])
def test_a_subquery_with_few_keys_in_many_rows_takes_no_time(cluster, key):
    absent = f"SELECT count(*) FROM {DAY} WHERE ({key}) NOT IN (SELECT {key} FROM {DAY})"
    outcome = try_query(cluster, f"SELECT count(*) FROM scans WHERE customer_id < ({absent})", allowed_cpu_s=20)
    assert (outcome.harms, outcome.ending) == ([], "finished"), outcome


def test_a_query_may_use_most_of_what_is_free(cluster):
    """The query holds over 100 MB in one allocation, much more than is reserved for a thread."""
    lists = f"SELECT lag(repeat({ID}, 25)) OVER (ORDER BY shipment_id, scan_time) AS v FROM {DAY}"
    assert final(cluster.api.run(f"SELECT max(length(v)) AS n FROM ({lists})"))["rows"] == [{"n": 250}]


@pytest.mark.parametrize("first_seed", [0, 6])
def test_random_greedy_queries_harm_only_themselves(cluster, first_seed):
    endings = []
    for seed in range(first_seed, first_seed + 24):
        # Six queries always run. More follow only while none has been too much for the cluster.
        if len(endings) >= 6 and {"cancelled", "out of memory"} & set(endings):
            break
        sql, options = Grammar(seed).query()
        outcome = try_query(cluster, sql, allowed_cpu_s=2, **options)
        assert not outcome.harms, f"seed {seed}, {outcome}"
        endings.append("out of memory" if "ran out of memory" in outcome.message else outcome.ending)
    # Refusing everything must not pass.
    assert {"cancelled", "out of memory"} & set(endings), endings
