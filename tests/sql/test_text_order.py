"""Text that looks like amounts or times is not ordered by its letters, while codes and words are."""

import pytest

from support.files import assert_right, folder_of, refusal

FEES = {"a.csv": "id,fee\n1,$9.50\n2,$10.25\n"}


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT fee AS f FROM t ORDER BY 1",
        "SELECT id FROM t WHERE fee > '$9.99'",
        "SELECT id FROM t WHERE fee BETWEEN '$1' AND '$5'",
        "SELECT rank() OVER (ORDER BY fee) FROM t",
        "SELECT array_agg(id ORDER BY fee) FROM t",
        "SELECT max_by(id, fee) FROM t",
        "SELECT greatest(fee, '$5') FROM t",
        "SELECT max(coalesce(trim(fee), '$0')) FROM t",
        "SELECT DISTINCT ON (id) id FROM t ORDER BY id, fee",
        "WITH u AS (SELECT '$1' AS f UNION ALL SELECT fee FROM t GROUP BY fee) SELECT min(f) FROM u",
        "SELECT a.id FROM t a JOIN t b ON a.id = b.id + 1 AND a.fee < b.fee",
        "SELECT id FROM t WHERE fee = (SELECT max(fee) FROM t)",
    ],
)
def test_amounts_are_not_ordered_by_their_letters(tmp_path, sql):
    assert 'a.csv has "$9.50"' in refusal(folder_of(tmp_path, FEES), sql)


@pytest.mark.parametrize(
    ("sql", "schema", "right"),
    [
        ("SELECT max(fee::VARCHAR) FROM t", None, "$9.50"),
        ("SELECT max(fee) FROM t", "t=id INT, fee TEXT", "$9.50"),
        ("SELECT max(ltrim(fee, '$')::DOUBLE) FROM t", None, 10.25),
        ("SELECT count(DISTINCT fee) FROM t WHERE fee <> '1'", None, 2),
        ("SELECT arg_max(fee, id) FROM t", None, "$10.25"),
    ],
)
def test_a_cast_or_a_schema_settles_it_and_other_uses_need_neither(tmp_path, sql, schema, right):
    assert_right(folder_of(tmp_path, FEES), sql, [(right,)], schema=schema)


@pytest.mark.parametrize(
    "values",
    [
        ["10001", "9002", "00501"],
        ["D7", "D12"],
        ["71053", "2263", "22633", "85123A"],
        ["10115", "2000", "75001", "SW1A 1AA"],
        ["7", "12", "101", "N29"],
        ["12A", "3B"],
        ["1234 AB", "5611 CD"],
        ["+441132960000", "+15550100"],
        ["INV 1001", "INV 99"],
        ["10.0.0.1", "9.1.1.1"],
        ["1.2.3", "1.10.0", "2.0.1"],
        ["12 May Street", "3 High Street"],
        ["2026-01", "2025-12"],
        ["$9.50", "$8.25"],
    ],
    ids=str,
)
def test_codes_still_sort(tmp_path, values):
    table = folder_of(tmp_path, {"a.csv": "id,v\n" + "".join(f"1,{value}\n" for value in values)})
    assert_right(table, "SELECT max(v) FROM t", [(max(values),)])


def test_a_column_whose_values_inference_missed_is_not_compared_as_text(tmp_path):
    with (tmp_path / "a.csv").open("w") as file:
        file.write("note,fee\n")
        file.writelines(f"{'x' * 4000},{ {1500: '9.5', 1501: '1250.75'}.get(row, '') }\n" for row in range(68_000))
    try:
        assert "--schema" in refusal(tmp_path, "SELECT max(fee) FROM t")
        assert "--schema" in refusal(tmp_path, "SELECT count(*) FROM t WHERE fee = '9.50'")
        assert_right(tmp_path, "SELECT max(fee::DOUBLE) FROM t", [(1250.75,)])
    finally:
        (tmp_path / "a.csv").unlink()
