// Where a job's time went: for each node, from when to when it worked on each phase.

import * as Plot from "@observablehq/plot";
import type { Profile } from "../api/types";
import { Chart } from "../Chart";
import { byName, counted } from "../figures";

/** The phases that are drawn, each as a thin bar in its node's band. Coordinating lasts for the whole job. */
const PHASES = ["load", "map", "shuffle", "reduce"];
const BAND_PIXELS = 30;
const AXIS_PIXELS = 40;

const time = (micros: number) =>
  micros < 1e6 ? `${Number((micros / 1e3).toPrecision(3))} ms` : `${Number((micros / 1e6).toPrecision(3))} s`;
const colourOf = (phase: string) => `var(--series-${[6, 1, 5, 2][PHASES.indexOf(phase)]})`;

export function NodeTimeline({ profile }: { profile: Profile }) {
  const nodes = profile.nodes.toSorted((a, b) => byName(a.node, b.node));
  const bars = nodes.flatMap(({ node, joined_us, used }, band) =>
    used.spans
      .filter(({ phase }) => PHASES.includes(phase))
      .map(({ phase, start_us, end_us }) => ({
        phase,
        y: band + (PHASES.indexOf(phase) - 1.5) / 5,
        start: joined_us + start_us,
        end: joined_us + end_us,
        title: `${node}: ${phase}, ${time(used.usage.cpu_us[phase]!)} of CPU`,
      })),
  );
  const height = nodes.length * BAND_PIXELS + AXIS_PIXELS;
  const options = (): Plot.PlotOptions => ({
    height,
    marginLeft: 16 + 7 * Math.min(24, Math.max(...nodes.map(({ node }) => node.length))),
    marginBottom: 26,
    x: { label: null, domain: [0, profile.elapsed_us], grid: true, ticks: 5, tickSize: 0, tickFormat: time },
    y: {
      label: null,
      domain: [nodes.length - 0.5, -0.5],
      ticks: nodes.map((_, band) => band),
      tickSize: 0,
      tickFormat: (band: number) => nodes[band]!.node,
    },
    marks: PHASES.map((phase) =>
      Plot.ruleY(
        bars.filter((bar) => bar.phase === phase),
        {
          y: "y",
          x1: "start",
          x2: "end",
          title: "title",
          stroke: colourOf(phase),
          strokeWidth: 4,
          strokeLinecap: "round",
        },
      ),
    ),
  });
  const cpu = Object.values(profile.total.cpu_us).reduce((total, micros) => total + micros, 0);
  return (
    <figure class="node-timeline">
      <figcaption>
        <h3>
          {time(profile.elapsed_us)}, and {time(cpu)} of CPU on {counted(profile.node_count, "node")}
          {nodes.length < profile.node_count && `, of which ${nodes.length} are shown`}
        </h3>
        <span class="legend">
          {PHASES.map((phase) => (
            <>
              <i class={`phase-${phase}`} /> {phase}{" "}
            </>
          ))}
        </span>
      </figcaption>
      <Chart label="When each node worked on each phase" options={options} />
      {profile.findings.map(({ message }) => (
        <p class="finding">{message}</p>
      ))}
    </figure>
  );
}
