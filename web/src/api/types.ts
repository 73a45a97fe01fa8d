// What the page reads of the API. `crates/model/src/{api,progress,stream}.rs` say what each field means.

/** Decimals, and integers that a float cannot hold, are strings. */
export type Value = string | number | boolean | null | object;
export type Row = Record<string, Value>;
export type Intervals = Record<string, [number, number]>;
export type Column = { name: string; type: string };

export interface Answer {
  type: "estimate" | "final" | "stopped";
  seq: number;
  coverage: number;
  row_count: number;
  rows: Row[];
  intervals?: Intervals[];
  no_interval?: Record<string, string>;
  so_far?: string[];
  withheld?: string[];
  undecided?: number;
  basis?: "rows" | "blocks";
  unseen?: number;
  skipped_records?: number;
  reason?: "until_error" | "cancelled";
  warnings?: string[];
  output?: string;
}

/** A window of a continuous job. It has no `seq` while it is still open, and an `error` if it could not be computed. */
export type TimeWindow = {
  seq?: number;
  start: string;
  end: string;
  row_count: number;
  rows: Row[];
  error?: string;
  skipped_records?: number;
};
/** The nesting of a column that has local times. */
export type TimeShape =
  "local" | "other" | { list: TimeShape } | { struct: [string, TimeShape][] } | { map: TimeShape[] };
export type Started = {
  type: "started";
  job: string;
  coordinator: string;
  columns: Column[];
  as_of?: Record<string, { time: string; current: boolean }>;
  stream?: string;
  keys?: string[];
  time_zone?: string;
  local_times?: Record<string, TimeShape>;
  warnings?: string[];
};

export type JobEvent =
  | Started
  | Answer
  | (TimeWindow & { type: "window"; seq: number })
  | { type: "provisional"; published: number; records: number; watermark: string | null; windows: TimeWindow[] }
  | { type: "status"; state: string; message: string; place?: number }
  | { type: "error"; message: string; resubmit?: boolean };

export type Submission = { sql: string; every?: string; until_error?: string; time_zone?: string };
export type Holder = { user: string; role: string };
export type Table = {
  name: string;
  columns: Column[];
  rows: number | null;
  bytes: number;
  saved?: { owner: string; view: string | null } | null;
  source?: { as_of: string | null; error: string | null } | null;
};
export type Held = { memory_bytes: number; spilled_bytes: number };

export interface Stream {
  name: string;
  columns: Column[];
  definition: { time: string };
  warnings: string[];
  records: { on_time: number; late: number; future: number; rejected: number };
  partitions: { lag_messages: number | null }[];
}

export interface JobSummary {
  job: string;
  user: string;
  submitted: string;
  state: "running" | "finished" | "stopped" | "failed";
  coverage: number;
  coordinator: string | null;
  name: string | null;
  windows: number | null;
  sql: string;
}

export interface Progress extends JobSummary {
  seq: number;
  takeovers: number;
  stats: { shuffle_bytes: number; chunks_rerun: number; partitions_rebuilt: number };
  maps: { chunks: number; committed: number; node: string | null }[];
  reducers: { node: string; moves: number }[];
  nodes: { node: string; chunks_left: number; shuffle_bytes: number; held: Held | null }[];
  profile?: Profile;
}

/** Where a job's time has gone. Times are in microseconds, and `cpu_us` is by phase. */
export interface Profile {
  elapsed_us: number;
  node_count: number;
  total: { cpu_us: Record<string, number> };
  findings: { message: string }[];
  nodes: {
    node: string;
    joined_us: number;
    used: { usage: Profile["total"]; spans: { phase: string; start_us: number; end_us: number }[] };
  }[];
}

export interface Member {
  id: string;
  incarnation: number;
  url: string;
  threads: number;
  memory_bytes: number;
  draining: boolean;
  load?: { busy_threads: number; jobs_coordinated: number; jobs_working: number; chunks_mapped: number; held: Held };
}
