// Where a line over time must break, since a line between two points claims the values between them.

type Point = { time: Date; series: string; value: number };

/** Months and local days differ in length, but by less than this. */
const STEPS_IN_A_GAP = 1.5;

const HOUR_MS = 3_600_000;
/** The shortest that a year, a quarter, a month, a week and a day can be. */
const CALENDAR_STEPS_MS = [365, 89, 28, 7, 1].map((days) => (24 * days - 1) * HOUR_MS);

export function leastDistance(times: Date[]) {
  const moments = [...new Set(times.map(Number))].filter(Number.isFinite).sort((a, b) => a - b);
  return moments.slice(1).reduce((least, moment, place) => Math.min(least, moment - moments[place]!), Infinity);
}

/** The least distance between two times, rounded down to a unit of the calendar: days 1, 15 and 29 are not adjacent. */
export function stepOf(times: Date[]) {
  const least = leastDistance(times);
  return CALENDAR_STEPS_MS.find((step) => step <= least) ?? least;
}

/**
 * `points`, which are in order of time, with a point of no value wherever a series skips a step. `unlinked` are the
 * points that no line reaches.
 */
export function withGaps<P extends Point>(points: P[], step: number) {
  const runs: P[][] = [];
  const latest = new Map<string, P[]>();
  for (const point of points) {
    let run = latest.get(point.series);
    if (!run || Number(point.time) - Number(run.at(-1)!.time) > STEPS_IN_A_GAP * step) runs.push((run = []));
    run.push(point);
    latest.set(point.series, run);
  }
  return {
    broken: runs.flatMap((run) => [...run, { ...run.at(-1)!, value: NaN, low: NaN, high: NaN }]),
    unlinked: runs.filter((run) => run.length === 1).flat(),
  };
}
