//! Where in the planned order a parcel ends, when nobody has asked for it.
//!
//! An interval narrows with the square root of what is read, so estimates are worth making at geometric steps. The
//! steps are ranks that every node derives alike. So the nodes' parcels add up to a prefix of the planned order, and
//! what is in one never depends on which chunks happened to finish first.

use firstlight_model::Scan;

use crate::health::peers::NARROW_NODES_MAX;
use crate::spec::RESERVE_PARCELS;
use crate::{Assignment, JobSpec, ParcelId};

/// The first round of a large scan. Fewer blocks than this seldom give an honest interval.
const FIRST_ROUND_CHUNKS: u32 = 16;

/// A parcel of this many chunks is worth its slices' fixed costs, and can still be merged in one pass.
const FULL_PARCEL_CHUNKS: u32 = 64;

/// The most that sending parcels when they are full may add to the rows that sending whole maps would shuffle.
const COMBINING_FORGONE: f32 = 0.2;

/// How eagerly a map task sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SendPolicy {
    /// When the scan reaches this rank, past which it may not go yet.
    At(u32),
    /// Each time the scan has grown by √2.
    Eager,
    /// Each time the scan has doubled. Each parcel is then as large as all before it, so little combining is lost.
    Doubling,
    /// When the coordinator asks (`Collect`), or when a parcel is full of keys that do not recur.
    WhenFull,
    /// Only when the coordinator asks, and at the map task's last chunk.
    OnRequest,
}

impl SendPolicy {
    /// A send is `costly` if the state is large, or the senders many.
    pub(super) fn of(spec: &JobSpec, usable: bool, costly: bool) -> SendPolicy {
        match (usable, costly) {
            _ if spec.is_short_scan() => SendPolicy::WhenFull,
            (true, true) => SendPolicy::WhenFull,
            // The table's blocks may never do better than its sample did, so they are not worth many estimates.
            (true, false) if spec.opens_with_sample() && !spec.stops_early => SendPolicy::WhenFull,
            (false, false) if !spec.opens_with_sample() => SendPolicy::Eager,
            _ => SendPolicy::Doubling,
        }
    }

    /// Whether a round ends after rank `last` of `scan`, and no later than rank `next`.
    pub(super) fn ends_round(self, scan: &Scan, last: u32, next: u32) -> bool {
        let (ended, begun) = (round_of(scan.len(), last), round_of(scan.len(), next));
        match self {
            SendPolicy::At(horizon) => next >= horizon,
            // The table's blocks improve on its sample only once they far outweigh it.
            _ if next < 2 * scan.sample_len() => false,
            SendPolicy::Eager => ended != begun,
            SendPolicy::Doubling => ended != begun && (ended == 0 || ended / 2 != begun / 2),
            SendPolicy::WhenFull | SendPolicy::OnRequest => false,
        }
    }

    /// Whether a parcel of `chunks` has so few `repeats` that holding it open would only take memory, and leave more to
    /// send for the next refresh. Repeats grow at most in proportion to the chunks, which bounds those of a whole map.
    pub(super) fn is_full(self, chunks: u32, repeats: f32, chunks_in_a_map: u32) -> bool {
        let part_of_a_map = (chunks as f32 / chunks_in_a_map as f32).min(1.0);
        self == SendPolicy::WhenFull && chunks >= FULL_PARCEL_CHUNKS && repeats <= COMBINING_FORGONE * part_of_a_map
    }
}

/// Whether `parcel` ends with its first chunk, to be one of the job's [`RESERVE_PARCELS`].
pub(super) fn is_for_the_reserve(spec: &JobSpec, assignment: &Assignment, parcel: ParcelId) -> bool {
    let is_wide = assignment.width as usize > NARROW_NODES_MAX && assignment.horizon.is_none();
    let is_chosen = parcel.index == 0 && parcel.map_task.is_multiple_of((assignment.width / RESERVE_PARCELS).into());
    is_wide && is_chosen && spec.keeps_a_reserve(assignment.phase)
}

/// The round that a rank is in, from zero. The first two are equal, and from then on the scan grows by √2 with each.
fn round_of(chunks: u32, rank: u32) -> u32 {
    let first = u64::from((chunks / 8).clamp(1, FIRST_ROUND_CHUNKS));
    // Squaring the ranks turns steps of √2 into steps of 2, which integers can find exactly.
    (u64::from(rank).pow(2) / first.pow(2)).checked_ilog2().map_or(0, |steps| steps.max(1))
}

#[cfg(test)]
mod tests {
    use firstlight_model::SampleLevel;

    use super::*;

    fn ends(policy: SendPolicy, chunks: u32) -> Vec<u32> {
        ends_in(policy, &Scan::new(0, 1, 0..chunks))
    }

    fn ends_in(policy: SendPolicy, scan: &Scan) -> Vec<u32> {
        (1..scan.len()).filter(|&rank| policy.ends_round(scan, rank - 1, rank)).collect()
    }

    #[test]
    fn rounds_begin_well_after_the_sample() {
        let scan = Scan::new(0, 1, 0..500).starting_with_sample(&[SampleLevel::whole(1000..1070, 1)]);
        assert_eq!(ends_in(SendPolicy::Doubling, &scan), [256, 512]);
    }

    #[test]
    fn rounds_grow_geometrically() {
        assert_eq!(ends(SendPolicy::Eager, 200), [16, 32, 46, 64, 91, 128, 182]);
        assert_eq!(ends(SendPolicy::Doubling, 200), [16, 32, 64, 128]);
        assert_eq!(ends(SendPolicy::OnRequest, 200), [0; 0]);
    }

    #[test]
    fn the_longer_the_maps_the_fewer_repeats_a_full_parcel_may_have() {
        assert!(SendPolicy::WhenFull.is_full(64, 0.1, 40) && SendPolicy::WhenFull.is_full(64, 0.001, 4000));
        assert!(!SendPolicy::WhenFull.is_full(64, 0.1, 4000) && !SendPolicy::WhenFull.is_full(64, 0.3, 40));
        assert!(!SendPolicy::WhenFull.is_full(10, 0.0, 40) && !SendPolicy::OnRequest.is_full(64, 0.0, 40));
    }

    #[test]
    fn a_small_scan_still_has_rounds() {
        assert_eq!(ends(SendPolicy::Doubling, 6), [1, 2, 4]);
    }
}
