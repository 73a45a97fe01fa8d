"""Answers as people read them: as text, as HTML, and live in a notebook's cell.

Invariant: nobody could take an estimate for an exact answer, even with no colour or with one cell copied out. It is
headed ESTIMATE, each estimated value carries its margin or a question mark, and none has a digit finer than its margin.
A value that is no estimate is marked "so far". Coverage is shown as 100% only for an exact answer.
"""

from __future__ import annotations

import math
import re
from collections.abc import Iterable
from decimal import Decimal
from html import escape
from itertools import repeat
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from firstlight.answer import Answer, Interval

ROWS_SHOWN = 20

# White text is legible on both colours, and both are legible on a light or a dark page.
AMBER, GREEN = "#b45309", "#15803d"


class Cell:
    """One output of a notebook's cell, which is replaced in place."""

    def __init__(self) -> None:
        from IPython.display import DisplayHandle

        self._handle: Any = DisplayHandle()  # type: ignore[no-untyped-call]
        self._is_shown = False

    def show(self, answer: Answer | None, status: str) -> None:
        text, html = (as_text(answer), as_html(answer)) if answer else ("", "")
        if status:
            text, html = f"{text}\n{status}".lstrip(), f"{html}<div><b>{escape(status)}</b></div>"
        publish = self._handle.update if self._is_shown else self._handle.display
        publish({"text/plain": text, "text/html": html}, raw=True)
        self._is_shown = True


def escaped(text: str) -> str:
    """Escapes control characters but for line breaks and tabs, so that data cannot drive a terminal."""
    return re.sub(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]", lambda found: repr(found[0])[1:-1], text)


def as_text(answer: Answer) -> str:
    lines = [list(map(escaped, line)) for line in ([column.name for column in answer.columns], *_cells(answer))]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    lines.insert(1, ["─" * width for width in widths])
    pads = [str.rjust if _is_number(column.type) else str.ljust for column in answer.columns]
    padded = ([pad(text, width) for pad, text, width in zip(pads, line, widths, strict=True)] for line in lines)
    table = ["   ".join(line).rstrip() for line in padded]
    return "\n".join([" · ".join(_heading(answer)), *table, *map(escaped, _notes(answer))])


def as_html(answer: Answer) -> str:
    colour, (word, progress) = GREEN if answer.exact else AMBER, _heading(answer)

    def row(tag: str, cells: list[str]) -> str:
        def cell(name: str, sql_type: str, text: str) -> str:
            style = f"text-align:{'right' if _is_number(sql_type) else 'left'};white-space:nowrap"
            if tag == "td" and name in answer.estimated:
                style += f";font-style:italic;background:{AMBER}1f"
            return f'<{tag} style="{style}">{escape(text)}</{tag}>'

        return f"<tr>{''.join(cell(*column, text) for column, text in zip(answer.columns, cells, strict=True))}</tr>"

    badge = f'<b style="background:{colour};color:#fff;padding:2px 8px;border-radius:3px">{word}</b>'
    bar = f'<progress value="{answer.coverage}" style="accent-color:{colour};vertical-align:middle"></progress> '
    head = row("th", [column.name for column in answer.columns])
    body = "".join(row("td", cells) for cells in _cells(answer))
    notes = "".join(f'<div style="font-size:90%;opacity:.75">{escape(note)}</div>' for note in _notes(answer))
    frame = f"display:inline-block;padding:10px 12px;border:2px {'solid' if answer.exact else 'dashed'} {colour}"
    # The classes keep a notebook from reading dollar signs as mathematics.
    return (
        f'<div class="tex2jax_ignore mathjax_ignore" style="{frame};border-radius:6px">'
        f"<div>{badge} {'' if answer.exact else bar}{escape(progress)}</div>"
        f'<table style="margin:8px 0;font-variant-numeric:tabular-nums"><thead>{head}</thead><tbody>{body}</tbody>'
        f"</table>{notes}</div>"
    )


def _heading(answer: Answer) -> tuple[str, str]:
    if answer.event["type"] == "window":
        return "EXACT", f"window {answer.seq}, from {answer.event['start']} to {answer.event['end']}"
    if answer.exact:
        return "EXACT", "100% read"
    return "ESTIMATE", f"{'stopped with ' if answer.stopped else ''}{_percent(answer.coverage)} read"


def _notes(answer: Answer) -> list[str]:
    shown, count = len(answer._first_rows(ROWS_SHOWN)), answer.row_count
    rows = f"{count:,} row{'s' * (count != 1)}{'' if answer.exact else ' so far'}"
    notes = [f"{rows} in {answer.output}" if answer.output else rows if shown == count else f"{shown} of {rows}"]
    if not answer.exact and any(answer.intervals):
        notes[0] += " · ± is a 95% interval"
    if answer.basis and answer.coverage > 0:
        notes.append(_basis_note(answer))
    if answer.undecided:
        groups = "1 group that is" if answer.undecided == 1 else f"{answer.undecided} groups that are"
        notes.append(f"{groups} not shown could still be in the exact answer.")
    if not answer.exact:
        names: dict[tuple[str, str], list[str]] = {}
        for name, reason in answer.no_interval.items():
            mark = "Withheld" if name in answer.withheld else "Only so far" if name in answer.so_far else "± ?"
            names.setdefault((mark, reason), []).append(name)
        notes += [f"{mark} in {', '.join(columns)}: {reason}" for (mark, reason), columns in names.items()]
    if answer.skipped_records:
        notes.append(f"Bad records skipped: {answer.skipped_records:,}")
    return notes + [f"Warning: {warning}" for warning in answer.warnings]


def _basis_note(answer: Answer) -> str:
    """What an estimate rests on, and what it could lack, in the command line's words."""
    if answer.basis == "blocks":
        return "Based on whole blocks: anything confined to a few blocks could be missed."
    if not answer.unseen:
        return "Based on random rows."
    share = _percent_rounded_up(answer.unseen)
    return f"Based on random rows: a group with up to {share} of the matching rows could be missing."


def _cells(answer: Answer) -> list[list[str]]:
    def cell(value: Any, name: str, sql_type: str, interval: Interval | None) -> str:
        if value is None:
            return "?" if name in answer.withheld else "NULL"
        if name not in answer.estimated:
            return str(value)
        is_finite = _is_number(sql_type) and math.isfinite(float(value))
        shown = with_margin(value, interval) if is_finite else f"{value} ± ?"
        return f"{shown.removesuffix(' ± ?')} so far" if name in answer.so_far else shown

    all_intervals: Iterable[dict[str, Interval]] = repeat({}) if answer.exact else answer.intervals
    return [
        [cell(row[name], name, sql_type, intervals.get(name)) for name, sql_type in answer.columns]
        for row, intervals in zip(answer._first_rows(ROWS_SHOWN), all_intervals, strict=False)
    ]


def with_margin(value: int | float | str, interval: Interval | None) -> str:
    """Formats `value ± margin`, both rounded to the margin's second digit, as the command line does.

    The margin is the distance to the interval's farther end.
    """
    number = Decimal(str(value))
    margin = max(float(number) - interval.low, interval.high - float(number)) if interval else math.inf
    if not 0 < margin < math.inf:
        decimals = max(3 - number.adjusted(), 0)
        shown = f"{number:,.{decimals}f}" if isinstance(value, float) and margin else f"{number:,f}"
        return f"{shown} ± {'?' if margin else 0}"
    place = math.floor(math.log10(margin)) - 1
    unit = Decimal(1).scaleb(max(place, 0) if isinstance(value, int) else place)
    # The allowance keeps a margin of 0.0024, which no float holds exactly, from being rounded up to 0.0025.
    margin_units = max(math.ceil(margin / float(unit) - 1e-6), 1)
    return f"{round(number / unit) * unit:,f} ± {margin_units * unit:,f}"


def _is_number(sql_type: str) -> bool:
    kinds = ("TINYINT", "SMALLINT", "INTEGER", "BIGINT", "REAL", "DOUBLE", "DECIMAL")
    return sql_type.startswith(kinds) and not sql_type.endswith("[]")


def _percent(share: float) -> str:
    """Formats a fraction as a percentage, rounded down so that an estimate never shows 100%."""
    decimals = 0 if share >= 0.1 else 1 if share >= 0.01 else 2
    return f"{min(math.floor(share * 100 * 10**decimals + 1e-11) / 10**decimals, 99):.{decimals}f}%"


def _percent_rounded_up(share: float) -> str:
    """Formats an upper bound as a percentage, rounded up: to one significant digit, or whole from 10% on."""
    decimals = max(-math.floor(math.log10(100 * share)), 0)
    # The allowance keeps 0.07, which no float holds exactly, from being rounded up to 8%.
    return f"{math.ceil(100 * share * 10**decimals - 1e-9) / 10**decimals:.{decimals}f}%"
