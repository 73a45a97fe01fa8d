// Everyone's jobs: those that are running, and then the newest.

import { useState } from "preact/hooks";
import type { JobSummary } from "../api/types";
import { usePolled } from "../api/usePolled";
import { counted, percent, utc } from "../figures";
import { Empty } from "../parts";

const SHOWN_MAX = 200;

const BADGES = {
  running: ["estimate", "Running"],
  stopped: ["estimate", "Stopped"],
  finished: ["exact", "Exact"],
  failed: ["failed", "Failed"],
};

export function JobsPage() {
  const [filter, setFilter] = useState("");
  const path = `jobs?limit=${SHOWN_MAX}&matching=${encodeURIComponent(filter)}`;
  const { data: jobs, error } = usePolled<JobSummary[]>(path, 2_000);
  const matching = (jobs ?? [])
    .filter(({ job, user, name, sql }) =>
      `${job} ${user} ${name ?? ""} ${sql}`.toLowerCase().includes(filter.toLowerCase()),
    )
    .reverse()
    .sort((a, b) => Number(b.state === "running") - Number(a.state === "running"));
  return (
    <main class="page">
      <div class="toolbar">
        <h1 class="grow">Jobs</h1>
        <input
          type="search"
          aria-label="Filter"
          placeholder="Filter by user or SQL"
          onInput={(event) => setFilter(event.currentTarget.value)}
        />
      </div>
      <section class="card list jobs">
        {!jobs ? (
          <Empty title={error ? "The jobs cannot be listed" : "Loading…"}>{error}</Empty>
        ) : jobs.length === 0 && !filter ? (
          <Empty title="No jobs yet">
            <a href="#/">Run a query</a>, and it will be here.
          </Empty>
        ) : matching.length === 0 ? (
          <Empty title="No job matches" />
        ) : (
          <table>
            <thead>
              <tr>
                <th>State</th>
                <th>Query</th>
                <th class="number">Progress</th>
                <th>User</th>
                <th>Submitted</th>
              </tr>
            </thead>
            <tbody>
              {matching.slice(0, SHOWN_MAX).map((job) => (
                <JobRow key={job.job} {...job} />
              ))}
            </tbody>
          </table>
        )}
      </section>
      {matching.length >= SHOWN_MAX && <p class="notes">These are the first {SHOWN_MAX}. Filter to find others.</p>}
    </main>
  );
}

function JobRow({ job, user, submitted, state, coverage, name, windows, sql }: JobSummary) {
  const [kind, word] =
    windows === null || state === "failed" ? BADGES[state] : ["continuous", state === "running" ? "Live" : "Ended"];
  // A job may read on between its last estimate and its stop, so its own coverage is not that of its answer.
  const read = state === "stopped" ? "stopped early" : `${percent(coverage)} read`;
  return (
    <tr>
      <td>
        <span class={`badge ${kind}`}>{word}</span>
      </td>
      <td class="sql">
        <a href={`#/jobs/${job}`} title={sql}>
          {name && <b>{name} </b>}
          {sql}
        </a>
      </td>
      <td class="number">{windows === null ? read : counted(windows, "window")}</td>
      <td>{user}</td>
      <td class="quiet">{utc(submitted)}</td>
    </tr>
  );
}
