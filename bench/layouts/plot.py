"""Draws the error of `late_by_depot` against time as SVG: a panel for each layout, and a colour for each series."""

import json
import math
from html import escape
from pathlib import Path

Curve = list[tuple[float, float]]
"""One run's answers: the seconds from the submit, and the error, in tolerances, that 90% of cells are within."""

SECONDS, ERRORS = (0.003, 30), (0.03, 30)
PANEL_WIDTH, PANEL_HEIGHT, GAP, LEFT, TOP, BOTTOM = 200, 200, 20, 50, 75, 45
COLOURS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7")


def add_to_plot(file: Path, label: str, layout: str, curves: list[Curve], duckdb_s: float) -> None:
    """The points are kept beside the plot, so that a later run with another label is drawn beside this one."""
    points = file.with_suffix(".json")
    panels = json.loads(points.read_text()) if points.exists() else {}
    clipped = [[(round(s, 4), round(min(error, ERRORS[1]), 3)) for s, error in curve] for curve in curves]
    panels.setdefault(layout, {})[label] = {"curves": clipped, "duckdb_s": round(duckdb_s, 4)}
    points.write_text(json.dumps(panels))
    file.write_text(_draw(panels))


def _draw(panels: dict[str, dict[str, dict]]) -> str:
    labels = dict.fromkeys(label for series in panels.values() for label in series)
    colours = {label: COLOURS[index % len(COLOURS)] for index, label in enumerate(labels)}
    width, height = LEFT + max(3, len(panels)) * (PANEL_WIDTH + GAP), TOP + PANEL_HEIGHT + BOTTOM
    legend = "".join(f'<tspan fill="{colour}" dx="14">{escape(label)}</tspan>' for label, colour in colours.items())
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}">',
        "<style>text { font: 11px sans-serif }</style>",
        f'<rect width="{width}" height="{height}" fill="white"/>',
        _text(LEFT, 18, "late_by_depot: the error, in tolerances, that 90% of cells are within", "start"),
        f'<text x="{LEFT}" y="36">A line is one run. Dashed: DuckDB\'s exact answer.{legend}</text>',
        _text(LEFT, height - 8, "Seconds from the submit", "start"),
        *(_text(LEFT - 6, TOP + _y(error) + 4, f"{error:g}", "end") for error in (0.1, 1, 10)),
    ]
    for index, (layout, series) in enumerate(panels.items()):
        parts += [f'<g transform="translate({LEFT + index * (PANEL_WIDTH + GAP)} {TOP})">', *_axes(layout)]
        for label, runs in series.items():
            parts += [_line(_steps(curve), colours[label], 'opacity="0.4"') for curve in runs["curves"]]
            parts.append(_line([(runs["duckdb_s"], error) for error in ERRORS], "black", 'stroke-dasharray="4"'))
        parts.append("</g>")
    return "\n".join([*parts, "</svg>\n"])


def _axes(title: str) -> list[str]:
    parts = [
        f'<rect width="{PANEL_WIDTH}" height="{PANEL_HEIGHT}" fill="#f6f6f6"/>',
        _text(PANEL_WIDTH / 2, -8, title),
        _line([(seconds, 1) for seconds in SECONDS], "gray"),
    ]
    for seconds in (0.01, 0.1, 1, 10):
        parts.append(_line([(seconds, error) for error in ERRORS], "#ddd"))
        parts.append(_text(_x(seconds), PANEL_HEIGHT + 14, f"{seconds:g}"))
    return parts


def _steps(curve: Curve) -> Curve:
    """An answer stands until the next replaces it. Before the first, the error is off the scale."""
    corners, standing = [], math.inf
    for seconds, error in curve:
        corners += [(seconds, standing), (seconds, error)]
        standing = error
    return corners


def _line(points: Curve, colour: str, style: str = "") -> str:
    path = " ".join(f"{_x(seconds):.1f},{_y(error):.1f}" for seconds, error in points)
    return f'<polyline points="{path}" fill="none" stroke="{colour}" {style}/>'


def _text(x: float, y: float, text: str, anchor: str = "middle") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}">{escape(text)}</text>'


def _x(seconds: float) -> float:
    return PANEL_WIDTH * _on_log_scale(seconds, *SECONDS)


def _y(error: float) -> float:
    return PANEL_HEIGHT * (1 - _on_log_scale(error, *ERRORS))


def _on_log_scale(value: float, low: float, high: float) -> float:
    return math.log(min(max(value, low), high) / low) / math.log(high / low)
