// One job's events, over as many connections as it takes. `crates/client` does the same for the command line.
//
// Invariant: what is passed on never goes backward, whichever nodes it comes from. `started` and each window pass once,
// each estimate covers more than the last, and no number loses a digit.

import { get, moveOnFrom, node, originOf, pause, randomKey, Refusal, send } from "./cluster";
import { claimConnection, mayHoldConnection } from "./tabs";
import type { JobEvent, Progress, Submission } from "./types";

/** An idle stream carries a keepalive twice a second. After this much silence, its node is frozen or cut off. */
const LONGEST_SILENCE_MS = 2_000;
/** The longest event that is read. A longer one would exhaust the tab's memory. */
const LINE_CHARACTERS_MAX = 100e6;
const TOO_LONG = Symbol();

/** A tab that may not hold a connection looks this often for news, and then reads events for this long. */
const POLL_PERIOD_MS = 2_000;
const TURN_MS = 700;

/** A job failed because a table has a newer version, on which the same query would run. */
export class TableChanged extends Refusal {}

export type Target = { submission: Submission } | { job: string; after: number };

export async function* follow(target: Target, signal: AbortSignal): AsyncGenerator<JobEvent> {
  const key = randomKey();
  let [seq, coverage, hasStarted] = ["job" in target ? target.after : 0, -1, false];
  let polled: Progress | undefined;
  let omitsLarge = false;
  /** The nodes that have been lost, or turned to as the coordinator, since the last answer. */
  const tried = new Set<string>();
  claimConnection();
  addEventListener("focus", claimConnection, { signal });
  connecting: for (let losses = 0; ; losses++) {
    polled = "job" in target && hasStarted ? await awaitTurn(target.job, polled?.seq, signal) : undefined;
    const [path, request] =
      "job" in target
        ? [`jobs/${encodeURIComponent(target.job)}/events?after=${seq}&omit_large=${omitsLarge}`, {}]
        : [
            "jobs?follow=true",
            { method: "POST", body: JSON.stringify(target.submission), headers: { "Idempotency-Key": key } },
          ];
    const response = await send(path, { ...request, signal }, async (response) => response);
    const [origin, began] = [new URL(response.url).origin, performance.now()];
    const isTurnOver = () =>
      hasStarted &&
      !mayHoldConnection() &&
      performance.now() - began > TURN_MS &&
      (!polled || (polled.state === "running" && seq >= (polled.windows ?? 0)));
    for await (const line of lines(response, isTurnOver)) {
      if (line === TOO_LONG) {
        if (omitsLarge) throw new Refusal("This answer is too large for a browser. Fetch it with `firstlight watch`.");
        // An exact answer can be had without its rows.
        omitsLarge = true;
        continue connecting;
      }
      const event = parse(line);
      if (event.type === "started") {
        target = { job: event.job, after: 0 };
        if (!hasStarted) yield event;
        hasStarted = true;
        // A node that has failed may be one of many that are cut off from the job, so the rest are not waited for.
        const coordinator = originOf(event.coordinator);
        if (tried.size > 0 && coordinator && coordinator !== origin && !tried.has(coordinator)) {
          tried.add((node.value = coordinator));
          break;
        }
      } else if (event.type === "error") {
        throw event.resubmit ? new TableChanged(event.message) : new Refusal(event.message);
      } else if (event.type === "final" || event.type === "stopped") {
        if (event.coverage < coverage) break;
        return yield event;
      } else if (event.type === "estimate" || event.type === "window") {
        if (event.seq <= seq || (event.type === "estimate" && event.coverage <= coverage)) continue;
        [seq, coverage, losses] = [event.seq, event.type === "estimate" ? event.coverage : coverage, 0];
        tried.clear();
        yield event;
      } else if (event.type !== "provisional" || event.published >= seq) {
        yield event;
      }
    }
    signal.throwIfAborted();
    if (isTurnOver()) continue;
    tried.add(origin);
    moveOnFrom(origin);
    if (losses > 0) await pause();
  }
}

/** Waits until this tab may hold a connection, or else polls until the job is past cut `seq`, and gives its progress. */
async function awaitTurn(job: string, seq: number | undefined, signal: AbortSignal) {
  while (!mayHoldConnection()) {
    await pause(POLL_PERIOD_MS);
    const progress = await get<Progress>(`jobs/${encodeURIComponent(job)}`, signal);
    if (progress.state !== "running" || progress.seq !== seq) return progress;
  }
}

/** Whole lines, until the connection ends, breaks or falls silent, or until `isTurnOver` between two lines. */
async function* lines(response: Response, isTurnOver: () => boolean): AsyncGenerator<string | typeof TOO_LONG> {
  const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
  const hangUp = () => reader.cancel().catch(() => {});
  try {
    for (let unfinished = ""; unfinished.length < LINE_CHARACTERS_MAX;) {
      const timer = setTimeout(hangUp, LONGEST_SILENCE_MS);
      const { value } = await reader.read().catch(() => ({ value: undefined }));
      clearTimeout(timer);
      if (value === undefined) return;
      const pieces = value.split("\n");
      pieces[0] = unfinished + pieces[0];
      unfinished = pieces.pop()!;
      yield* pieces.filter((line) => line.trim());
      if (!unfinished.trim() && isTurnOver()) return;
    }
    yield TOO_LONG;
  } finally {
    void hangUp();
  }
}

/** `JSON.parse` would round an integer of 16 digits or more, so those are first wrapped, and then kept whole. */
function parse(line: string): JobEvent {
  if (!/[:,[]-?\d{16,}[,}\]]/.test(line)) return JSON.parse(line);
  const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
  // The mark is random, so that no string in the data can pass for a number.
  const mark = randomKey();
  const marked = line.replace(stringOrNumber, (token) => (/^-?\d{16,}$/.test(token) ? `"${mark}${token}"` : token));
  const event = JSON.parse(marked, (_, value) =>
    typeof value === "string" && value.startsWith(mark) ? BigInt(value.slice(mark.length)) : value,
  );
  // A cell of its own is a string, like a decimal. Inside a list or a struct it stays a `bigint`.
  for (const { rows = [] } of [event, ...(event.windows ?? [])])
    for (const row of rows) for (const name in row) if (typeof row[name] === "bigint") row[name] = String(row[name]);
  return event;
}
