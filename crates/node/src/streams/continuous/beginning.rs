//! Tells whether a stream began before a job's first window, in which case the job's first empty windows are real silence.
//!
//! The submit cannot always tell: the earlier records may be in a chunk that the job is still to read, or not yet sent.

use firstlight_model::stream::{Decision, MIN_TIME};
use firstlight_model::{Continuous, Failure};
use firstlight_protocol::Commit;
use firstlight_storage::streams::Stream;

/// Whether the stream is known to have begun by the first window that `commit` closes.
pub(crate) async fn stream_has_begun(stream: &Stream, job: &Continuous, commit: &Commit) -> Result<bool, Failure> {
    let close = commit.window_close.as_ref();
    let Some(close) = close.filter(|it| job.windowing.keeps_empty && job.awaits_stream_at(it.closed.start)) else {
        return Ok(true);
    };
    let time = job.windowing.bounds(close.closed.start).start;
    let shows_earlier_record = |decision: &Decision| {
        decision.times.is_some_and(|(least, _)| least < time) || (MIN_TIME + 1..time).contains(&decision.from.greatest)
    };
    for (partition, &end) in commit.cut.prefixes().iter().enumerate() {
        let seq_in = |prefixes: &[u32]| prefixes.get(partition).copied().map_or(0, u64::from);
        // The job's pin holds the last decision of its base, whose position sums up the earlier ones.
        let mut seq = seq_in(close.base.cut.prefixes()).saturating_sub(1).max(seq_in(job.start.end.prefixes()));
        let mut watermark = MIN_TIME;
        while seq < u64::from(end) && watermark < time {
            let decisions = stream.decisions(partition as u32, seq..u64::from(end)).await?;
            if decisions.iter().any(shows_earlier_record) {
                return Ok(true);
            }
            let last = decisions.last().ok_or_else(|| {
                Failure::Transient(format!("the stored decisions of partition {partition} could not be read"))
            })?;
            (seq, watermark) = (last.to.seq, last.to.watermark);
        }
    }
    Ok(false)
}
