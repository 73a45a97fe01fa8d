//! A run set always stands for its label, and is merged neither too much nor too little.

use std::thread;

use super::*;

#[test]
fn each_reducers_range_equals_recomputing_at_any_budget() {
    for memory_bytes in [0, 256 * KIB, 4 * MIB, 1024 * MIB] {
        for lists in [
            ChunkLists::new(0, 1),
            ChunkLists::new(40, 3),
            ChunkLists::new(3000, 5000),
            ChunkLists::new(2000, u64::MAX),
        ] {
            let (run_store, _folder) = run_store(memory_bytes, u64::MAX);
            let snapshot = lists.run_set(&run_store, Purpose::Mapping, 0..23).take();
            let expected = lists.rows(0..23);
            for range in (0..7).map(|partition| HashRange::of(partition, 7)) {
                let mut share = expected.clone();
                share.retain(|(hash, _), _| (range.start..range.end).contains(&u64::from(*hash)));
                assert!(collect(snapshot.read(range, &lists)).unwrap() == share, "{memory_bytes} {range:?}");
            }
        }
    }
}

#[test]
fn snapshots_stand_for_their_labels_while_threads_add_compact_and_take() {
    for memory_bytes in [512 * KIB, 64 * MIB] {
        let (run_store, folder) = run_store(memory_bytes, u64::MAX);
        let lists = ChunkLists::new(800, 2000);
        let (open, committed) = (RunSet::new(&run_store, Purpose::Mapping), RunSet::new(&run_store, Purpose::Reducing));
        let work = |chunk: u32| {
            lists.add_chunk(&open, chunk).unwrap();
            open.compact(&lists).unwrap();
            if chunk.is_multiple_of(13) {
                lists.assert_stands_for_its_label(&open.snapshot());
            }
            if chunk.is_multiple_of(37) {
                committed.absorb(&open.take()).unwrap();
                let (label, pages) = committed.read_and_compact(&lists);
                assert!(collect(pages).unwrap() == lists.rows(label.chunks().map(|chunk| chunk.seq)));
            }
        };
        thread::scope(|scope| {
            (0..8).for_each(|first| drop(scope.spawn(move || (first..240).step_by(8).for_each(work))))
        });

        committed.absorb(&open.take()).unwrap();
        assert_eq!(committed.label(), label(0..240));
        lists.assert_stands_for_its_label(&committed.take());
        assert_eq!(Purpose::ALL.map(|purpose| run_store.usage(purpose)), [Usage::default(); 3]);
        assert!(spills(&folder).is_empty());
    }
}

#[test]
fn an_overlap_is_refused_and_changes_nothing() {
    let (run_store, _folder) = run_store(MIB, 0);
    let lists = ChunkLists::new(100, 100);
    let run_set = lists.run_set(&run_store, Purpose::Reducing, 0..3);
    let overlapping = lists.run_set(&run_store, Purpose::Reducing, 2..5).take();

    assert!(lists.add_chunk(&run_set, 1).is_err());
    assert!(run_set.absorb(&overlapping).is_err());
    assert!(run_set.snapshot().join(&overlapping).is_err());

    assert_eq!(run_set.label(), label(0..3));
    lists.assert_stands_for_its_label(&run_set.snapshot());
    let joined = run_set.take().join(&lists.run_set(&run_store, Purpose::Retained, 5..7).take()).unwrap();
    assert_eq!(joined.label().len(), 5);
    lists.assert_stands_for_its_label(&joined);
}

#[test]
fn recurring_keys_are_held_a_few_times_and_merged_at_most_twice() {
    for (draws, keys) in [(2000, 500), (2000, 20_000)] {
        let (run_store, _folder) = run_store(1024 * MIB, 0);
        let lists = ChunkLists { lists_grow: false, ..ChunkLists::new(draws, keys) };
        let run_set = RunSet::new(&run_store, Purpose::Mapping);
        let mut added_rows = 0;
        for chunk in 0..200 {
            added_rows += lists.rows([chunk]).len() as u64;
            lists.add_chunk(&run_set, chunk).unwrap();
            run_set.compact(&lists).unwrap();
            assert!(run_set.snapshot().rows() <= (3 * keys).max(8 * 500));
        }
        assert!(lists.combined_rows.load(Relaxed) <= added_rows * 2);
        lists.assert_stands_for_its_label(&run_set.take());
    }
}

#[test]
fn keys_that_never_recur_are_merged_only_to_bound_the_number_of_runs() {
    let (run_store, _folder) = run_store(4 * MIB, u64::MAX);
    let fan_in = run_store.budget().fan_in as u32;
    let lists = ChunkLists::new(200, u64::MAX);
    let run_set = RunSet::new(&run_store, Purpose::Mapping);
    for chunk in 0..8 * fan_in {
        lists.add_chunk(&run_set, chunk).unwrap();
        run_set.compact(&lists).unwrap();
        assert!(lists.combined_rows.load(Relaxed) <= if chunk < fan_in { 0 } else { u64::from(chunk + 1) * 200 });
        assert!(run_set.snapshot().runs.len() <= 2 * fan_in as usize);
    }
}

#[test]
fn a_long_compaction_is_made_in_steps_and_may_be_cut_short() {
    for interruption in ["none", "read", "take", "keep"] {
        let (run_store, _folder) = run_store(32 * MIB, u64::MAX);
        let lists = ChunkLists::new(16_000, 400_000);
        let run_set = RunSet::new(&run_store, Purpose::Reducing);
        for chunk in (0..).take_while(|_| lists.combined_rows.load(Relaxed) == 0) {
            lists.add_chunk(&run_set, chunk).unwrap();
            run_set.compact(&lists).unwrap();
        }

        assert!(lists.combined_rows.load(Relaxed) < run_set.snapshot().rows() / 2);
        lists.assert_stands_for_its_label(&run_set.snapshot());
        match interruption {
            "read" => drop(collect(run_set.read_and_compact(&lists).1).unwrap()),
            "take" => run_set.absorb(&run_set.take()).unwrap(),
            "keep" => run_set.keep(),
            _ => {}
        }
        (0..10).for_each(|_| run_set.compact(&lists).unwrap());

        let snapshot = run_set.take();
        assert_eq!(snapshot.runs.len(), 1, "{interruption}");
        assert_eq!(run_store.usage(Purpose::Reducing) == Usage::default(), interruption == "keep");
        lists.assert_stands_for_its_label(&snapshot);
    }
}

#[test]
fn a_read_compacts_only_if_it_reaches_the_end() {
    let (run_store, _folder) = run_store(8 * MIB, 0);
    let lists = ChunkLists::new(3000, 5000);
    let run_set = lists.run_set(&run_store, Purpose::Reducing, 0..5);

    run_set.read_and_compact(&lists).1.next().unwrap().unwrap();
    assert_eq!(run_set.snapshot().runs.len(), 5);

    let (read, pages) = run_set.read_and_compact(&lists);
    lists.add_chunk(&run_set, 5).unwrap();
    assert_eq!(read, label(0..5));
    assert!(collect(pages).unwrap() == lists.rows(0..5));
    assert_eq!(run_set.snapshot().runs.len(), 2);

    collect(run_set.read_and_compact(&lists).1).unwrap();
    lists.combined_rows.store(0, Relaxed);
    lists.assert_stands_for_its_label(&run_set.snapshot());
    assert_eq!(lists.combined_rows.load(Relaxed), 0);
}

#[test]
fn a_compaction_of_runs_that_were_taken_meanwhile_is_discarded() {
    let (run_store, _folder) = run_store(8 * MIB, 0);
    let lists = ChunkLists::new(100, 100);
    let run_set = lists.run_set(&run_store, Purpose::Mapping, 0..3);

    let (_, mut pages) = run_set.read_and_compact(&lists);
    pages.next().unwrap().unwrap();
    let taken = run_set.take();
    lists.add_chunk(&run_set, 3).unwrap();
    assert!(pages.next().is_none());

    lists.assert_stands_for_its_label(&taken);
    lists.assert_stands_for_its_label(&run_set.take());
}

#[test]
fn a_writer_refuses_pages_out_of_order_and_then_cannot_finish() {
    let (run_store, _folder) = run_store(MIB, 0);
    let page = page(&ChunkLists::new(100, 100).rows([0]));
    let mut writer = RunWriter::new(&run_store, Purpose::Reducing);
    writer.push(page.within(HashRange::of(1, 3))).unwrap();
    assert_transient(writer.push(page.within(HashRange::of(0, 3))), "out of order");
    assert_transient(writer.push(page.within(HashRange::of(2, 3))), "out of order");
    assert_transient(writer.finish(), "out of order");
}

#[test]
fn the_buckets_of_a_snapshot_have_each_row_once_and_are_about_equal() {
    let (run_store, _folder) = run_store(MIB, u64::MAX);
    let lists = ChunkLists::new(120_000, 1 << 40);
    let partition = page(&lists.rows([0])).within(HashRange::of(1, 2));
    let run = Run::write(&run_store, Purpose::Reducing, [Ok(partition)]).unwrap();
    let snapshot = Snapshot::new(label(0..1), run);
    let read = |bucket| collect(snapshot.read(bucket, &lists)).unwrap();
    let parts = Vec::from_iter(snapshot.buckets(2).into_iter().map(read));
    assert!(parts.len() == 2 && parts.iter().all(|part| part.len() > 29_000));
    assert!(parts.into_iter().flatten().eq(read(HashRange::ALL)));
    assert_eq!(Snapshot::default().buckets(8), [HashRange::ALL]);
}
