// The main page: the catalog, the editor, and the job that is being watched.

import { closeCompletion } from "@codemirror/autocomplete";
import type { EditorView } from "@codemirror/view";
import { signal } from "@preact/signals";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { Job } from "../answer/Job";
import { isNumeric } from "../answer/sheet";
import type { JobSummary, Stream, Submission, Table } from "../api/types";
import { usePolled } from "../api/usePolled";
import { draft, isUnsaved, noteKept, setDraft } from "../draft";
import { type Catalog, createEditor, quoted } from "../editor";
import { Empty } from "../parts";
import { Watch } from "../watch";
import { SaveButton } from "./Saved";
import { Sidebar } from "./Sidebar";

/** The refresh period: short enough to look like motion. Nodes slow down by themselves if an answer is costly. */
const REFRESH = "250ms";
const CATALOG_PERIOD_MS = 15_000;
const SPARED_PERIOD_MS = 2_000;

/** The job being watched. It outlives this component, so visiting another page loses none of the job's history. */
export const watched = signal<Watch | null>(null);

/** The job before it, if that was left running: it saves something, or its link may have been copied. */
const spared = signal<Watch | null>(null);

addEventListener("blur", () => {
  const current = watched.peek();
  if (current?.started.peek()) current.mayBeLinked = true;
});

export function watch(asked: string | Submission | null) {
  const last = watched.peek();
  if (asked && typeof asked === "object") spared.value = last?.supersede() ? last : null;
  else last?.leave();
  watched.value = asked === null ? null : new Watch(asked);
}

function submit(sql: string, untilError = "", timeZone?: string) {
  const submission = { sql, every: REFRESH, until_error: untilError || undefined, time_zone: timeZone };
  if (watched.peek()?.makesNeedless(submission)) return;
  location.hash = "/";
  watch(submission);
}

export function QueryPage({ job, showsExecution }: { job?: string; showsExecution: boolean }) {
  const [host, editor, catalog] = [useRef<HTMLDivElement>(null), useRef<EditorView>(null), useRef<Catalog>([])];
  const [untilError, setUntilError] = useState("");
  const streams = usePolled<Stream[]>("streams", CATALOG_PERIOD_MS).data ?? [];
  const [uploads, setUploads] = useState(0);
  /** The SQL of a job that was opened while the editor had unsaved text. */
  const [offered, setOffered] = useState<string>();
  const change = watched.value?.isChange && watched.value!.answer.value && watched.value!.started.value!.job;
  const listed = usePolled<Table[]>("tables", CATALOG_PERIOD_MS, undefined, `${uploads} ${change}`).data;
  const tables = listed?.filter(({ name }) => !streams.some((stream) => stream.name === name));
  catalog.current = [...(tables ?? []), ...streams];
  const current = watched.value;
  const [startedJob, sql] = [current?.started.value?.job, current?.sql.value];

  /** Replaces the editor's text, unless that is unsaved and its user wants it kept. Returns whether it did. */
  function write(insert: string) {
    if (isUnsaved() && !confirm("Replace the SQL that you typed? It has been neither run nor saved.")) return false;
    editor.current!.dispatch({ changes: { from: 0, to: editor.current!.state.doc.length, insert } });
    noteKept(insert);
    setOffered(undefined);
    return true;
  }

  function run() {
    const sql = editor.current!.state.doc.toString().trimEnd();
    if (!sql) return editor.current!.focus();
    closeCompletion(editor.current!);
    // Each window of a continuous query is exact, so it has no error to stop at.
    submit(sql, /\b(tumble|hop|cumulate|session)\s*\(|\bemit\s+final\b/i.test(sql) ? "" : untilError);
  }

  useLayoutEffect(() => {
    editor.current = createEditor(host.current!, draft(), {
      catalog: () => catalog.current,
      onChange: setDraft,
    });
    editor.current.focus();
    return () => editor.current!.destroy();
  }, []);
  useLayoutEffect(() => {
    function onKeyDown(event: KeyboardEvent) {
      if (!event.ctrlKey && !event.metaKey) return;
      if (event.key === "Enter") run();
      if (event.key === "." && current?.isRunning && current.mayStop && startedJob && !current.started.value!.stream)
        void current.stop();
    }
    addEventListener("keydown", onKeyDown);
    return () => removeEventListener("keydown", onKeyDown);
  });
  // Keep the page's URL and the watched job in step, whichever of them changes.
  useEffect(() => {
    if (job && job !== startedJob && job !== current?.asked) watch(job);
  }, [job]);
  useEffect(() => {
    // An effect runs a frame late, by when another query may have replaced this one.
    const isBehind = !job || current?.replacedJobs.includes(job);
    if (isBehind && startedJob && watched.peek() === current) location.replace(`#/jobs/${startedJob}`);
  }, [job, startedJob]);
  useEffect(() => {
    // A job that is opened brings its SQL along, unless the draft stems from that job already, as after a reload.
    const opened = typeof current?.asked === "string" ? current.asked : undefined;
    const shown = opened ?? startedJob;
    if (!sql || !shown || shown === sessionStorage.getItem("draft-of")) return;
    if (!opened || draft().trim() === sql.trim()) noteKept(sql);
    else if (isUnsaved()) setOffered(sql);
    else write(sql);
    sessionStorage.setItem("draft-of", shown);
  }, [sql, startedJob]);

  function insert(name: string) {
    editor.current!.dispatch(editor.current!.state.replaceSelection(quoted(name)));
    editor.current!.focus();
  }

  return (
    <div class="workbench">
      <main>
        <section class="card editor">
          <div ref={host} />
          <div class="toolbar">
            <button class="primary" onClick={run}>
              Run <kbd>{/Mac/.test(navigator.userAgent) ? "⌘" : "Ctrl"} ↵</kbd>
            </button>
            <select
              aria-label="When to stop"
              value={untilError}
              onChange={(event) => setUntilError(event.currentTarget.value)}
            >
              <option value="">until exact</option>
              {["10%", "5%", "2%", "1%"].map((error) => (
                <option value={error}>until within ±{error}</option>
              ))}
            </select>
            <SaveButton sql={() => editor.current!.state.doc.toString()} />
          </div>
          {offered && offered === sql && (
            <p class="notice spared">
              <span class="grow">The editor still has what you typed. The job below ran other SQL.</span>
              <button onClick={() => write(offered)}>Edit its SQL</button>
            </p>
          )}
          {spared.value && spared.value.started.value?.job !== job && (
            <Spared key={spared.value} watch={spared.value} />
          )}
        </section>
        {current ? (
          <Job
            key={current}
            watch={current}
            showsExecution={showsExecution}
            onRunAgain={() => submit(sql!, "", current.started.value!.time_zone)}
          />
        ) : (
          tables && <Welcome tables={tables} streams={streams} onPick={(sql) => write(sql) && run()} />
        )}
      </main>
      <Sidebar
        tables={tables ?? []}
        streams={streams}
        onColumn={insert}
        onUpload={() => setUploads((count) => count + 1)}
        onQuery={(sql) => (write(sql), editor.current!.focus())}
      />
    </div>
  );
}

/** The notice goes only once the job has stopped, since a stop can come too late to prevent a change. */
function Spared({ watch }: { watch: Watch }) {
  const { job } = watch.started.value!;
  const stateIn = (jobs?: JobSummary[]) => jobs?.find((listed) => listed.job === job)?.state ?? "running";
  // Asking for the job itself would count as watching it, and it would then compete with the query that replaced it.
  const listed = usePolled<JobSummary[]>(`jobs?matching=${job}`, SPARED_PERIOD_MS, (it) => stateIn(it) !== "running");
  const state = stateIn(listed.data);
  if (state === "stopped") return null;
  const why = watch.isChange ? "since it changes what is saved" : "in case you copied its link";
  return (
    <p class="notice spared">
      <span class="grow">
        <a href={`#/jobs/${job}`}>Your last {watch.isChange ? "statement" : "query"}</a>{" "}
        {state === "running" ? `was left to finish, ${why}` : `has ${state}`}.
      </span>
      {state === "running" && (
        <button onClick={() => watch.stop()} disabled={watch.isStopping.value}>
          Stop it
        </button>
      )}
    </p>
  );
}

/** Example queries for a new user, made from the catalog so that they run. */
function Welcome({ tables, streams, onPick }: { tables: Table[]; streams: Stream[]; onPick(sql: string): void }) {
  const largest = tables.toSorted((a, b) => b.bytes - a.bytes)[0];
  const keys = largest?.columns.filter(({ type }) => type === "VARCHAR").slice(0, 2) ?? [];
  const amount = largest?.columns.findLast((column) => isNumeric(column) && !/id$/i.test(column.name));
  const mean = amount ? `, avg(${quoted(amount.name)}) AS mean` : "";
  const examples = [
    ...keys.map(
      ({ name }) => `SELECT ${quoted(name)}, count(*) AS n${mean}\nFROM ${quoted(largest!.name)} GROUP BY 1 ORDER BY 1`,
    ),
    ...streams
      .slice(0, 1)
      .map(
        ({ name, definition }) =>
          `SELECT window_start, count(*) AS n\nFROM TUMBLE(${name}, ${quoted(definition.time)}, INTERVAL '5 seconds') GROUP BY 1`,
      ),
  ];
  if (tables.length + streams.length === 0) {
    return (
      <Empty title="There are no tables yet">
        An administrator adds one with <code>firstlight table add NAME PATH</code>. You can upload a small file.
      </Empty>
    );
  }
  return (
    <div class="welcome">
      <Empty title="Ask a question">
        You get an estimate at once, and watch it tighten into the exact answer. Stop when it is good enough.
      </Empty>
      {examples.map((sql) => (
        <button onClick={() => onPick(sql)}>
          <pre>{sql}</pre>
        </button>
      ))}
    </div>
  );
}
