// What the page knows of one job: its newest answer, a few earlier ones, or its latest windows.
//
// Invariant: memory is bounded however long the job runs.

import { batch, signal } from "@preact/signals";
import { get, holder, send } from "./api/cluster";
import { follow, TableChanged, type Target } from "./api/events";
import type { Answer, JobEvent, Progress, Started, Submission, TimeWindow } from "./api/types";

const HISTORY_MAX = 48;
const WINDOWS_MAX = 90;
const RESUBMITS_MAX = 10;
const KEPT_ROWS_MAX = 200_000;
/** How far back a job's speed is measured: enough to smooth out refreshes, yet follow changes in load. */
const PACE_MEMORY_MS = 20_000;

export class Watch {
  readonly started = signal<Started | null>(null);
  readonly sql = signal("");
  readonly owner = signal("");
  readonly answer = signal<Answer | null>(null);
  /** The first and the newest answer, and some between. */
  readonly history = signal<Answer[]>([]);
  readonly windows = signal<TimeWindow[]>([]);
  readonly openWindows = signal<TimeWindow[]>([]);
  /** How far a continuous job has read: the stream's on-time records, and the moment up to which it has them all. */
  readonly frontier = signal<{ records: number; watermark: string | null } | null>(null);
  readonly recovery = signal("");
  /** Where the job is in the queue, if it waits there. The next to start is 1. */
  readonly place = signal<number | undefined>(undefined);
  readonly error = signal("");
  readonly isStopping = signal(false);
  /** Whether only this page is likely to want the job: it was submitted here, and its link was not copied. */
  isPrivate = false;
  /** Whether the page has lost the focus while the address bar had this job's link, as it does when that is copied. */
  mayBeLinked = false;
  /** The earlier jobs of this query, which failed because a table changed under them. */
  readonly replacedJobs: (string | undefined)[] = [];
  /** How long the job took, if it was submitted from this page. */
  tookMs?: number;
  private readonly began = performance.now();
  private isSuperseded = false;
  private pace: { at: number; coverage: number }[] = [];
  private readonly following = new AbortController();

  /** `asked` is a job's id or name, or a new query. */
  constructor(readonly asked: string | Submission) {
    this.run().catch((error) => {
      if (!this.following.signal.aborted) this.error.value = error.message;
    });
  }

  get isRunning() {
    return !this.error.value && (this.answer.value?.type ?? "estimate") === "estimate";
  }

  /** Whether the job changes the catalog. Such a statement answers with a `result`. */
  get isChange() {
    return this.started.value?.columns[0]?.name === "result" && /\b(create|drop|alter)\b/i.test(this.sql.value);
  }

  get mayStop() {
    return holder.value?.role === "administrator" || holder.value?.user === this.owner.value;
  }

  /** The estimated time left. Unknown until two estimates have been seen, and once the job is overdue. */
  get msLeft() {
    const [first, last] = [this.pace[0], this.pace.at(-1)];
    if (!first || !last || first === last) return undefined;
    const left = ((1 - last.coverage) * (last.at - first.at)) / (last.coverage - first.coverage);
    const sinceLast = performance.now() - last.at;
    return left > sinceLast ? left - sinceLast : undefined;
  }

  /** Cancels the job. Its last estimate then arrives like any other event. */
  async stop() {
    this.isStopping.value = true;
    const request = { method: "DELETE", signal: new AbortController().signal };
    await send(`jobs/${this.started.value!.job}`, request, (response) => response.json()).catch((refusal) => {
      this.recovery.value = `It could not be stopped: ${refusal.message}`;
      this.isStopping.value = false;
    });
  }

  /** Stops following. The job goes on. */
  leave() {
    this.following.abort();
  }

  /** Whether to submit `other` would only start this job a second time, as a double click would. */
  makesNeedless(other: Submission) {
    const isLasting = !this.started.value || this.started.value.stream;
    return this.isRunning && isLasting && JSON.stringify(other) === JSON.stringify(this.asked);
  }

  /**
   * Called when another query replaces this one. A private job is stopped as soon as its id is known. A continuous one
   * goes on, unless it was replaced before anyone saw it. Returns whether the job goes on only because it is a change, or
   * may be linked.
   */
  supersede() {
    const wasSeen = !this.isSuperseded;
    this.isSuperseded = true;
    if (this.isPrivate && !this.started.value) return false;
    const isUnwanted = this.isPrivate && this.isRunning && !(wasSeen && this.started.value!.stream);
    if (isUnwanted && !this.mayBeLinked && !this.isChange) void this.stop();
    this.leave();
    return isUnwanted && !this.isStopping.value;
  }

  private async run(): Promise<void> {
    const { asked, following } = this;
    let target: Target;
    if (typeof asked === "string") {
      const job = await get<Progress>(`jobs/${encodeURIComponent(asked)}`, following.signal);
      [this.sql.value, this.owner.value] = [job.sql, job.user];
      target = { job: job.job, after: Math.max(0, (job.windows ?? 0) - WINDOWS_MAX) };
    } else {
      [this.sql.value, this.owner.value] = [asked.sql, holder.value!.user];
      this.isPrivate = true;
      target = { submission: asked };
    }
    try {
      for await (const event of follow(target, following.signal)) batch(() => this.take(event));
    } catch (error) {
      const isWanted = typeof asked !== "string" && !this.isStopping.value;
      if (!(error instanceof TableChanged && isWanted && this.replacedJobs.length < RESUBMITS_MAX)) throw error;
      this.replacedJobs.push(this.started.value?.job);
      batch(() => ([this.started.value, this.answer.value, this.history.value, this.pace] = [null, null, [], []]));
      return this.run();
    }
  }

  private take(event: JobEvent) {
    if (event.type === "started") {
      this.started.value = event;
      if (this.isSuperseded) this.supersede();
    } else if (event.type === "status") {
      const word = { recovering: "Recovering", waiting: "Waiting" }[event.state];
      [this.recovery.value, this.place.value] = [word ? `${word}: ${event.message}` : "", event.place];
      if (event.place) this.pace = [];
    } else if (event.type === "window") {
      const windows = [...this.windows.value, event.error === undefined ? event : { ...event, rows: [] }];
      while (isTooMany(windows, WINDOWS_MAX)) windows.shift();
      this.windows.value = windows;
      this.openWindows.value = this.openWindows.value.filter(
        (open) => Date.parse(open.start) > Date.parse(event.start),
      );
      this.recovery.value = "";
    } else if (event.type === "provisional") {
      [this.openWindows.value, this.frontier.value] = [event.windows, event];
    } else if (event.type !== "error") {
      this.takeAnswer(event);
    }
  }

  private takeAnswer(answer: Answer) {
    // A column may be called `constructor`.
    for (const intervals of answer.intervals ?? []) Object.setPrototypeOf(intervals, null);
    const at = performance.now();
    this.pace = this.pace.filter((sample, place) => at - sample.at < PACE_MEMORY_MS || place === this.pace.length - 1);
    this.pace.push({ at, coverage: answer.coverage });
    const history = [...this.history.value.filter((earlier) => earlier.coverage < answer.coverage), answer];
    // Drop the answer whose neighbours are closest by ratio, which keeps the early ones, where most changes.
    while (history.length > 8 && isTooMany(history.slice(0, -1), HISTORY_MAX)) {
      const gaps = history.slice(2).map((next, place) => next.coverage / history[place]!.coverage);
      history.splice(gaps.indexOf(Math.min(...gaps)) + 1, 1);
    }
    [this.answer.value, this.history.value, this.recovery.value] = [answer, history, ""];
    if (typeof this.asked !== "string") this.tookMs = at - this.began;
  }
}

function isTooMany(kept: { rows: unknown[] }[], countMax: number) {
  return (
    kept.length > countMax || (kept.length > 2 && kept.reduce((rows, one) => rows + one.rows.length, 0) > KEPT_ROWS_MAX)
  );
}
