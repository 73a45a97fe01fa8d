"""Each function in `exposed/functions.txt` gives its reference's values, on edge values and with daylight saving.

A unit test of the planner fails if a query can call a function that this list lacks. Likewise for `rules.txt`.
"""

import re
from contextlib import suppress
from itertools import product
from pathlib import Path
from random import Random

import duckdb
import pytest

from support.judge import Judge, is_refusal, rows_of

ZONE = "America/New_York"
ROWS_MAX, CONSTANT_ROWS_MAX = 150, 25

# Each kind of argument: its type, and its values other than NULL.
KINDS = {
    "int": ("BIGINT", "0; 1; -1; 2; 12; -18; 9007199254740993; -9223372036854775807"),
    "small": ("INTEGER", "0; 1; 2; 3; -1; -2; 9"),
    "count": ("INTEGER", "1; 2; 5"),
    "float": ("DOUBLE", "0; '-0.0'; 0.5; -0.5; 1; 2.5; -3.5; 1e300; 5e-324; 'NaN'; 'inf'; '-inf'"),
    "real": ("FLOAT", "0; 0.25; 2.5; -3.5; 'NaN'; 'inf'"),
    "decimal": ("DECIMAL(9,3)", "0; 0.5; -0.5; 2.5; 1.005; -999999.999"),
    "bool": ("BOOLEAN", "true; false"),
    "text": ("VARCHAR", "''; 'a'; 'ab'; 'a,b,,ab'; ' Ab c '; 'é日本é'; ','; '%'"),
    "word": ("VARCHAR", "'a'; 'ab'; ','; 'é'"),
    "pattern": ("VARCHAR", "'a'; '^a'; 'b$'; '[a-c]+'; '.'; 'é|,'"),
    "json": ("VARCHAR", """'{"a": [1, {"b": "é"}], "c": null}'; '[1.5, "x"]'; '"a"'; 'null'; '{}'"""),
    "path": ("VARCHAR", "'$'; '$.a'; '$.c'; '$.a[1].b'; '$[1]'; '/a/0'; '$.z'"),
    "date": ("DATE", "'2024-02-29'; '1969-12-31'; '2027-01-01'; '2026-03-08'; '9999-12-30'; '1500-06-15'"),
    "time": (
        "TIMESTAMP",
        """'2026-03-08 02:30:00'; '2026-11-01 01:30:00'; '1969-12-31 23:59:59.999999'; '2024-02-29 00:00:00';
        '9999-12-30 12:34:56.5'; '1500-06-15 01:02:03'""",
    ),
    "instant": (
        "TIMESTAMPTZ",
        """'2026-03-08 06:59:59.5+00'; '2026-03-08 07:00:00+00'; '2026-11-01 07:30:00+00'; '2027-01-01 02:00:00+00';
        '1969-12-31 23:59:59.25+00'""",
    ),
    "seconds": ("BIGINT", "0; -1; 1772953200; 1793511000; 32503680000"),
    "list": ("BIGINT[]", "[]; [1]; [2, 1, 2]; [NULL]; [3, NULL, 1, NULL, 2]"),
    "whole list": ("BIGINT[]", "[]; [1]; [2, 1, 2]; [3, 9, 1, 2]"),
    "texts": ("VARCHAR[]", "[]; ['a']; ['ab', NULL, '', 'a', 'ab']"),
    "floats": ("DOUBLE[]", "[]; [0.5]; ['NaN'::DOUBLE, 1, NULL, 2.5]; ['-0.0'::DOUBLE, 'inf'::DOUBLE]"),
    "vector": ("DOUBLE[]", "[1, 0]; [3, -4]; [0.5, 1e10]"),
}
HOLE = re.compile(rf"<({'|'.join(KINDS)})\d?>")


def comparisons(list_name: str) -> list:
    """Each line's call and reference, once for each alternative in its `{{a;b}}`."""
    text = (Path(__file__).parent / "exposed" / list_name).read_text().replace("\n    ", " ")
    found = []
    for line in text.splitlines():
        if not line or line.startswith("#"):
            continue
        names, _, calls = line.partition(": ")
        choices = re.search(r"\{\{(.*?)\}\}", calls)
        for name, choice in product(names.split(), choices[1].split(";") if choices else [""]):
            call, _, reference = re.sub(r"\{\{.*?\}\}", choice, calls).replace("@", name).partition(" == ")
            found.append(pytest.param(call, reference or call, id=call))
    return found


def filled(template: str, arguments: dict[str, str]) -> str:
    return HOLE.sub(lambda hole: arguments[hole[0]], template)


def argument_rows(call: str) -> list[dict[str, str]]:
    holes = {hole[0]: KINDS[hole[1]] for hole in HOLE.finditer(call)}
    columns = [
        [f"CAST({it.strip()} AS {kind})" for it in [*texts.split(";"), "NULL"]] for kind, texts in holes.values()
    ]
    rows = [dict(zip(holes, row, strict=True)) for row in product(*columns)]
    return Random(call).sample(rows, min(len(rows), ROWS_MAX))


def over_columns(judge: Judge, call: str, rows: list[dict[str, str]]) -> list[tuple | str]:
    """Each row's value in a tuple, or else its error."""
    names = {hole: f"c{place}" for place, hole in enumerate(rows[0])}
    values = ", ".join(f"({', '.join([str(place), *row.values()])})" for place, row in enumerate(rows))
    sql = (
        f"SELECT {filled(call, names)} FROM (VALUES {values}) v({', '.join(['place', *names.values()])}) ORDER BY place"
    )
    answer, half = judge.ask(sql, time_zone=ZONE), len(rows) // 2
    if not isinstance(answer, str):
        return answer
    return over_columns(judge, call, rows[:half]) + over_columns(judge, call, rows[half:]) if half else [answer]


@pytest.mark.parametrize(("call", "reference"), comparisons("functions.txt"))
def test_a_function_gives_its_references_values_or_an_error(judge, call, reference):
    if reference == "refused":
        assert is_refusal(judge.ask(f"SELECT {call} FROM t"))
        return
    judge.duck.execute(f"SET TimeZone = '{ZONE}'")
    rows, wanted = [], []
    for row in argument_rows(call):
        with suppress(duckdb.Error):
            wanted += rows_of(judge.duck.sql(f"SELECT {filled(reference, row)}").to_arrow_table())
            rows.append(row)
    assert rows, "the reference has no values"
    outcomes = list(zip((filled(call, row) for row in rows), over_columns(judge, call, rows), wanted, strict=True))
    answered = [outcome for outcome in outcomes if not is_refusal(outcome[1])]
    assert [f"{sql} is {got}, not {due}" for sql, got, due in answered if got != due] == []
    assert len(answered) > len(outcomes) / 2, next(it for it in outcomes if is_refusal(it[1]))

    # Constants take other paths, through the optimiser and within functions.
    some = answered[:CONSTANT_ROWS_MAX]
    folded = judge.ask("SELECT " + ", ".join(f"{it[0]} AS c{n}" for n, it in enumerate(some)), time_zone=ZONE)
    assert not isinstance(folded, str), folded
    pairs = zip(some, folded[0], strict=True)
    assert [f"the constant {sql} is {got}, not {due}" for (sql, _, due), got in pairs if (got,) != due] == []


@pytest.mark.parametrize(("sql", "_reference"), comparisons("rules.txt"))
def test_a_rule_of_the_optimiser_changes_no_answer(judge, sql, _reference):
    judge.check(sql)
