// Where a line over time must break, since a line between two points claims the values between them.

type Point = { time: Date; series: string; value: number };

/** Months and local days differ in length, but by less than this. */
const STEPS_IN_A_GAP = 1.5;

/**
 * `points`, which are in order of time, with a point of no value wherever a series skips a step. A step is the least
 * distance between two of `times`. `unlinked` are the points that no line reaches.
 */
export function withGaps<P extends Point>(points: P[], times: Date[]) {
  const moments = [...new Set(times.map(Number))].filter(Number.isFinite).sort((a, b) => a - b);
  const step = moments.slice(1).reduce((least, moment, place) => Math.min(least, moment - moments[place]!), Infinity);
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
