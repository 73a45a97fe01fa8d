//! Tests of which query fails, by reservations alone, since they run without the counting allocator.
//! `tests/faults/test_isolation.py` covers real allocations.

use super::*;

const MIB: usize = 1 << 20;

fn never_pauses() -> Pause {
    Arc::new(|| Ok(()))
}

fn is_out_of_memory<T>(outcome: crate::Result<T>) -> bool {
    matches!(outcome, Err(Failure::Permanent(why)) if why.contains("ran out of memory"))
}

#[test]
fn the_largest_query_fails_and_not_the_one_that_asked_last() {
    let budget = Budget::new(512 << 20);
    let (large, small) = (budget.account(), budget.account());
    let outcome = large.run(never_pauses(), || {
        // It outgrows the node between two checks.
        large.charges.reserved_bytes.fetch_add(600 << 20, Relaxed);
        budget.0.reserved_bytes.fetch_add(600 << 20, Relaxed);
        assert!(small.run(never_pauses(), || reserve(100 * MIB)).is_ok());
        check()
    });
    assert!(is_out_of_memory(outcome));
    assert!(is_out_of_memory(large.run(never_pauses(), || Ok(()))));
    assert!(small.run(never_pauses(), || reserve(500 * MIB)).is_ok());
}

#[test]
fn a_task_that_swallows_its_stop_still_fails() {
    let account = Budget::new(512 << 20).account();
    assert!(is_out_of_memory(account.run(never_pauses(), || Ok(reserve(usize::MAX).is_ok()))));
}

#[test]
fn a_cancel_unwinds_out_of_code_that_cannot_fail() {
    let cancelled: Pause = Arc::new(|| Err(Failure::Transient("cancelled".to_owned())));
    let outcome = Budget::new(512 << 20).account().run(cancelled, || -> crate::Result<()> {
        check_or_unwind();
        unreachable!("the check unwinds")
    });
    assert!(matches!(outcome, Err(Failure::Transient(why)) if why == "cancelled"));
}

#[test]
fn a_reservation_that_is_being_withdrawn_fails_no_other_query() {
    let budget = Budget::new(512 << 20);
    // As another thread sees it when a hog's reservation has left its account, but not yet the node's sum.
    budget.0.reserved_bytes.fetch_add(1 << 40, Relaxed);
    assert!(budget.account().run(never_pauses(), || reserve(200 * MIB)).is_ok());
}

#[test]
fn the_tables_that_another_continuous_job_joins_to_only_delay_a_window() {
    let budget = Budget::new(512 << 20);
    let open = |job: &str| {
        budget
            .account()
            .owned_by(Owner { job: Some(job.parse().unwrap()), user: "ana".into(), text: "".into() })
            .for_continuous_job()
    };
    let (joining, other) = (open("0000000000000001"), open("0000000000000002"));
    joining.charges.held_bytes.fetch_add(300 << 20, Relaxed);
    let failure_in = |job: &Account, mib: u64| {
        let window = job.for_task(Spender::Step);
        window.charges.reserved_bytes.fetch_add(mib << 20, Relaxed);
        let shortage = (512 << 20, (300 + mib - 512) << 20);
        continuous::failure_of_step(&window.charges, &budget.0.accounts.lock(), shortage, String::new())
    };
    for mib in [250, 500] {
        assert!(matches!(failure_in(&other, mib), Some(Failure::Transient(_))));
        assert!(matches!(failure_in(&joining, mib), Some(Failure::Permanent(_))));
    }
    assert!(matches!(failure_in(&other, 513), Some(Failure::Permanent(_))));
}

#[test]
fn memory_that_is_in_no_account_never_fails_a_window_for_good_and_a_little_does_not_delay_it() {
    let budget = Budget::new(512 << 20);
    let window = budget.account().sibling(Spender::Step);
    window.charges.reserved_bytes.fetch_add(500 << 20, Relaxed);
    let beside = |mib: u64| {
        let shortage = (512 << 20, (500 + mib - 512) << 20);
        continuous::failure_of_step(&window.charges, &budget.0.accounts.lock(), shortage, String::new())
    };
    assert!(matches!([beside(50), beside(400)], [None, Some(Failure::Transient(_))]));
}

#[test]
fn a_window_that_does_not_fit_beside_a_larger_query_waits_and_spares_it() {
    let budget = Budget::new(512 << 20);
    let (query, continuous) = (budget.account(), budget.account().for_continuous_job());
    query.keep(300 << 20);
    query.charges.reserved_bytes.fetch_add(20 << 20, Relaxed);
    // Only reservations count here, so the window's own task stands for the rest of the heap.
    let outcome = continuous.run(never_pauses(), || {
        reserve(250 * MIB)?;
        for_one_window(0, || reserve(280 * MIB))
    });
    assert!(matches!(outcome, Err(Failure::Transient(_))) && query.run(never_pauses(), check).is_ok());
}

#[test]
fn a_shortage_costs_an_early_answer_even_if_its_job_holds_more() {
    let outcome = Budget::new(512 << 20).account().run(never_pauses(), || {
        reserve(400 * MIB)?;
        let early = [50, 200, 2000].map(|mib| for_early_answer(|| reserve(mib * MIB)));
        assert_eq!(early, [Ok(Some(())), Ok(None), Ok(None)]);
        check()
    });
    assert_eq!(outcome, Ok(()));
}

#[test]
fn a_task_of_nearly_the_whole_budget_gives_way_too() {
    let budget = Budget::new(512 << 20);
    let (first, second) = (budget.account(), budget.account());
    let outcome = first.run(never_pauses(), || {
        reserve(100 * MIB)?;
        second.run(never_pauses(), || reserve(480 * MIB))
    });
    assert_eq!(outcome, Err(contention::waiting()));
    assert!(second.run(never_pauses(), || reserve(480 * MIB)).is_ok());
}

#[test]
fn a_task_that_fits_alone_gives_way_and_runs_later() {
    let budget = Budget::new(512 << 20);
    let (first, second) = (budget.account(), budget.account());
    let outcome = first.run(never_pauses(), || {
        reserve(300 * MIB)?;
        assert_eq!(second.run(never_pauses(), || reserve(350 * MIB)), Err(contention::waiting()));
        check()
    });
    assert!(outcome.is_ok() && second.run(never_pauses(), || reserve(350 * MIB)).is_ok());
}

#[test]
fn programs_that_wait_for_memory_are_loaded_in_order_of_age() {
    let budget = Budget::new(512 << 20);
    let [holder, older, younger] = [(); 3].map(|()| budget.account());
    holder.keep(200 << 20);
    let loads = |account: &Account, mib| account.run_and_keep(never_pauses(), || reserve(mib * MIB)).is_ok();
    assert!(!loads(&older, 200) && !loads(&younger, 50) && loads(&budget.account(), 1));
    drop(holder);
    assert!(!loads(&younger, 50) && loads(&older, 200) && loads(&younger, 50));
}

#[test]
fn a_large_task_waits_until_a_failed_query_has_freed_its_memory() {
    let budget = Budget::new(512 << 20);
    let [failed, large, small] = [(); 3].map(|()| budget.account());
    failed.charges.held_bytes.fetch_add(450 << 20, Relaxed);
    failed.charges.failure.set(Failure::Permanent(String::new())).unwrap();
    large.charges.held_bytes.fetch_add(100 << 20, Relaxed);
    let waits = |account: &Account, heap_mib: u64| {
        Standing::of(&account.charges, &budget.0.accounts.lock(), 512 << 20)
            .must_wait_for_failed_queries(heap_mib << 20)
    };
    assert!(waits(&large, 550) && !waits(&large, 500) && !waits(&small, 550));
    drop(failed);
    assert!(!waits(&large, 550));
}

#[test]
fn a_younger_job_is_unloaded_for_an_older_one_whichever_came_to_the_node_first() {
    let (budget, (tell, unloaded)) = (Budget::new(512 << 20), std::sync::mpsc::channel());
    let [younger, older] = [2, 1].map(|submitted| {
        let tell = tell.clone();
        budget.account().of_job((submitted, firstlight_model::JobId(0)), move || tell.send(submitted).unwrap())
    });
    let give_way = |account: &Account| Standing::of(&account.charges, &budget.0.accounts.lock(), 512 << 20).give_way();
    younger.keep(200 << 20);
    older.keep(200 << 20);
    give_way(&younger);
    assert!(unloaded.try_recv().is_err());
    give_way(&older);
    assert_eq!(unloaded.try_recv(), Ok(2));
    assert_eq!(younger.run_and_keep(never_pauses(), || reserve(50 * MIB)), Err(contention::waiting()));
}
