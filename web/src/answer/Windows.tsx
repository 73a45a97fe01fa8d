// A continuous job's windows over time, with how far behind it is and what came too late.
//
// Invariant: a window that is still open is drawn hollow and marked "so far". A published one never changes.

import * as Plot from "@observablehq/plot";
import { useEffect, useMemo, useState } from "preact/hooks";
import type { Column, Stream, TimeWindow } from "../api/types";
import { usePolled } from "../api/usePolled";
import { AMOUNTS, Chart } from "../Chart";
import { counted, duration, grouped } from "../figures";
import { Empty, Measures, Stat } from "../parts";
import type { Watch } from "../watch";
import { download, freeName, toCsv } from "./csv";
import { withLocalTimes } from "./localTimes";
import { leastDistance, withGaps } from "./gaps";
import { Grid } from "./Grid";
import { aggregatedIn, isNumeric, isTime, label, nameOf, type Sort, sorted } from "./sheet";

const SERIES_MAX = 6;

export function Windows({ watch, stream, columns }: { watch: Watch; stream: string; columns: Column[] }) {
  const [sort, setSort] = useState<Sort>(null);
  const [wanted, setWanted] = useState("");
  const [chosen, setChosen] = useState<TimeWindow>();
  const [published, open] = [watch.windows.value, watch.isRunning ? watch.openWindows.value : []];
  const windows = [...published, ...open];
  const failed = published.filter(({ error }) => error);
  // A program's rows are a key and a value.
  const keyNames = watch.started.value!.keys ?? ["key"];
  const changing = columns.filter(({ name }) => !keyNames.includes(name));
  const keys = columns.filter((column) => keyNames.includes(column.name) && !namesItsWindow(column, windows));
  const measures = changing.filter(isNumeric);
  const measure = (measures.find(({ name }) => name === wanted) ?? measures[0])?.name;
  // The window that was chosen stays, in its newest state, after it has become too old for the chart.
  const newest = windows.find(({ start }) => start === chosen?.start);
  useEffect(() => newest && setChosen(newest), [newest]);
  const agedOut = !newest && chosen?.seq ? [chosen] : [];
  const shown = newest ?? agedOut[0] ?? published.at(-1) ?? open[0];
  const lines = useMemo(
    () =>
      sorted(
        (shown?.rows ?? []).map((row) => ({ row })),
        columns,
        sort,
      ),
    [shown, sort],
  );
  const inexact = new Set(shown?.seq ? [] : changing.map(({ name }) => name));

  function save() {
    const bounds = ["window_start", "window_end"].filter((name) => !columns.some((column) => column.name === name));
    const taken = new Set(columns.map(({ name }) => name));
    const [omitted, skipped] = [freeName("rows_omitted", taken), freeName("skipped_records", taken)];
    const lines = published.flatMap(({ start, end, rows, row_count, error, skipped_records = 0 }) =>
      (error || (skipped_records && rows.length === 0) ? [{ window_error: error ?? null }] : rows).map((row) => ({
        row: {
          window_start: start,
          window_end: end,
          [omitted]: row_count - rows.length,
          [skipped]: skipped_records,
          ...row,
        },
      })),
    );
    const all = [...bounds.map((name) => ({ name, type: "TIMESTAMP" })), ...columns];
    if (failed.length > 0) all.push({ name: "window_error", type: "VARCHAR" });
    if (published.some(({ rows, row_count }) => rows.length < row_count)) all.push({ name: omitted, type: "BIGINT" });
    if (published.some(({ skipped_records }) => skipped_records)) all.push({ name: skipped, type: "BIGINT" });
    const started = watch.started.value!;
    download(
      `${started.job}-windows.csv`,
      toCsv({ columns: all, lines: withLocalTimes(lines, started), inexact: new Set() }),
    );
  }

  return (
    <>
      <Intake watch={watch} name={stream} />
      {watch.started.value!.warnings?.map((warning) => (
        <p class="notice">Warning: {warning}</p>
      ))}
      {failed.length > 0 && (
        <p class="notice">
          {counted(failed.length, "window")} could not be computed, and the chart leaves that out. The latest began at{" "}
          {label(failed.at(-1)!.start)}: {failed.at(-1)!.error}
        </p>
      )}
      {!shown ? (
        <Empty title="No windows yet">The first appears as soon as a record arrives in {stream}.</Empty>
      ) : (
        <>
          {measure && (
            <Series windows={windows} keys={keys} measure={measure} shown={shown}>
              <Measures measures={measures} chosen={measure} onChoose={setWanted} />
            </Series>
          )}
          <div class="toolbar">
            <select
              aria-label="Window"
              value={(newest ?? agedOut[0])?.start ?? ""}
              onChange={({ currentTarget }) => setChosen(windows.find(({ start }) => start === currentTarget.value))}
            >
              <option value="">The latest window</option>
              {[...agedOut, ...windows].reverse().map(({ start, seq, error }) => (
                <option key={start} value={start}>
                  {label(start)}
                  {error ? " (failed)" : seq ? "" : " (open)"}
                </option>
              ))}
            </select>
            {shown.error ? (
              <span class="badge failed">Failed</span>
            ) : (
              <span class={`badge ${shown.seq ? "exact" : "estimate"}`}>{shown.seq ? "Final" : "Still open"}</span>
            )}
            <span class="quiet">
              {label(shown.start)} to {label(shown.end)} UTC
            </span>
          </div>
          {shown.error ? (
            <Empty title="This window could not be computed">{shown.error}</Empty>
          ) : (
            <Grid
              sheet={{ columns, lines, inexact, aggregated: aggregatedIn(columns, keyNames) }}
              sort={sort}
              onSort={setSort}
            />
          )}
          <footer>
            <p class="notes">
              {!shown.error && `${counted(shown.row_count, "row")}. `}
              {shown.skipped_records && `${counted(shown.skipped_records, "bad record")} skipped. `}
              The CSV file has the last {counted(published.length, "final window")}.
            </p>
            <button onClick={save}>Download CSV</button>
          </footer>
        </>
      )}
    </>
  );
}

/** Whether a key is a time that is the same in all rows of a window, as its start is under any alias. */
const namesItsWindow = (key: Column, windows: TimeWindow[]) =>
  isTime(key) && windows.every(({ rows }) => rows.every((row) => row[key.name] === rows[0]![key.name]));

function Intake({ watch, name }: { watch: Watch; name: string }) {
  const { data: stream, error } = usePolled<Stream>(`streams/${encodeURIComponent(name)}`, 1_000);
  // An idle stream's watermark stands still once nothing waits for it, and that is no lag.
  const frontier = watch.frontier.value;
  const backlog = stream?.partitions.reduce((sum, { lag_messages }) => sum + (lag_messages ?? NaN), 0);
  const isIdle =
    stream &&
    backlog === 0 &&
    (frontier?.records ?? 0) >= stream.records.on_time &&
    watch.openWindows.value.length === 0;
  const lag = isIdle
    ? "None"
    : frontier?.watermark && duration(Math.max(0, Date.now() - Date.parse(frontier.watermark)));
  const count = (records?: number) => (records === undefined || Number.isNaN(records) ? "–" : grouped(records));
  return (
    <>
      {(error ? [error] : (stream?.warnings ?? [])).map((warning) => (
        <p class="notice">{warning}</p>
      ))}
      <dl class="stats">
        <Stat name="Lag" note={isIdle ? "no record is waiting" : "behind your clock"}>
          {(watch.isRunning && lag) || "–"}
        </Stat>
        <Stat name="Backlog" note="messages in the log">
          {count(backlog)}
        </Stat>
        <Stat name="On time" note="in the whole stream">
          {count(stream?.records.on_time)}
        </Stat>
        <Stat name="Late" note="kept, but in no window">
          {count(stream?.records.late)}
        </Stat>
        <Stat name="Future" note="dated too far ahead">
          {count(stream?.records.future)}
        </Stat>
        <Stat name="Rejected" note="could not be parsed">
          {count(stream?.records.rejected)}
        </Stat>
      </dl>
    </>
  );
}

type SeriesProps = {
  windows: TimeWindow[];
  keys: Column[];
  measure: string;
  shown: TimeWindow;
  children: preact.ComponentChild;
};

/** A line for each of the groups that are largest over all the windows, so that one window's absence is only a gap. */
function Series({ windows, keys, measure, shown, children }: SeriesProps) {
  const totals = new Map<string, number>();
  for (const row of windows.flatMap(({ rows }) => rows)) {
    const name = nameOf(row, keys);
    totals.set(name, (totals.get(name) ?? 0) + (Math.abs(Number(row[measure])) || 0));
  }
  const largest = [...totals.keys()].sort((a, b) => totals.get(b)! - totals.get(a)!);
  const names = largest.slice(0, SERIES_MAX).sort();
  const colour = (name: string) => `var(--series-${names.indexOf(name) + 1})`;
  const points = windows.flatMap(({ start, seq, rows }) =>
    rows.flatMap((row) => {
      const name = nameOf(row, keys);
      return names.includes(name)
        ? { time: new Date(start), value: Number(row[measure] ?? NaN), series: name, colour: colour(name), seq }
        : [];
    }),
  );
  const [final, at] = [points.filter(({ seq }) => seq), { x: "time", y: "value" }];
  const starts = windows.map(({ start }) => new Date(start));
  const { broken } = withGaps(final, Math.min(leastDistance(starts), Date.parse(shown.end) - Date.parse(shown.start)));
  const options = (width: number): Plot.PlotOptions => ({
    marginBottom: 26,
    marginRight: 28,
    x: {
      type: "utc",
      label: null,
      ticks: width / 150,
      tickSize: 0,
      tickPadding: 8,
      inset: 10,
      tickFormat: clock(windows),
    },
    y: { ...AMOUNTS, zero: true },
    color: { type: "identity" },
    marks: [
      Plot.ruleX([new Date(shown.start)], { stroke: "var(--ghost)", strokeWidth: 12, strokeOpacity: 0.4 }),
      Plot.lineY(broken, { ...at, z: "series", stroke: "colour", strokeWidth: 2 }),
      Plot.dot(final, { ...at, r: 2.5, fill: "colour", title: ({ series, value }) => `${series}: ${value}` }),
      Plot.dot(
        points.filter(({ seq }) => !seq),
        { ...at, r: 3.5, stroke: "colour", fill: "var(--card)" },
      ),
    ],
  });
  return (
    <figure>
      <figcaption>
        {children}
        <span class="legend">
          {names.filter(Boolean).map((name) => (
            <>
              <i class="dot" style={{ background: colour(name) }} /> {name}{" "}
            </>
          ))}
          {totals.size > SERIES_MAX && `(the largest of ${grouped(totals.size)}) `}
          <i class="dot hollow" /> still open
        </span>
      </figcaption>
      <Chart label={`${measure}, by window`} options={options} />
    </figure>
  );
}

function clock(windows: TimeWindow[]) {
  const spansDays = Date.parse(windows.at(-1)!.end) - Date.parse(windows[0]!.start) > 86_400_000;
  return spansDays ? "%b %-d %H:%M" : "%H:%M:%S";
}
