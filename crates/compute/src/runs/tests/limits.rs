//! Limits hold, the right runs are spilled and evicted, and neither a full disk nor a damaged one gives a wrong answer.

use std::fs;

use super::*;

fn flip_a_bit(path: &PathBuf) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 4;
    fs::write(path, bytes).unwrap();
}

#[test]
fn state_many_times_the_budget_is_held_and_merged_within_it() {
    let (run_store, _folder) = run_store(MIB, u64::MAX);
    let lists = ChunkLists::new(10_000, u64::MAX);
    let run_set = RunSet::new(&run_store, Purpose::Reducing);
    for chunk in 0..60 {
        lists.add_chunk(&run_set, chunk).unwrap();
        assert!(run_store.usage(Purpose::Reducing).memory_bytes <= MIB * 3 / 4);
    }
    let snapshot = run_set.take();
    assert!(snapshot.bytes() > 10 * MIB);

    for page in snapshot.read(HashRange::ALL, &lists) {
        assert!(sizing::used_bytes(&page.unwrap()) <= 16 * KIB);
    }
    assert!(lists.largest_window_bytes.load(Relaxed) <= MIB / 16);
    assert!(lists.combined_rows.load(Relaxed) > snapshot.rows(), "that many runs take more than one pass");
}

#[test]
fn a_slice_does_not_pin_its_parent() {
    let (run_store, _folder) = run_store(1024 * MIB, 0);
    let parent = page(&ChunkLists::new(50_000, u64::MAX).rows([0]));
    let run = Run::write(&run_store, Purpose::Reducing, [Ok(parent.within(HashRange::of(3, 100)))]).unwrap();

    let held = run.read(HashRange::ALL).next().unwrap().unwrap();
    assert!(held.batch().get_array_memory_size() as u64 <= run.bytes() + KIB);
    assert!(run.bytes() < 15 * KIB);
    assert_eq!(run_store.usage(Purpose::Reducing).memory_bytes, run.bytes());
}

#[test]
fn pieces_that_share_their_parent_are_charged_for_it_until_the_last_is_spilled() {
    let (run_store, _folder) = run_store(1024 * MIB, u64::MAX);
    let rows = ChunkLists::new(100_000, u64::MAX).rows([0]);
    let parent = page(&rows);
    let (pinned, first_hash) = (sizing::Pinned::by(&parent).bytes(), parent.hashes().as_ptr());
    let run = Run::write(&run_store, Purpose::Reducing, [Ok(parent)]).unwrap();
    let held = || run_store.usage(Purpose::Reducing).memory_bytes;

    assert!(run.read(HashRange::ALL).count() > 4);
    assert_eq!(run.read(HashRange::ALL).next().unwrap().unwrap().hashes().as_ptr(), first_hash);
    assert!((pinned..pinned + 16 * KIB).contains(&held()));

    run_store.spiller()(KIB, 0.25);
    assert_eq!(held(), 0);
    assert!(collect(run.read(HashRange::ALL)).unwrap() == rows);
}

#[test]
fn pages_are_split_by_bytes_but_never_within_a_hash() {
    let (run_store, _folder) = run_store(MIB, u64::MAX);
    let length = |key: u64| if key % 500 < 2 { 20_000 } else { 1 };
    let rows: ExpectedRows = (0..2001).map(|key| ((key as u32 / 2, key), vec![7; length(key)])).collect();
    let run = Run::write(&run_store, Purpose::Reducing, [Ok(page(&rows))]).unwrap();

    assert!(collect(run.read(HashRange::ALL)).unwrap() == rows);
    for page in run.read(HashRange::ALL).map(Result::unwrap) {
        assert!(sizing::used_bytes(&page) <= 16 * KIB || page.rows() <= 2);
    }
}

#[test]
fn an_idle_writer_gives_up_its_memory_to_a_busy_run_set() {
    let (run_store, _folder) = run_store(MIB, u64::MAX);
    let lists = ChunkLists::new(10_000, u64::MAX);
    let mut idle = RunWriter::new(&run_store, Purpose::Reducing);
    idle.push(page(&lists.rows([0]))).unwrap();
    assert_eq!(run_store.usage(Purpose::Reducing).disk_bytes, 0);

    let _busy = lists.run_set(&run_store, Purpose::Mapping, 0..40);

    assert!(run_store.usage(Purpose::Reducing).memory_bytes < 40 * KIB);
    assert!(collect(idle.finish().unwrap().read(HashRange::ALL)).unwrap() == lists.rows([0]));
}

#[test]
fn retained_runs_are_evicted_oldest_first_unless_held_for_another_purpose() {
    let (run_store, _folder) = run_store(256 * KIB, 2 * MIB);
    let lists = ChunkLists::new(5000, u64::MAX);
    let parcel = |chunk: u32| lists.run_set(&run_store, Purpose::Mapping, chunk..chunk + 1).take();
    let committed = RunSet::new(&run_store, Purpose::Reducing);
    let shared = parcel(0);
    committed.absorb(&shared).unwrap();
    let shared = shared.retained();

    let retained: Vec<Snapshot> = (1..60).map(|chunk| parcel(chunk).retained()).collect();

    assert!(Purpose::ALL.iter().map(|&purpose| run_store.usage(purpose).disk_bytes).sum::<u64>() <= 2 * MIB);
    assert!(run_store.has_room_to_map());
    assert!(retained[0].is_gone() && !retained[50].is_gone() && !shared.is_gone());
    assert_eq!(run_store.evicted_runs(), retained.iter().filter(|snapshot| snapshot.is_gone()).count() as u64);
    assert_transient(collect(retained[0].read(HashRange::ALL, &lists)), "gone");
    lists.assert_stands_for_its_label(&retained[50]);
    lists.assert_stands_for_its_label(&committed.snapshot());
}

#[test]
fn maps_pause_while_reducers_still_have_room_and_resume_when_parcels_leave() {
    for disk_bytes in [0, 4 * MIB] {
        let (run_store, _folder) = run_store(MIB, disk_bytes);
        let lists = ChunkLists::new(2000, u64::MAX);
        let (open, committed) = (RunSet::new(&run_store, Purpose::Mapping), RunSet::new(&run_store, Purpose::Reducing));
        (0..).take_while(|_| run_store.has_room_to_map()).for_each(|chunk| lists.add_chunk(&open, chunk).unwrap());
        let backlog = open.label().len() as u32;

        let refused = (0..).find(|&chunk| lists.add_chunk(&committed, chunk).is_err()).unwrap();

        assert!(backlog > 2 && refused > backlog);
        assert_transient(lists.add_chunk(&committed, refused), "--disk");
        assert_eq!(committed.label(), label(0..refused));
        drop(open);
        assert!(run_store.has_room_to_map());
        committed.compact(&lists).unwrap();
        lists.add_chunk(&committed, refused).unwrap();
    }
}

#[test]
fn a_disk_that_is_really_full_evicts_retained_runs_and_then_fails_cleanly() {
    let (run_store, folder) = run_store(256 * KIB, u64::MAX);
    let lists = ChunkLists::new(5000, u64::MAX);
    let retained = lists.run_set(&run_store, Purpose::Retained, 0..8).take();
    let run_set = lists.run_set(&run_store, Purpose::Reducing, 0..1);
    for file in spills(&folder).len()..100 {
        std::os::unix::fs::symlink("/dev/full", folder.path().join(format!("{file}.spill"))).unwrap();
    }

    assert_transient((1..9).try_for_each(|chunk| lists.add_chunk(&run_set, chunk)), "is full");

    assert!(retained.is_gone());
    lists.assert_stands_for_its_label(&run_set.snapshot());
}

#[test]
fn a_compaction_that_cannot_write_changes_nothing() {
    let (run_store, folder) = run_store(0, u64::MAX);
    let lists = ChunkLists::new(5000, 2000);
    let run_set = lists.run_set(&run_store, Purpose::Reducing, 0..4);
    for file in [4, 5] {
        fs::create_dir(folder.path().join(format!("{file}.spill"))).unwrap();
    }

    run_set.compact(&lists).unwrap();
    assert!(lists.combined_rows.load(Relaxed) > 0);
    assert!(collect(run_set.read_and_compact(&lists).1).unwrap() == lists.rows(0..4));

    assert_eq!(run_set.snapshot().runs.len(), 4);
    lists.assert_stands_for_its_label(&run_set.snapshot());
}

#[test]
fn a_flipped_bit_fails_every_read_that_needs_the_page_and_no_other() {
    let (run_store, folder) = run_store(0, u64::MAX);
    let lists = ChunkLists::new(20_000, 8000);
    let run_set = lists.run_set(&run_store, Purpose::Reducing, 0..4);
    let damaged = spills(&folder).remove(0);
    flip_a_bit(&damaged);

    assert_transient(run_set.compact(&lists), "checksum");
    assert_transient(collect(run_set.read_and_compact(&lists).1), "checksum");
    assert_transient(collect(run_set.snapshot().read(HashRange::ALL, &lists)), "checksum");
    assert!(collect(run_set.snapshot().read(HashRange::of(0, 8), &lists)).is_ok());

    flip_a_bit(&damaged);
    lists.assert_stands_for_its_label(&run_set.snapshot());
}
