// One job's events, over as many connections as it takes. `crates/client` does the same for the command line.
//
// Invariant: what is passed on never goes backward, whichever nodes it comes from. `started` and each window pass once,
// each estimate covers more than the last, and no number loses a digit.

import { moveOnFrom, pause, Refusal, send } from "./cluster";
import type { JobEvent, Submission } from "./types";

/** An idle stream carries a keepalive twice a second. After this much silence, its node is frozen or cut off. */
const LONGEST_SILENCE_MS = 2_000;
/** The longest event that is read. A longer one would exhaust the tab's memory. */
const LINE_CHARACTERS_MAX = 100e6;

export type Target = { submission: Submission } | { job: string; after: number };

export async function* follow(target: Target, signal: AbortSignal): AsyncGenerator<JobEvent> {
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  let [seq, coverage, hasStarted] = ["job" in target ? target.after : 0, -1, false];
  for (let losses = 0; ; losses++) {
    const [path, request] =
      "job" in target
        ? [`jobs/${encodeURIComponent(target.job)}/events?after=${seq}`, {}]
        : [
            "jobs?follow=true",
            { method: "POST", body: JSON.stringify(target.submission), headers: { "Idempotency-Key": key } },
          ];
    const response = await send(path, { ...request, signal }, async (response) => response);
    for await (const line of lines(response)) {
      const event = parse(line);
      if (event.type === "started") {
        target = { job: event.job, after: 0 };
        if (!hasStarted) yield event;
        hasStarted = true;
      } else if (event.type === "error") {
        throw new Refusal(event.message);
      } else if (event.type === "final" || event.type === "stopped") {
        if (event.coverage < coverage) break;
        return yield event;
      } else if (event.type === "estimate" || event.type === "window") {
        if (event.seq <= seq || (event.type === "estimate" && event.coverage <= coverage)) continue;
        [seq, coverage, losses] = [event.seq, event.type === "estimate" ? event.coverage : coverage, 0];
        yield event;
      } else if (event.type !== "provisional" || event.published >= seq) {
        yield event;
      }
    }
    signal.throwIfAborted();
    moveOnFrom(new URL(response.url).origin);
    if (losses > 0) await pause();
  }
}

/** Whole lines, until the connection ends, breaks or falls silent. */
async function* lines(response: Response): AsyncGenerator<string> {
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
    }
    throw new Refusal("This answer is too large for a browser. Add a LIMIT, or fetch it with `firstlight watch`.");
  } finally {
    void hangUp();
  }
}

/** `JSON.parse` would round an integer of 16 digits or more, so those are first put in quotes. */
function parse(line: string): JobEvent {
  if (!/[:,[]-?\d{16,}[,}\]]/.test(line)) return JSON.parse(line);
  const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
  return JSON.parse(line.replace(stringOrNumber, (token) => (/^-?\d{16,}$/.test(token) ? `"${token}"` : token)));
}
