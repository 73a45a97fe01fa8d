//! Stories of a stream that is altered, halted and resumed, and whose records expire, while its processes fail and its clocks jump.

use firstlight_sim::{Flaw, StreamPromise, run_stream};

const SEEDS: u64 = 300;

#[test]
fn no_promise_is_broken() {
    let runs = Vec::from_iter((0..SEEDS).map(|seed| run_stream(seed, None).map_err(|broken| (seed, broken)).unwrap()));
    assert!(runs.iter().any(|run| run.fenced_writes > 0 && run.outdated_takeovers > 0 && run.merges > 0));
    assert!(runs.iter().any(|run| run.rewinds > 0 && run.resumptions > run.rewinds));
}

#[test]
fn each_flaw_breaks_its_promise() {
    for (flaw, promise) in [
        (Flaw::ReplaysByLatestColumns, StreamPromise::ReplayAgrees),
        (Flaw::ForgetsFormerLateness, StreamPromise::FairTimings),
        (Flaw::BelievesTheClock, StreamPromise::NoEarlyExpiry),
        (Flaw::IgnoresPins, StreamPromise::PinsHold),
        (Flaw::ResumesPastTheTable, StreamPromise::NoRecordSkipped),
        (Flaw::ReadsAcrossBreaks, StreamPromise::NoRecordTwice),
    ] {
        assert_eq!((0..SEEDS).find_map(|seed| run_stream(seed, Some(flaw)).err()), Some(promise), "{flaw:?}");
    }
}
