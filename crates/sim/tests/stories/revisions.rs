//! Stories of a stream that is altered, halted and resumed, and whose records expire, while its processes fail and its clocks jump.

use firstlight_sim::{Flaw, GrowthFlaw, SalvageFlaw, StreamPromise, run_growth, run_salvage, run_stream};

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

#[test]
fn a_stream_follows_new_partitions_from_any_start_whatever_becomes_of_their_finder() {
    let runs = (0..SEEDS).map(|seed| run_growth(seed, None).map_err(|broken| (seed, broken)).unwrap());
    assert_eq!(runs.max(), Some(4));
    for (flaw, promise) in [
        (GrowthFlaw::DecidesDespiteGrowth, StreamPromise::WindowsAreWhole),
        (GrowthFlaw::JobIgnoresTheCount, StreamPromise::WindowsAreWhole),
        (GrowthFlaw::AddsAtTheClock, StreamPromise::FairTimings),
        (GrowthFlaw::AddsAtTheLatestOffset, StreamPromise::NoRecordSkipped),
    ] {
        assert!((0..SEEDS).any(|seed| run_growth(seed, Some(flaw)) == Err(promise)), "{flaw:?}");
    }
}

#[test]
fn a_streams_own_log_is_salvaged_and_resumed_with_each_batch_once() {
    let runs = (0..SEEDS).flat_map(|seed| run_salvage(seed, None).map_err(|broken| (seed, broken)).unwrap());
    let were_breaks = Vec::from_iter(runs);
    assert!(were_breaks.contains(&true) && were_breaks.contains(&false));
    for (flaw, promise) in [
        (SalvageFlaw::KeepsKeysOnlyInTheLog, StreamPromise::NoRecordTwice),
        (SalvageFlaw::ResumesBeforeTheSalvage, StreamPromise::NoRecordSkipped),
        (SalvageFlaw::NeverBreaks, StreamPromise::ReplayAgrees),
    ] {
        assert!((0..SEEDS).any(|seed| run_salvage(seed, Some(flaw)) == Err(promise)), "{flaw:?}");
    }
}
