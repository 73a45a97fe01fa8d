//! A parcel that is held as the slices that were sent stands for the same chunks, in less memory.

use super::*;

fn slice_of(run_store: &RunStore, run_set: &RunSet, lists: &ChunkLists, range: HashRange) -> Run {
    let mut writer = RunWriter::new(run_store, Purpose::Retained);
    for page in run_set.snapshot().read(range, lists).map(Result::unwrap) {
        writer.push_encoded(page.clone(), &encode(&page).unwrap()).unwrap();
    }
    writer.finish().unwrap()
}

#[test]
fn slices_replace_the_runs_once_every_hash_is_in_one() {
    for memory_bytes in [MIB, 64 * MIB] {
        let (run_store, folder) = run_store(memory_bytes, u64::MAX);
        let lists = ChunkLists::new(4000, 50_000);
        let run_set = lists.run_set(&run_store, Purpose::Mapping, 0..20);
        let before = run_store.usage(Purpose::Mapping).total_bytes();
        // The second is sent twice, as after a loss.
        for (range, runs) in [(2, 20), (0, 20), (0, 20), (1, 3)].map(|(at, runs)| (HashRange::of(at, 3), runs)) {
            run_set.note_slice(&label(0..20), range, slice_of(&run_store, &run_set, &lists, range));
            assert_eq!(run_set.snapshot().runs.len(), runs);
            lists.assert_stands_for_its_label(&run_set.snapshot());
        }
        assert!(memory_bytes == MIB || run_store.usage(Purpose::Mapping).total_bytes() < before / 2);
        assert_eq!(run_store.usage(Purpose::Retained), Usage::default());

        drop(run_set);
        assert_eq!(run_store.usage(Purpose::Mapping), Usage::default());
        assert!(spills(&folder).is_empty());
    }
}

#[test]
fn slices_of_a_run_set_that_has_since_grown_replace_nothing() {
    let (run_store, _folder) = run_store(64 * MIB, 0);
    let lists = ChunkLists::new(100, 100);
    let run_set = lists.run_set(&run_store, Purpose::Mapping, 0..3);
    let [low, high] = [0, 1].map(|partition| HashRange::of(partition, 2));
    let late = slice_of(&run_store, &run_set, &lists, low);
    run_set.note_slice(&label(0..3), low, late.clone());

    lists.add_chunk(&run_set, 3).unwrap();
    run_set.note_slice(&label(0..4), high, slice_of(&run_store, &run_set, &lists, high));
    run_set.note_slice(&label(0..3), low, late);
    lists.assert_stands_for_its_label(&run_set.snapshot());
}

#[test]
fn a_slice_that_was_evicted_replaces_nothing() {
    let (run_store, _folder) = run_store(0, u64::MAX);
    let lists = ChunkLists::new(100, 100);
    let run_set = lists.run_set(&run_store, Purpose::Mapping, 0..3);
    let slice = slice_of(&run_store, &run_set, &lists, HashRange::ALL);
    assert!(run_store.evict_a_retained_run());

    run_set.note_slice(&label(0..3), HashRange::ALL, slice);
    lists.assert_stands_for_its_label(&run_set.snapshot());
}

#[test]
fn repeats_are_counted_whether_or_not_they_have_been_merged_away() {
    for (keys, expected) in [(u64::MAX, 0.0..0.01), (30_000, 1.0..6.0)] {
        let (run_store, _folder) = run_store(MIB, u64::MAX);
        let lists = ChunkLists::new(4000, keys);
        let run_set = lists.run_set(&run_store, Purpose::Mapping, 0..20);
        let before = run_set.repeats().unwrap();
        collect(run_set.read_and_compact(&lists).1).unwrap();
        assert!([before, run_set.repeats().unwrap()].iter().all(|repeats| expected.contains(repeats)), "{before}");
    }
}
