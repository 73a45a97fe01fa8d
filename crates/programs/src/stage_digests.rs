//! Detects that two attempts of a stage gave different output.
//!
//! A stage may be run twice, and each of its readers may have read either attempt. So each task sends every reader the
//! digest of its whole output, as a counter. Each reader passes on the sum of the digests that it got, as the *name* of
//! a counter. If the readers of a stage end up with two different names, they read attempts that differed, and the job
//! fails rather than give a mixed answer.

use std::collections::BTreeMap;

use firstlight_compute::Result;
use firstlight_model::Failure;
use firstlight_model::api::Counters;

use super::pairs::count;

/// The engine's own groups of counters. No program can name them, since a comma ends a group's name.
const DIGEST_GROUP: &str = ",seal";
const DIGESTS_SEEN_GROUP: &str = ",seals seen after step ";

/// The counter that carries the digest of a stage's output to one reader.
pub(super) fn digest_counter(digest: u64) -> Counters {
    Counters::from([(DIGEST_GROUP.to_owned(), BTreeMap::from([(String::new(), digest as i64)]))])
}

/// Turns the sum of the digests that one partition got from the stage after `step` into a counter's name. Partitions
/// that got the same sum then add to the same counter.
pub(super) fn forward_digests(counters: &mut Counters, step: usize) {
    for sum in counters.remove(DIGEST_GROUP).into_iter().flat_map(BTreeMap::into_values) {
        count(counters, format!("{DIGESTS_SEEN_GROUP}{step}").as_bytes(), sum.to_string().as_bytes(), 1);
    }
}

/// Removes the digests from the counters of all the partitions, and fails if they disagree.
pub(super) fn check_digests(counters: &mut Counters) -> Result<()> {
    let seen: Vec<_> = counters.extract_if(.., |group, _| group.starts_with(DIGESTS_SEEN_GROUP)).collect();
    let Some((group, _)) = seen.iter().find(|(_, sums)| sums.len() > 1) else { return Ok(()) };
    Err(Failure::Permanent(format!(
        "the program is not deterministic: the reducer of step {}, or the mapper or combiner after it, was run again \
         after a failure and gave other output; make it depend on nothing but its input",
        &group[DIGESTS_SEEN_GROUP.len()..]
    )))
}
