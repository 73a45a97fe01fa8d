//! Where in the planned order a parcel ends, when nobody has asked for it.
//!
//! An interval narrows with the square root of what is read, so estimates are worth making at geometric steps. The
//! steps are ranks that every node derives alike. So the nodes' parcels add up to a prefix of the planned order, and
//! what is in one never depends on which chunks happened to finish first.

/// The first round of a large scan. Fewer blocks than this seldom give an honest interval.
const FIRST_ROUND_CHUNKS: u32 = 16;

/// How eagerly a shift sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pace {
    /// At the job's horizon.
    At(u32),
    /// Each time the scan has grown by √2.
    Eager,
    /// Each time it has doubled. All the sends together then lose little combining.
    Doubling,
    /// Only when collected, and at the end.
    OnRequest,
}

impl Pace {
    /// A send is `costly` if the state is large, or the senders many.
    pub(super) fn of(settled: bool, costly: bool) -> Pace {
        match (settled, costly) {
            (false, false) => Pace::Eager,
            (false, true) | (true, false) => Pace::Doubling,
            (true, true) => Pace::OnRequest,
        }
    }

    /// Whether a round ends after rank `last`, and no later than rank `next`, in a scan of `chunks`.
    pub(super) fn ends_round(self, chunks: u32, last: u32, next: u32) -> bool {
        let (ended, begun) = (round_of(chunks, last), round_of(chunks, next));
        match self {
            Pace::At(horizon) => next >= horizon,
            Pace::Eager => ended != begun,
            Pace::Doubling => ended != begun && (ended == 0 || ended / 2 != begun / 2),
            Pace::OnRequest => false,
        }
    }
}

/// The round that a rank is in, from zero. The first two are equal, and from then on the scan grows by √2 with each.
pub(super) fn round_of(chunks: u32, rank: u32) -> u32 {
    let first = u64::from((chunks / 8).clamp(1, FIRST_ROUND_CHUNKS));
    // Squaring the ranks turns steps of √2 into steps of 2, which integers can find exactly.
    (u64::from(rank).pow(2) / first.pow(2)).checked_ilog2().map_or(0, |steps| steps.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ends(pace: Pace, chunks: u32) -> Vec<u32> {
        (1..chunks).filter(|&rank| pace.ends_round(chunks, rank - 1, rank)).collect()
    }

    #[test]
    fn rounds_grow_geometrically() {
        assert_eq!(ends(Pace::Eager, 200), [16, 32, 46, 64, 91, 128, 182]);
        assert_eq!(ends(Pace::Doubling, 200), [16, 32, 64, 128]);
        assert_eq!(ends(Pace::OnRequest, 200), [0; 0]);
    }

    #[test]
    fn a_small_scan_still_has_rounds() {
        assert_eq!(ends(Pace::Doubling, 6), [1, 2, 4]);
    }
}
