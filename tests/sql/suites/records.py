"""Reads the statements of a sqllogictest file, with DuckDB's extensions to the format."""

import re
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

# A counted loop repeats the same statements, so its first rounds show all that it can.
ROUNDS_MAX = 2
SIGNED = ["tinyint", "smallint", "integer", "bigint", "hugeint"]
UNSIGNED = ["utinyint", "usmallint", "uinteger", "ubigint", "uhugeint"]
NUMERIC = [*SIGNED, *UNSIGNED, "float", "double"]
TYPE_GROUPS = {
    "<signed>": SIGNED,
    "<unsigned>": UNSIGNED,
    "<integral>": SIGNED + UNSIGNED,
    "<numeric>": NUMERIC,
    "<alltypes>": [*NUMERIC, "bool", "interval", "varchar"],
}
SELECT = re.compile(r"[\s(]*(SELECT|WITH|FROM|VALUES)\b", re.IGNORECASE)
WRITE = re.compile(r"\b(INSERT\s+INTO|DELETE\s+FROM|UPDATE\s+\w+\s+SET|MERGE\s+INTO)\b", re.IGNORECASE)


@dataclass(frozen=True)
class Statement:
    line: int
    sql: str

    @property
    def is_select(self) -> bool:
        return bool(SELECT.match(self.sql)) and not WRITE.search(self.sql)


def statements(file: Path) -> Iterator[Statement]:
    """Each statement in order, with loops unrolled. Those meant only for a named engine are left out."""
    return _block(enumerate(file.read_text(errors="replace").splitlines(), 1))


def _block(lines: Iterator[tuple[int, str]]) -> Iterator[Statement]:
    """Reads to the end of the file, or of the loop that `lines` is in."""
    for_another_engine = skipping = False
    for number, line in lines:
        match line.split():
            case ["statement" | "query", *_]:
                sql = _sql(lines)
                if not (for_another_engine or skipping):
                    yield Statement(number, sql)
                for_another_engine = False
            case ["onlyif", *_]:
                for_another_engine = True
            case ["halt"]:
                if not for_another_engine:
                    return
                for_another_engine = False
            case ["mode", "skip" | "unskip" as mode, *_]:
                skipping = mode == "skip"
            case ["loop" | "concurrentloop", name, start, end]:
                rounds = range(int(start), int(end)) if (start + end).isdigit() else [0]
                yield from _unroll(list(_block(lines)), name, [str(it) for it in rounds[:ROUNDS_MAX]])
            case ["foreach" | "concurrentforeach", name, *words]:
                values = [value for word in words for value in TYPE_GROUPS.get(word, [word])]
                yield from _unroll(list(_block(lines)), name, values)
            case ["endloop"]:
                return


def _sql(lines: Iterator[tuple[int, str]]) -> str:
    """Reads the rest of a record, and drops the result that it expects, and a comment after its semicolon."""
    record = []
    for _, line in lines:
        if not line.strip():
            break
        record.append(line)
    sql = "\n".join(record).partition("\n----")[0].strip()
    return re.sub(r";\s*--.*$", "", sql)


def _unroll(body: list[Statement], name: str, values: list[str]) -> Iterator[Statement]:
    for value in values:
        for statement in body:
            yield replace(statement, sql=statement.sql.replace(f"${{{name}}}", value).replace(f"{{{name}}}", value))
