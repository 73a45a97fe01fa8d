// An answer that has a time among its keys: a line for each value of the other keys, in a band of its 95% intervals.

import * as Plot from "@observablehq/plot";
import { useMemo } from "preact/hooks";
import type { Column } from "../api/types";
import { AMOUNTS, Chart } from "../Chart";
import { byName, grouped, roughly } from "../figures";
import { point, type Props } from "./charts";
import { stepOf, withGaps } from "./gaps";
import { isTime, type Line, nameOf } from "./sheet";

const SERIES_MAX = 8;
const DAY_MS = 86_400_000;
/** More points than this would take the browser seconds to draw. */
const ROWS_MAX = 20_000;

const distinct = (keys: Column[], lines: Line[]) => new Set(lines.map(({ row }) => nameOf(row, keys))).size;

/** The key that can be the horizontal axis: the finest time, unless two rows would get one place in one series. */
export function timeAxisOf(keys: Column[], lines: Line[]) {
  if (lines.length > ROWS_MAX || !keys.some(isTime) || distinct(keys, lines) < lines.length) return undefined;
  const [finest] = keys.filter(isTime).sort((a, b) => distinct([b], lines) - distinct([a], lines));
  return distinct([finest!], lines) > 1 ? finest : undefined;
}

type Own = { axis: Column; isPicked: boolean; onChoose(place: number): void };

export function TimeLines({ lines, chosen, keys, measure, isExact, axis, isPicked, onChoose }: Props & Own) {
  const points = useMemo(() => {
    // A time that follows from the axis, as a date does from an hour, makes no series.
    const others = keys.filter((key) => !isTime(key) || distinct([key, axis], lines) > distinct([axis], lines));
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
  const times = points.map(({ time }) => time);
  const { broken, unlinked } = withGaps(drawn, stepOf(times));
  const days = (Number(drawn.at(-1)?.time) - Number(drawn[0]?.time)) / DAY_MS;
  const areDates = drawn.every(({ time }) => time.getTime() % DAY_MS === 0);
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
    x: {
      type: "utc",
      label: null,
      ticks: areDates && days <= width / 90 ? "day" : width / 90,
      tickSize: 0,
      tickPadding: 8,
      inset: 6,
    },
    y: { ...AMOUNTS, zero: true },
    color: { type: "identity" },
    opacity: { type: "identity" },
    marks: [
      Plot.areaY(isExact ? [] : broken, {
        x: "time",
        y1: "low",
        y2: "high",
        z: "series",
        fill: colour,
        fillOpacity: (it) => (isPicked ? 0.3 * emphasis(it) ** 2 : 0.3 / Math.sqrt(names.length)),
        className: "bands",
      }),
      Plot.lineY(broken, { ...at, z: "series", stroke: colour, strokeOpacity: emphasis, className: "series" }),
      // A series with a single point has no line.
      Plot.dot(drawn.length <= width / 8 ? drawn : unlinked, { ...at, r: 2, fill: colour, fillOpacity: emphasis }),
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
