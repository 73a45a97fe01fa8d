// The nodes, and how busy each is. One that has left since the page was loaded stays, marked as gone.

import { useMemo } from "preact/hooks";
import { members as listed } from "../api/cluster";
import type { Member } from "../api/types";
import { usePolled } from "../api/usePolled";
import { byName, bytes, counted, grouped } from "../figures";
import { Empty, Meter, Stat } from "../parts";

/** A node, with the recent fractions of its threads that were busy, oldest first. */
type Seen = { member: Member; busy: number[]; isGone: boolean };

const SAMPLES_MAX = 40;

const known = new Map<string, Seen>();
listed.subscribe((members) => {
  for (const member of members) if (!known.has(member.id)) known.set(member.id, { member, busy: [], isGone: false });
});

export function ClusterPage() {
  const { data: members, error } = usePolled<Member[]>("nodes?load=true", 1_000);

  const nodes = useMemo(() => {
    for (const seen of known.values()) seen.isGone = true;
    for (const member of members ?? []) {
      const busy = [...(known.get(member.id)?.busy ?? []), (member.load?.busy_threads ?? 0) / member.threads];
      known.set(member.id, { member, busy: busy.slice(-SAMPLES_MAX), isGone: false });
    }
    return [...known.values()].sort((a, b) => byName(a.member.id, b.member.id));
  }, [members]);
  if (!members)
    return (
      <main class="page">
        <Empty title={error ? "The nodes cannot be listed" : "Loading…"}>{error}</Empty>
      </main>
    );
  const total = (of: (member: Member) => number | undefined) =>
    members.reduce((sum, member) => sum + (of(member) ?? 0), 0);
  const missing = nodes.length - total(({ load }) => load && 1);
  return (
    <main class="page">
      <h1>Cluster</h1>
      <dl class="card stats">
        <Stat name="Nodes" note={missing ? `${missing} gone or silent` : "all answering"} isNotable={missing > 0}>
          {grouped(members.length)}
        </Stat>
        <Stat name="Busy threads" note={`of ${grouped(total(({ threads }) => threads))}`}>
          {grouped(total(({ load }) => load?.busy_threads))}
        </Stat>
        <Stat name="Jobs" note="running now">
          {grouped(total(({ load }) => load?.jobs_coordinated))}
        </Stat>
        <Stat name="Jobs' state" note={`of ${bytes(total(({ memory_bytes }) => memory_bytes))} of memory`}>
          {bytes(total(({ load }) => load?.held.memory_bytes))}
        </Stat>
        <Stat name="Spilled" note="on disk now">
          {bytes(total(({ load }) => load?.held.spilled_bytes))}
        </Stat>
      </dl>
      <section class="card list">
        <table>
          <thead>
            <tr>
              <th>Node</th>
              <th>State</th>
              <th>Busy threads</th>
              <th>Memory</th>
              <th class="number">Spilled</th>
              <th class="number">Jobs</th>
              <th class="number">Chunks mapped</th>
            </tr>
          </thead>
          <tbody>
            {nodes.map((seen) => (
              <NodeRow key={seen.member.id} {...seen} />
            ))}
          </tbody>
        </table>
      </section>
    </main>
  );
}

function NodeRow({ member: { id, url, incarnation, threads, memory_bytes, draining, load }, busy, isGone }: Seen) {
  const [kind, word] = isGone
    ? ["failed", "Gone"]
    : !load
      ? ["failed", "No reply"]
      : draining
        ? ["continuous", "Draining"]
        : ["up", "Up"];
  const outline = busy.map((share, place) => `V${1 - share}H${SAMPLES_MAX - busy.length + place + 1}`).join("");
  return (
    <tr>
      <td>
        <b>{id}</b> <span class="quiet">{new URL(url).host}</span>
      </td>
      <td>
        <span class={`badge ${kind}`}>{word}</span>{" "}
        {incarnation > 1 && <span class="quiet">{counted(incarnation - 1, "restart")}</span>}
      </td>
      {isGone || !load ? (
        <td colSpan={5} />
      ) : (
        <>
          <td>
            <svg class="sparkline" viewBox={`0 0 ${SAMPLES_MAX} 1`} preserveAspectRatio="none" aria-hidden>
              <path d={`M${SAMPLES_MAX - busy.length} 1${outline}V1z`} />
            </svg>
            {load.busy_threads} of {threads}
          </td>
          <td>
            <Meter share={load.held.memory_bytes / memory_bytes} label="Memory" /> {bytes(load.held.memory_bytes)}
          </td>
          <td class="number">{bytes(load.held.spilled_bytes)}</td>
          <td class="number" title={`It coordinates ${load.jobs_coordinated}`}>
            {load.jobs_working}
          </td>
          <td class="number">{grouped(load.chunks_mapped)}</td>
        </>
      )}
    </tr>
  );
}
