use std::collections::BTreeMap;

use firstlight_compute::runs::{Limits, RunStore};
use firstlight_compute::{HashRange, Page};
use firstlight_model::api::Counters;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::pairs::{self, Collector, PageEntry};
use super::process::LineSink;
use super::sorting::SortedPairs;
use super::{spool, stage_digests};

fn page(lines: &[impl AsRef<[u8]>], partitions: u32) -> Page {
    let mut collector = Collector::default();
    lines.iter().for_each(|line| collector.take(line.as_ref()).unwrap());
    collector.page(partitions).unwrap()
}

/// Keys that share prefixes, and that hold a byte below the tab.
fn random_lines(count: usize) -> Vec<String> {
    let mut random = StdRng::seed_from_u64(1);
    let mut text = |most: usize| -> String {
        (0..random.random_range(0..=most)).map(|_| ['a', 'b', '\u{1}', ' '][random.random_range(0..4)]).collect()
    };
    (0..count).map(|_| format!("{}\t{}", text(4), text(6))).collect()
}

#[test]
fn pages_are_the_same_however_their_lines_were_grouped_and_merged() {
    let lines = random_lines(3000);
    let pages: Vec<Page> = lines.chunks(100).rev().map(|lines| page(lines, 3)).collect();
    let halves = [pairs::merge(&pages[..7]).unwrap(), pairs::merge(&pages[7..]).unwrap()];
    assert_eq!(pairs::merge(&halves).unwrap(), page(&lines, 3));
    assert_eq!(page(&["a", "a\t"], 1).rows(), 1);
}

#[test]
fn a_hot_key_stays_in_one_partition_but_not_in_one_hash() {
    let page = page(&(0..1000).map(|value| format!("hot\t{value}")).collect::<Vec<_>>(), 5);
    let shares: Vec<usize> = (0..5).map(|partition| page.within(HashRange::of(partition, 5)).rows()).collect();
    assert!(shares.contains(&1000), "{shares:?}");
    assert!(page.hashes().chunk_by(u32::eq).all(|same| same.len() <= 2));
}

#[test]
fn a_reducer_reads_every_pair_in_order_through_many_merges_and_spills() {
    let folder = tempfile::tempdir().unwrap();
    let run_store =
        RunStore::new(folder.path(), Limits { memory_bytes: 64 << 10, disk_bytes: 1 << 30, threads: 1 }).unwrap();
    let mut lines = random_lines(30_000);
    lines.extend(std::iter::repeat_n("a\tone pair, many times".to_owned(), spool::BLOB_BYTES));
    let pages: Vec<_> = lines.chunks(100).map(|lines| Ok(page(lines, 1))).collect();
    let sorted = SortedPairs::new(Box::new(pages.into_iter()), 1, &run_store, &|| Ok(())).unwrap();

    lines.sort_by(|a, b| a.split_once('\t').cmp(&b.split_once('\t')));
    let read: Vec<u8> = sorted.lines().unwrap().flat_map(Result::unwrap).collect();
    assert!(read == (lines.join("\n") + "\n").as_bytes());
    assert!(run_store.spilled_bytes() > 0);
}

#[test]
fn a_digest_sees_pairs_and_their_repeats_but_not_order_or_counters() {
    let digest = |lines: &[&str]| pairs::digest(&page(lines, 2));
    assert_eq!(digest(&["a\t1", "b\t1"]), digest(&["b\t1", "a\t1"]));
    assert_ne!(digest(&["a\t1", "b\t1"]), digest(&["a\t1", "b\t1", "b\t1"]));
    assert_ne!(digest(&["a\t1"]), digest(&["a\t2"]));
    assert_eq!(digest(&["a\t1", "a\t1"]), digest(&["a\t1"]).wrapping_mul(2));

    let counters = Counters::from([("time".into(), BTreeMap::from([("ms".into(), 17)]))]);
    let counted = pairs::page_of_counters([(0, &counters)].into_iter(), 2).unwrap();
    assert!(matches!(
        pairs::entries(&counted).next(),
        Some(PageEntry::Counter { group: b"time", name: b"ms", amount: 17 })
    ));
    assert_eq!(pairs::digest(&pairs::merge(&[page(&["a\t1"], 2), counted]).unwrap()), digest(&["a\t1"]));
}

#[test]
fn readers_that_got_different_attempts_of_a_stage_fail_the_job() {
    let verdict = |sums: [i64; 2]| {
        let mut all = Counters::new();
        for sum in sums {
            let mut counters = stage_digests::digest_counter(sum as u64);
            stage_digests::forward_digests(&mut counters, 1);
            pairs::count_all(&mut all, &counters);
        }
        stage_digests::check_digests(&mut all).map(|()| all)
    };
    assert_eq!(verdict([5, 5]), Ok(Counters::new()));
    assert!(verdict([5, 6]).unwrap_err().to_string().contains("not deterministic: the reducer of step 1"));
}
