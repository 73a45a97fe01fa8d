// One job's card. Its head says, before anything else, whether what is below is exact.

import { useEffect, useState } from "preact/hooks";
import { node } from "../api/cluster";
import { counted, duration, ordinal, percent, utc } from "../figures";
import { Empty, Meter } from "../parts";
import type { Watch } from "../watch";
import { Execution } from "./Execution";
import { Result } from "./Result";
import { Windows } from "./Windows";

type Props = { watch: Watch; onRunAgain(): void };

export function Job({ watch, showsExecution, onRunAgain }: Props & { showsExecution: boolean }) {
  const [started, answer, error] = [watch.started.value, watch.answer.value, watch.error.value];
  const failure = error && (
    <div class="failure" role="alert">
      <h2>
        {started
          ? "The job failed"
          : typeof watch.asked === "string"
            ? "That job cannot be shown"
            : "That query cannot run"}
      </h2>
      <pre>{error}</pre>
    </div>
  );
  if (!started) return <section class="card">{failure || <Empty title="Starting…" />}</section>;
  const { job, columns, stream } = started;
  const { kind } = headline(watch);
  const ages = Object.entries(started.as_of ?? {})
    .map(([table, { time }]) => `${table} as of ${utc(time)}`)
    .join(" · ");
  return (
    <section class={`card job ${kind}`} aria-label="Answer">
      <Head watch={watch} job={job} onRunAgain={onRunAgain} />
      {watch.recovery.value && watch.isRunning && (
        <p class="notice" role="status">
          {watch.recovery}
        </p>
      )}
      {readingNotes(watch).map((note) => (
        <p class="notice">{note}</p>
      ))}
      {failure}
      <nav class="tabs" aria-label="Views of the job">
        <a href={`#/jobs/${job}`} aria-current={!showsExecution}>
          {stream ? "Windows" : "Answer"}
        </a>
        <a href={`#/jobs/${job}/execution`} aria-current={showsExecution}>
          Execution
        </a>
        <span class="quiet ages" title={ages}>
          {ages}
        </span>
        <span class="quiet">
          {watch.owner} · <code>{job}</code>
        </span>
      </nav>
      {showsExecution ? (
        <Execution watch={watch} job={job} />
      ) : stream ? (
        <Windows watch={watch} stream={stream} columns={columns} />
      ) : answer ? (
        <Result watch={watch} answer={answer} columns={columns} />
      ) : (
        !error && (
          <Empty title={watch.place.value ? "Waiting for its turn…" : "Reading the first blocks…"}>
            A query that has no early answers shows its rows when it ends.
          </Empty>
        )
      )}
    </section>
  );
}

/** Which versions of its tables the job reads, and in which time zone, where that may surprise. */
function readingNotes(watch: Watch) {
  const ages = Object.entries(watch.started.value!.as_of ?? {})
    .filter(([, { current }]) => !current)
    .map(([name, { time }]) => `${name} is read as of ${time.slice(0, 19).replace("T", " ")} UTC.`);
  const resubmitted = "A table's files or the nodes' build changed under the job, so it was submitted again.";
  const zone = watch.started.value!.time_zone;
  return [...(watch.replacedJobs.length > 0 ? [resubmitted] : []), ...ages, ...(zone ? [`Times are in ${zone}.`] : [])];
}

/** The card's headline. `kind` sets its colours, and is `exact` only for a final answer. */
function headline(watch: Watch) {
  const [answer, stream] = [watch.answer.value, watch.started.value!.stream];
  const read = `${percent(answer?.coverage ?? 0)} read`;
  if (stream) {
    const published = `${counted(watch.windows.value.at(-1)?.seq ?? 0, "window")} published`;
    return {
      kind: "continuous",
      word: watch.isRunning ? "Live" : "Ended",
      figure: published,
      detail: `from ${stream}${watch.isRunning ? "; it goes on after you leave" : ""}`,
    };
  }
  const took = watch.tookMs === undefined ? "" : ` in ${duration(watch.tookMs)}`;
  if (answer?.type === "final") {
    const ifNoneSkipped = answer.warnings?.length
      ? `with ${counted(answer.warnings.length, "warning")}: see below`
      : "every record counted once";
    const detail = answer.skipped_records ? "but some records are left out: see below" : ifNoneSkipped;
    return { kind: "exact", word: "Exact", figure: read + took, detail };
  }
  if (!answer && watch.error.value) return { kind: "failed", word: "Failed", figure: "", detail: "" };
  if (!watch.isRunning && watch.isChange)
    return { kind: "failed", word: watch.error.value ? "Failed" : "Cancelled", figure: "", detail: "" };
  if (!watch.isRunning) {
    const bound = typeof watch.asked === "string" ? "the error that was asked for" : `±${watch.asked.until_error}`;
    const byCancel = answer?.reason === "cancelled" && !watch.isStopping.value ? "stopped by a cancel" : "stopped";
    const how = answer?.reason === "until_error" ? `stopped within ${bound}` : byCancel;
    return { kind: "estimate", word: "Estimate", figure: read, detail: `${how}: this is not the exact answer` };
  }
  const [left, place] = [watch.msLeft, watch.place.value];
  if (place) {
    const detail = `${ordinal(place)} in the queue for an exact answer`;
    return { kind: "estimate", word: "Estimate", figure: read, detail };
  }
  return {
    kind: "estimate",
    word: "Estimate",
    figure: read,
    detail: left ? `exact in about ${duration(Math.ceil(left / 1000) * 1000).replace(".0", "")}` : "still reading",
  };
}

function Head({ watch, job, onRunAgain }: Props & { job: string }) {
  const [, setNow] = useState(0);
  const [link, setLink] = useState<{ url: string; isCopied: boolean } | null>(null);
  const { kind, word, figure, detail } = headline(watch);
  const isContinuous = kind === "continuous";
  useEffect(() => {
    document.title = `${word} · ${figure} · Firstlight`;
    return () => void (document.title = "Firstlight");
  }, [word, figure]);
  useEffect(() => {
    const countdown = watch.isRunning ? setInterval(() => setNow(Date.now()), 1_000) : undefined;
    return () => clearInterval(countdown);
  }, [watch.isRunning]);

  /** The link is made from the job's id alone, so it cannot hold a token. Over plain HTTP there may be no clipboard. */
  async function share() {
    const url = `${node.value}/#/jobs/${job}`;
    watch.isPrivate = false;
    setLink({
      url,
      isCopied:
        (await navigator.clipboard?.writeText(url).then(
          () => true,
          () => false,
        )) ?? false,
    });
  }

  function stop() {
    if (!isContinuous || confirm("Stop this continuous query for everyone? It cannot be resumed.")) void watch.stop();
  }

  return (
    <header>
      <div class="toolbar">
        <strong class={`badge large ${kind}`} role="status">
          {word}
        </strong>
        <span class="coverage">{figure}</span>
        <span class="quiet">{detail}</span>
        {watch.answer.value?.type === "stopped" && !isContinuous && !watch.isChange && watch.started.value!.keys && (
          <button onClick={onRunAgain}>Get the exact answer</button>
        )}
        <span class="grow" />
        {watch.isRunning && watch.mayStop && (
          <button onClick={stop} disabled={watch.isStopping.value}>
            {watch.isStopping.value ? "Stopping…" : isContinuous || watch.isChange ? "Stop" : "Stop and keep"}
          </button>
        )}
        <button onClick={share}>Share</button>
      </div>
      {link && (
        <label class="toolbar link">
          <input readOnly aria-label="Link" value={link.url} onFocus={(event) => event.currentTarget.select()} />
          <span class="quiet" role="status">
            {link.isCopied ? "Copied." : "Copy this."} Whoever opens it signs in with their own token.
          </span>
        </label>
      )}
      {!isContinuous && <Meter share={watch.answer.value?.coverage ?? 0} label="Coverage" />}
    </header>
  );
}
