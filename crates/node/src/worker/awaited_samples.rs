//! Which tables' queries are running on this node with no sample to start from. Their builds get a larger share of it.
//!
//! Such a query reads about a hundred times as much for a usable estimate, so starving the build would only prolong the
//! overload. A table that nobody asks about takes no more from the others than before. This affects only speed.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use firstlight_model::{Plan, Work};
use parking_lot::Mutex;

/// By table and by what it lacks, what its waiting queries hold.
#[derive(Default)]
pub(crate) struct AwaitedSamples(Mutex<HashMap<(String, Lack), Weak<SampleWait>>>);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lack {
    /// The table had no sample, so its only build is that of its main one, which may be of a key.
    AnySample,
    /// The query could not start from the table's sample, which may lack too many of its files.
    SampleOfRows,
}

/// A table's sample is awaited for as long as any query holds this.
pub(super) struct SampleWait;

impl AwaitedSamples {
    /// What the job of `plan` is to hold while it runs, if it gives estimates without a sample.
    pub(super) fn wait_of(&self, plan: &Plan) -> Option<Arc<SampleWait>> {
        let lacks_sample = !plan.options.blocking && plan.continuous.is_none() && !plan.scan.has_sample();
        let table = plan.sampled.as_ref().filter(|_| lacks_sample)?;
        let key = (table.name.clone(), if table.sample.is_empty() { Lack::AnySample } else { Lack::SampleOfRows });
        let mut waits = self.0.lock();
        waits.retain(|_, wait| wait.strong_count() > 0);
        let wait = waits.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| Arc::new(SampleWait));
        waits.insert(key, Arc::downgrade(&wait));
        Some(wait)
    }

    /// Whether `work` builds a sample that is awaited.
    pub(super) fn include(&self, work: &Work) -> bool {
        let Work::Sample { table, key, .. } = work else { return false };
        let is_held = |lack| self.0.lock().get(&(table.clone(), lack)).is_some_and(|wait| wait.strong_count() > 0);
        is_held(Lack::AnySample) || key.is_none() && is_held(Lack::SampleOfRows)
    }
}
