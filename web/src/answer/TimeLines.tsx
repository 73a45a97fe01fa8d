// An answer that has a time among its keys: a line for each value of the other keys, in a band of its 95% intervals.

import * as Plot from "@observablehq/plot";
import { useMemo } from "preact/hooks";
import type { Column } from "../api/types";
import { AMOUNTS, Chart } from "../Chart";
import { byName, grouped, roughly } from "../figures";
import { point, type Props } from "./charts";
import { isTime, type Line, nameOf } from "./sheet";

const SERIES_MAX = 8;
/** More points than this would take the browser seconds to draw. */
const ROWS_MAX = 20_000;

/** The key that can be the horizontal axis, if there is one. */
export const timeAxisOf = (keys: Column[], lines: Line[]) =>
  lines.length > ROWS_MAX
    ? undefined
    : keys.find((key) => isTime(key) && lines.some(({ row }) => row[key.name] !== lines[0]!.row[key.name]));

type Own = { axis: Column; isPicked: boolean; onChoose(place: number): void };

export function TimeLines({ lines, chosen, keys, measure, isExact, axis, isPicked, onChoose }: Props & Own) {
  const points = useMemo(() => {
    const others = keys.filter((key) => key !== axis);
    return lines.map((line, place) => ({
      place,
      time: new Date(String(line.row[axis.name])),
      series: nameOf(line.row, others),
      ...point(line, measure),
    }));
  }, [lines, measure, axis]);
  const current = points[chosen]!;

  const totals = new Map<string, number>();
  for (const { series, value } of points) totals.set(series, (totals.get(series) ?? 0) + (Math.abs(value) || 0));
  const largest = [...totals.keys()].sort((a, b) => totals.get(b)! - totals.get(a)!);
  const names = [...new Set([current.series, ...largest])].slice(0, SERIES_MAX).sort(byName);
  const alone = isExact ? "var(--exact)" : "var(--estimate-fill)";
  const colourOf = (name: string) => (names.length > 1 ? `var(--series-${names.indexOf(name) + 1})` : alone);

  const drawn = points
    .filter(({ series, time }) => names.includes(series) && !Number.isNaN(time.getTime()))
    .sort((a, b) => a.time.getTime() - b.time.getTime());
  type Point = (typeof points)[0];
  const colour = ({ series }: Point) => colourOf(series);
  const emphasis = ({ series }: Point) => (isPicked && series !== current.series ? 0.3 : 1);
  const about = ({ place, value, low, high }: Point) =>
    `${nameOf(lines[place]!.row, keys)}\n${isExact ? "" : "about "}${roughly(value)}` +
    (Number.isNaN(low) ? "" : ` (${roughly(low)} to ${roughly(high)})`);
  const at = { x: "time", y: "value" };

  const options = (width: number): Plot.PlotOptions => ({
    marginBottom: 34,
    marginRight: 12,
    x: { type: "utc", label: null, ticks: width / 90, tickSize: 0, tickPadding: 8, inset: 6 },
    y: { ...AMOUNTS, zero: true },
    color: { type: "identity" },
    opacity: { type: "identity" },
    marks: [
      Plot.areaY(isExact ? [] : drawn, {
        x: "time",
        y1: "low",
        y2: "high",
        z: "series",
        fill: colour,
        fillOpacity: (it) => (isPicked ? 0.3 * emphasis(it) ** 2 : 0.3 / Math.sqrt(names.length)),
        className: "bands",
      }),
      Plot.lineY(drawn, { ...at, z: "series", stroke: colour, strokeOpacity: emphasis, className: "series" }),
      // A series with a single point has no line.
      Plot.dot(drawn.length <= width / 8 ? drawn : [], { ...at, r: 2, fill: colour, fillOpacity: emphasis }),
      Plot.dot([current], { ...at, r: 4, stroke: colour, strokeWidth: 2, fill: "var(--card)" }),
      Plot.tip(drawn, Plot.pointer({ ...at, title: about, fill: "var(--card)", stroke: "var(--line)" })),
    ],
  });

  /** Chooses the series' row at the same time, or else its first. */
  function follow(name: string) {
    const own = points.filter(({ series }) => series === name);
    onChoose((own.find(({ time }) => time.getTime() === current.time.getTime()) ?? own[0]!).place);
  }

  return (
    <div class="time-lines">
      <Chart label={`${measure}, by ${axis.name}`} options={options} />
      {names.length > 1 && (
        <div class="legend" role="group" aria-label="Series">
          {names.map((name) => (
            <button
              class="plain"
              title={name}
              aria-pressed={isPicked && name === current.series}
              onClick={() => follow(name)}
            >
              <i class="dot" style={{ background: colourOf(name) }} /> {name}
            </button>
          ))}
          {totals.size > names.length && `${names.length} of ${grouped(totals.size)}`}
        </div>
      )}
    </div>
  );
}
