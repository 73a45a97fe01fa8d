//! A seeded, stratified order of `0..len`: every prefix is spread evenly over the whole range, as in a scrambled van
//! der Corput sequence.
//!
//! The range is halved again and again, and the two halves take turns. So the first `2^k` picks fall one in each of
//! `2^k` equal strata. Which half goes first is drawn afresh at every split, so within its stratum each pick is
//! uniformly random, and no rhythm in a log (days, weeks, files) can line up with the order. Halves of an odd
//! stratum differ in length, which would favour the shorter one's members; so the whole range is first rotated, like a
//! wheel, by a seeded amount. Every position is then exactly as likely as any other to be in a given prefix.

use std::ops::Range;

use crate::mix;

/// The order for one seed. Either direction costs `O(log len)`, and nothing is ever materialised.
#[derive(Clone, Copy)]
pub(super) struct StratifiedOrder {
    pub(super) seed: u64,
    pub(super) len: u32,
}

#[derive(Clone, Copy)]
struct Stratum {
    start: u32,
    len: u32,
}

impl StratifiedOrder {
    /// The position that is picked `rank`-th.
    pub(super) fn position(self, mut rank: u32) -> u32 {
        let mut stratum = Stratum { start: 0, len: self.len };
        while stratum.len > 1 {
            let halves = self.halves(stratum);
            let turn = rank % 2;
            rank /= 2;
            // Of an odd stratum, the last pick goes to the longer half, whoever's turn it is.
            stratum = if rank < halves[turn as usize].len { halves[turn as usize] } else { halves[1] };
        }
        (stratum.start + self.rotation()) % self.len
    }

    /// When `position` is picked.
    pub(super) fn rank(self, position: u32) -> u32 {
        self.rank_within(Stratum { start: 0, len: self.len }, (position + self.len - self.rotation()) % self.len)
    }

    /// How many of the first `picks` are wanted, given a way to count the wanted positions in any range.
    ///
    /// Only strata that are partly wanted are looked into, so a few long ranges cost `O(log len)` each.
    pub(super) fn wanted_among(self, picks: u32, wanted_in: &impl Fn(Range<u32>) -> u32) -> u32 {
        let rotation = self.rotation();
        let rotated = |Stratum { start, len }| {
            let start = (start + rotation) % self.len;
            wanted_in(start..self.len.min(start + len)) + wanted_in(0..(start + len).saturating_sub(self.len))
        };
        self.wanted_within(Stratum { start: 0, len: self.len }, picks, &rotated)
    }

    fn wanted_within(self, stratum: Stratum, picks: u32, wanted_in: &impl Fn(Stratum) -> u32) -> u32 {
        let wanted = if picks == 0 { 0 } else { wanted_in(stratum) };
        if wanted == 0 || wanted == stratum.len || picks == stratum.len {
            return wanted.min(picks);
        }
        let [first, second] = self.halves(stratum);
        self.wanted_within(first, picks.div_ceil(2), wanted_in) + self.wanted_within(second, picks / 2, wanted_in)
    }

    fn rotation(self) -> u32 {
        (mix(self.seed, 0) % u64::from(self.len)) as u32
    }

    fn rank_within(self, stratum: Stratum, position: u32) -> u32 {
        if stratum.len <= 1 {
            return 0;
        }
        let halves = self.halves(stratum);
        let turn = u32::from(!(halves[0].start..halves[0].start + halves[0].len).contains(&position));
        (2 * self.rank_within(halves[turn as usize], position) + turn).min(stratum.len - 1)
    }

    /// The halves of a stratum, in the order of their turns.
    fn halves(self, Stratum { start, len }: Stratum) -> [Stratum; 2] {
        let draw = mix(self.seed, u64::from(start) << 32 | u64::from(len));
        let left_len = (len + (draw & 1) as u32) / 2;
        let (left, right) =
            (Stratum { start, len: left_len }, Stratum { start: start + left_len, len: len - left_len });
        if draw & 2 == 0 { [left, right] } else { [right, left] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rank_is_the_inverse_of_position() {
        for len in 1..300 {
            let spread = StratifiedOrder { seed: u64::from(len), len };
            for rank in 0..len {
                assert!(spread.position(rank) < len);
                assert_eq!(spread.rank(spread.position(rank)), rank);
            }
        }
    }

    #[test]
    fn a_prefix_has_one_pick_in_each_stratum() {
        let spread = StratifiedOrder { seed: 7, len: 4096 };
        let mut strata: Vec<u32> =
            (0..64).map(|rank| (spread.position(rank) + 4096 - spread.rotation()) % 4096 / 64).collect();
        strata.sort_unstable();
        assert_eq!(strata, (0..64).collect::<Vec<_>>());
    }

    #[test]
    fn every_position_is_as_likely_to_be_in_a_prefix() {
        let (len, picks, seeds) = (101, 10, 20_000);
        let mut hits = vec![0u32; len as usize];
        for seed in 0..seeds {
            (0..picks).for_each(|rank| hits[StratifiedOrder { seed, len }.position(rank) as usize] += 1);
        }
        let expected = seeds as f64 * f64::from(picks) / f64::from(len);
        assert!(hits.iter().all(|&hit| (f64::from(hit) / expected - 1.0).abs() < 0.1), "{hits:?}");
    }
}
