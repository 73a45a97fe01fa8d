//! A seeded mutation fuzzer, for testing decoders that are fed from outside the process. Only tests depend on it.
//!
//! It checks that bad bytes give an error, and never a panic or a huge allocation. A trial's number is its seed, so a
//! failure repeats. The environment variable `FUZZ_TRIALS` overrides the number of trials.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// The inputs are a few kilobytes. The most that any decoder allocates on trust is one control frame, of 16 MiB.
const ALLOCATED_BYTES_MAX: u64 = 20 << 20;

/// The most inputs that are kept for further mutation.
const CORPUS_MAX: usize = 500;

/// Feeds `accepts` mutated copies of the inputs in `corpus`. Accepted copies join the corpus, so that later trials
/// reach deeper into the decoder.
///
/// # Panics
///
/// If the decoder panics or allocates too much. Also if it accepts all trials or none, since they then tested nothing.
pub fn fuzz(trials: u64, mut corpus: Vec<Vec<u8>>, mut accepts: impl FnMut(Vec<u8>) -> bool) {
    let trials = std::env::var("FUZZ_TRIALS").map_or(trials, |text| text.parse().expect("FUZZ_TRIALS is a number"));
    let mut accepted = 0;
    let mut most_bytes = 0;
    for seed in 0..trials {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut bytes = corpus.choose(random).expect("the corpus is not empty").clone();
        (0..random.random_range(1..4)).for_each(|_| mutate(&mut bytes, random));
        let mut outcome = None;
        let allocated =
            allocation_counter::measure(|| outcome = catch_unwind(AssertUnwindSafe(|| accepts(bytes.clone()))).ok());
        let is_accepted = outcome.unwrap_or_else(|| panic!("seed {seed} made it panic"));
        most_bytes = most_bytes.max(allocated.bytes_max);
        assert!(most_bytes <= ALLOCATED_BYTES_MAX, "seed {seed} made it allocate {most_bytes} bytes");
        if is_accepted {
            accepted += 1;
            corpus.extend((corpus.len() < CORPUS_MAX).then_some(bytes));
        }
    }
    println!("it accepted {accepted} of {trials}, and held {most_bytes} bytes at most");
    assert!(0 < accepted && accepted < trials, "the trials missed the decoder");
}

/// Truncates `bytes`, or deletes, repeats or overwrites a short range of them.
fn mutate(bytes: &mut Vec<u8>, random: &mut StdRng) {
    let start = random.random_range(0..=bytes.len());
    let end = bytes.len().min(start + random.random_range(1..=16));
    let huge = u64::MAX >> random.random_range(0..40);
    let overwrite: Vec<u8> = match random.random_range(0..12) {
        0 => return bytes.truncate(start),
        1 => return drop(bytes.drain(start..end)),
        2 => return drop(bytes.splice(start..start, bytes[start..end].repeat(random.random_range(1..200)))),
        // A huge length, as each of our formats would write it.
        3 => huge.to_le_bytes().into(),
        4 => (huge as u32 >> random.random_range(0..4)).to_le_bytes().into(),
        5 => postcard::to_stdvec(&huge).expect("an integer can be encoded"),
        // A small number is likely to be another valid tag of an enum.
        6..=8 => vec![random.random_range(0..6)],
        9 => vec![random.random()],
        _ => bytes.get(start).map(|byte| byte ^ (1 << random.random_range(0..8))).into_iter().collect(),
    };
    bytes[start..].iter_mut().zip(overwrite).for_each(|(byte, new)| *byte = new);
}
