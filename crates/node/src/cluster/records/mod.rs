//! What is stored about jobs, so that any node can find, follow or take over any job.
//!
//! Invariant: every write to the metadata store is a compare-and-swap, so a node that acts on a stale view changes
//! nothing.
//!
//! | Key in the metadata store | Holds | Written |
//! | --- | --- | --- |
//! | `plans/JOB` | the plan, its build, a digest of its request and its answer's schema; in the end, a tombstone | once each |
//! | `job_states/JOB` | the job state; in the end, with a small result | by the coordinator, in place of the version that it knows |
//! | `running/JOB` | a [hint](hints) of who coordinates the job | at the submit, and at each takeover |
//! | `referrals/NODE/JOB` | nothing: it asks that node to look at the job | before a hint that names another node than its writer |
//! | `ended/JOB` | the job's line in listings, until it is archived | before its hint is deleted |
//! | `archive/batches/RANDOM` | when a batch of [archived](archive) jobs ran | before their plans and states are emptied |
//! | `history/manifest` | which object lists the files of [`system.jobs`](history) | before ended jobs are archived |
//! | `halts/…` | a [reason to stop](halts), such as a cancel | by any node |
//! | `outputs/RANDOM` | a plan that intends to write an output | before its hidden folder is made |
//! | `kept/DIGEST` | how many bytes of [answers](answer_quota) a user has stored, and when | before a large result |
//! | `recorded/DIGEST` | how many bytes of [records](record_quota) a user's jobs have stored, and when | at some submits |
//! | `names/NAME` | which continuous job has that name | before its plan, unless a running job has the name |
//!
//! | Key in the shared store | Holds | Written |
//! | --- | --- | --- |
//! | `results/JOB/EPOCH-NONCE` | a large result: the last event, then any more rows | before the job state that ends the job |
//! | `archive/…` | ended jobs' plans, last states and lines in listings | a few minutes after their end |
//! | `history/RANDOM` | the files of `system.jobs`, and lists of them | before ended jobs are archived |
//! | `receipts/JOB/NONCE` | a copy of the plan of the job's receipts | just after the job's plan |
//! | `checkpoints/JOB/PARTITION-NONCE/SEQ` | a label and its state | by any reducer, unfenced: labels never go stale |
//! | `checkpoints/JOB/result_spill/NONCE/NAME` | rows of a large exact answer | by its reducers and its coordinator |
//!
//! `NONCE` is the plan's, so what an earlier plan with the same job id left behind is never read.

mod answer_quota;
mod archive;
mod charges;
mod deletion;
mod format_4;
mod halts;
mod hints;
mod history;
mod jobs;
mod record_quota;

pub(crate) use self::answer_quota::AnswerQuota;
pub(crate) use self::archive::{JobEntries, Pins};
pub(crate) use self::deletion::EndedJob;
pub(crate) use self::halts::{Halt, QUARANTINE};
pub(crate) use self::hints::{Hint, HintWatch};
pub(crate) use self::history::JobCosts;
pub(crate) use self::jobs::{
    JobRecords, NameRecord, PlanRecord, RequestDigest, Stored, TEXTS, checkpoints_prefix, lacks_text, log_prefix,
    receipt_prefix, result_prefix, rows_prefix, sound_inputs_prefix,
};
pub(crate) use self::record_quota::RecordQuota;
