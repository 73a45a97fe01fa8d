// An answer's two charts: bars of every row's latest value, and the convergence of one row over time.

import * as Plot from "@observablehq/plot";
import type { Answer, Column, Row } from "../api/types";
import { AMOUNTS, Chart } from "../Chart";
import { grouped, percent } from "../figures";
import { type Line, nameOf, text } from "./sheet";

const BAR_PX = 36;
/** Bars are made this narrow if that shows every row. */
const NARROW_BAR_PX = 16;
const LABEL_CHARACTERS_MAX = 16;

/** A cell as a point to plot. A missing value or bound is NaN, which Plot skips. */
export function point(line: Partial<Line> | undefined, measure: string) {
  const [low, high] = line?.intervals?.[measure] ?? [];
  return { value: Number(line?.row?.[measure] ?? NaN), low: Number(low), high: Number(high) };
}

/** The line of `answer` for the same group as `row`. There may be no telling if the query omits its keys. */
export function lineLike(row: Row, keys: Column[], answer: Answer): Partial<Line> {
  const isSame = (other: Row) =>
    keys.every(
      ({ name }) =>
        other[name] === row[name] || (typeof row[name] === "object" && text(other[name]) === text(row[name])),
    );
  const first = answer.rows.findIndex(isSame);
  const place = first === answer.rows.findLastIndex(isSame) ? first : answer.rows.indexOf(row);
  return { row: answer.rows[place], intervals: answer.intervals?.[place] };
}

export interface Props {
  lines: Line[];
  chosen: number;
  keys: Column[];
  measure: string;
  history: Answer[];
  isExact: boolean;
}

/** Bars for as many rows as fit around the chosen one. Each has its first interval behind it, for comparison. */
export function Bars({ lines, chosen, keys, measure, history, isExact }: Props) {
  function options(width: number): Plot.PlotOptions {
    const fitting =
      lines.length * NARROW_BAR_PX <= width - 60 ? lines.length : Math.max(4, Math.floor((width - 60) / BAR_PX));
    const from = Math.max(0, Math.min(chosen - (chosen % fitting), lines.length - fitting));
    const bars = lines.slice(from, from + fitting).map((line, offset) => {
      let first = point(undefined, measure);
      for (const answer of isExact ? [] : history.slice(0, 8)) {
        if (Number.isNaN(first.low)) first = point(lineLike(line.row, keys, answer), measure);
      }
      const name = nameOf(line.row, keys) || measure;
      return { place: from + offset, name, ...point(line, measure), firstLow: first.low, firstHigh: first.high };
    });
    const longest = Math.min(Math.max(...bars.map(({ name }) => name.length)), LABEL_CHARACTERS_MAX);
    const stepPx = (width - 60) / bars.length;
    const isSlanted = longest * 7.5 > stepPx;
    const inset = (widthPx: number) => ({ insetLeft: (stepPx - widthPx) / 2, insetRight: (stepPx - widthPx) / 2 });
    const [barPx, bounded] = [Math.min(stepPx * 0.72, 72), bars.filter(({ low }) => !Number.isNaN(low))];
    const ink = { x: "place", stroke: "var(--ink)", strokeWidth: 1.5 };
    return {
      marginRight: 8,
      marginBottom: 40 + (isSlanted ? longest * 4.5 : 0),
      x: {
        type: "band",
        padding: 0,
        round: false,
        label:
          bars.length < lines.length
            ? `rows ${grouped(from + 1)} to ${grouped(from + bars.length)} of ${grouped(lines.length)}`
            : null,
        tickSize: 0,
        tickPadding: 8,
        tickRotate: isSlanted ? -45 : 0,
        tickFormat: (place: number) => shortened(bars[place - from]!.name),
      },
      y: AMOUNTS,
      marks: [
        Plot.barY(bars, {
          x: "place",
          y1: 0,
          y2: "value",
          ...inset(barPx),
          ry2: 2,
          fill: isExact ? "var(--exact-fill)" : "url(#hatching)",
          stroke: ({ place }) =>
            place === chosen && bars.length > 1 ? "var(--ink)" : isExact ? "none" : "var(--estimate-fill)",
          title: ({ name, value }) => `${name}: ${isExact ? "" : "about "}${value}`,
        }),
        Plot.ruleX(bars, {
          x: "place",
          y1: "firstLow",
          y2: "firstHigh",
          stroke: "var(--ghost)",
          strokeWidth: 7,
          strokeLinecap: "round",
        }),
        Plot.ruleX(bounded, { ...ink, y1: "low", y2: "high", className: "error-bars" }),
        ["low", "high"].map((y) => Plot.tickY(bounded, { ...ink, y, ...inset(Math.min(barPx * 0.55, 18)) })),
        Plot.ruleY([0], { stroke: "var(--faint)" }),
      ],
    };
  }
  return <Chart label={`${measure}, by row`} options={options} />;
}

const shortened = (name: string) =>
  name.length > LABEL_CHARACTERS_MAX ? `${name.slice(0, LABEL_CHARACTERS_MAX - 1)}…` : name;

/** One cell and its interval against coverage, on a log scale, since error falls as the square root of the sample. */
export function Convergence({ lines, chosen, keys, measure, history, isExact }: Props) {
  const points = history
    .filter(({ coverage }) => coverage > 0)
    .map((answer) => {
      const cell = point(lineLike(lines[chosen]!.row, keys, answer), measure);
      return {
        coverage: answer.coverage,
        ...cell,
        ...(answer.type === "final" && { low: cell.value, high: cell.value }),
      };
    })
    .filter(({ value }) => Number.isFinite(value));
  if (points.length < (isExact ? 2 : 1))
    return <div class="chart blank">This page saw no estimate of it before the exact answer.</div>;
  const least = Math.min(points[0]!.coverage, 0.1);
  const steps = [1e-5, 1e-4, 1e-3, 0.01, 0.1, 1].flatMap((step) => (least < 0.003 ? [step] : [step, 3 * step]));
  const [cell, now] = [{ x: "coverage", y: "value" }, isExact ? "var(--exact)" : "var(--estimate)"];
  const options = (): Plot.PlotOptions => ({
    marginBottom: 40,
    x: {
      type: "log",
      domain: [least, 1],
      ticks: steps.filter((step) => step >= least && step <= 1),
      tickFormat: (share: number) => `${Number((share * 100).toPrecision(1))}%`,
      tickSize: 0,
      tickPadding: 8,
      label: "share read",
      labelAnchor: "center",
      labelArrow: "none",
      grid: true,
    },
    y: { ...AMOUNTS, zero: points.every(({ value }) => value === points[0]!.value) },
    marks: [
      Plot.areaY(points, { x: "coverage", y1: "low", y2: "high", fill: "var(--estimate-fill)", fillOpacity: 0.3 }),
      Plot.ruleY(isExact ? points.slice(-1) : [], { y: "value", stroke: now, strokeDasharray: "3 3" }),
      Plot.lineY(points, { ...cell, stroke: "var(--estimate)", strokeWidth: 1.75 }),
      Plot.ruleX(isExact ? [] : points.slice(-1), {
        x: "coverage",
        y1: "low",
        y2: "high",
        stroke: "var(--ink)",
        strokeWidth: 1.5,
      }),
      Plot.dot(points.slice(-1), { ...cell, r: 4, stroke: now, strokeWidth: 2, fill: isExact ? now : "var(--card)" }),
    ],
  });
  return (
    <Chart label={`${measure} as it converged, up to ${percent(points.at(-1)!.coverage)} read`} options={options} />
  );
}
