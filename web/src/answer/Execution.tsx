// A job's execution: the progress of its maps and reducers, its spills, and its recoveries.

import * as Plot from "@observablehq/plot";
import { useMemo, useRef } from "preact/hooks";
import type { Progress } from "../api/types";
import { usePolled } from "../api/usePolled";
import { AMOUNTS, Chart } from "../Chart";
import { byName, bytes, counted, grouped, percent } from "../figures";
import { Empty, Meter, Stat } from "../parts";
import type { Watch } from "../watch";
import { NodeTimeline } from "./NodeTimeline";

/** Beyond this many, one bar stands for several maps. */
const MAP_BARS_MAX = 128;
const NAMED_REDUCERS_MAX = 24;
const SAMPLES_MAX = 600;

const sum = <T,>(items: T[], of: (item: T) => number) => items.reduce((total, item) => total + of(item), 0);
const shareOf = (maps: Progress["maps"]) => sum(maps, (map) => map.committed) / (sum(maps, (map) => map.chunks) || 1);

export function Execution({ watch, job }: { watch: Watch; job: string }) {
  const { data: progress, error } = usePolled<Progress>(`jobs/${job}`, 500, ({ state }) => state !== "running");
  const mostSpilled = useRef(0);
  if (!progress) return <Empty title={error ? "No progress to show" : "Loading…"}>{error}</Empty>;
  const { maps, reducers, nodes, stats } = progress;
  // Every reducer is at the cut of the newest answer, or that answer could not have been made. It may be newer than
  // this reply, though.
  const reduced = Math.min(watch.answer.value?.coverage ?? 0, progress.coverage);
  const isBatch = progress.windows === null;
  const each = Math.ceil(maps.length / MAP_BARS_MAX) || 1;
  const bars = Array.from({ length: Math.ceil(maps.length / each) }, (_, bar) =>
    maps.slice(bar * each, (bar + 1) * each),
  );
  const spilled = sum(nodes, ({ held }) => held?.spilled_bytes ?? 0);
  mostSpilled.current = Math.max(mostSpilled.current, spilled);
  const moved = sum(reducers, ({ moves }) => moves);
  return (
    <>
      <dl class="stats">
        <Stat name="Coordinator" note={counted(progress.takeovers, "takeover")} isNotable={progress.takeovers > 0}>
          {progress.coordinator ?? "–"}
        </Stat>
        <Stat name="Cuts" note="committed so far">
          {grouped(progress.seq)}
        </Stat>
        <Stat name="Shuffled" note="from maps to reducers">
          {bytes(stats.shuffle_bytes)}
        </Stat>
        <Stat name="Spilled" note={mostSpilled.current ? `at most ${bytes(mostSpilled.current)} seen` : "on disk now"}>
          {bytes(spilled)}
        </Stat>
        <Stat
          name="Chunks rerun"
          note={stats.chunks_rerun ? "after a loss" : "nothing was lost"}
          isNotable={stats.chunks_rerun > 0}
        >
          {grouped(stats.chunks_rerun)}
        </Stat>
        <Stat name="Reducers rebuilt" note={counted(moved, "move")} isNotable={stats.partitions_rebuilt > 0}>
          {grouped(stats.partitions_rebuilt)}
        </Stat>
      </dl>
      {isBatch && (
        <div class="figures">
          <figure>
            <figcaption>
              <h3>{counted(maps.length, "map")}</h3>
              <span class="legend">
                {grouped(sum(maps, (map) => map.committed))} of{" "}
                {counted(
                  sum(maps, (map) => map.chunks),
                  "chunk",
                )}{" "}
                committed
              </span>
            </figcaption>
            <div class="tubes maps">
              {bars.map((some) => (
                <Meter
                  share={shareOf(some)}
                  label={`${percent(shareOf(some))}${some[0]!.node ? `, on ${some[0]!.node}` : ""}`}
                />
              ))}
            </div>
            <figcaption>
              <h3>{counted(reducers.length, "reducer")}</h3>
              <span class="legend">{percent(reduced)} folded into an answer</span>
            </figcaption>
            <div class="placement reducers">
              {reducers.map(({ node, moves }) => (
                <div>
                  <Meter share={reduced} label={`Reducer on ${node}`} />
                  {reducers.length <= NAMED_REDUCERS_MAX && `${moves ? "moved to" : "on"} ${node}`}
                </div>
              ))}
            </div>
          </figure>
          <Advance progress={progress} reduced={reduced} />
        </div>
      )}
      {isBatch && !!progress.profile?.nodes.length && <NodeTimeline profile={progress.profile} />}
      <div class="list">
        <table>
          <thead>
            <tr>
              <th>Node</th>
              {["Maps", "Chunks left", "Reducers", "Shuffled", "In memory", "Spilled"].map((name) => (
                <th class="number">{name}</th>
              ))}
            </tr>
          </thead>
          <tbody>
            {nodes
              .toSorted((a, b) => byName(a.node, b.node))
              .map(({ node, chunks_left, shuffle_bytes, held }) => (
                <tr key={node}>
                  <td>
                    {node} {!held && progress.state === "running" && <span class="badge failed">No reply</span>}
                  </td>
                  {[
                    grouped(maps.filter((map) => map.node === node).length),
                    grouped(chunks_left),
                    reducers.filter((reducer) => reducer.node === node).length,
                    bytes(shuffle_bytes),
                    held ? bytes(held.memory_bytes) : "–",
                    held ? bytes(held.spilled_bytes) : "–",
                  ].map((figure) => (
                    <td class="number">{figure}</td>
                  ))}
                </tr>
              ))}
          </tbody>
        </table>
      </div>
    </>
  );
}

/** Plots the mapped and reduced fractions against time, since the view opened. A vertical line marks each recovery. */
function Advance({ progress, reduced }: { progress: Progress; reduced: number }) {
  const kept = useRef<{ seconds: number; mapped: number; reduced: number; repairs: number }[]>([]);
  const samples = useMemo(() => {
    const seconds = Math.max(0, Date.now() - Date.parse(progress.submitted)) / 1000;
    const repairs = progress.takeovers + progress.stats.partitions_rebuilt + progress.stats.chunks_rerun;
    const earlier = kept.current.filter((_, place, all) => all.length < SAMPLES_MAX || place % 2 === 0);
    return (kept.current = [...earlier, { seconds, mapped: progress.coverage, reduced, repairs }]);
  }, [progress]);
  const recoveries = samples.filter((sample, place) => sample.repairs > (samples[place - 1] ?? sample).repairs);
  const options = (): Plot.PlotOptions => ({
    marginBottom: 26,
    x: { label: null, ticks: 4, tickSize: 0, tickPadding: 8, tickFormat: (seconds: number) => `${seconds} s` },
    y: { ...AMOUNTS, zero: true, tickFormat: (share: number) => `${Number((share * 100).toPrecision(3))}%` },
    marks: [
      Plot.ruleX(recoveries, { x: "seconds", stroke: "var(--failed)", strokeDasharray: "3 3" }),
      Plot.lineY(samples, { x: "seconds", y: "mapped", stroke: "var(--series-1)", strokeWidth: 7, strokeOpacity: 0.4 }),
      Plot.lineY(samples, { x: "seconds", y: "reduced", stroke: "var(--series-2)", strokeWidth: 2 }),
    ],
  });
  return (
    <figure>
      <figcaption>
        <h3>Over time</h3>
        <span class="legend">
          <i class="dot maps" /> mapped <i class="dot reducers" /> reduced{" "}
          {recoveries.length > 0 && (
            <>
              <i class="rule" /> recovery
            </>
          )}
        </span>
      </figcaption>
      {samples.length > 1 ? (
        <Chart label="Shares mapped and reduced, over time" options={options} />
      ) : (
        <div class="chart blank">This is drawn while the job runs.</div>
      )}
    </figure>
  );
}
