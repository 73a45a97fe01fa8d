//! The blocks that are kept for reuse, which only a large node switches on.

#![expect(unsafe_code, reason = "the tests call the allocator")]

use std::alloc::{GlobalAlloc, Layout};
use std::process::Command;
use std::{env, iter, slice, thread};

use parking_lot::Mutex;
use rand::prelude::*;

use crate::hybrid_allocator::Hybrid;
use crate::recent_blocks;
use crate::spare_blocks::{OWN, SHARED};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// Runs the spare blocks' test again in a process of its own, unless this is that one. Other tests would take and add spare blocks.
fn was_run_alone() -> bool {
    const VARIABLE: &str = "FIRSTLIGHT_TEST_IS_ALONE";
    if env::var_os(VARIABLE).is_some() {
        return false;
    }
    let name = "allocator::tests::spare_blocks_serve_only_what_they_suit_within_their_limit";
    let output = Command::new(env::current_exe().unwrap()).args(["--exact", name]).env(VARIABLE, "").output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("1 passed"), "{report}");
    true
}

fn layout(bytes: usize, alignment: usize) -> Layout {
    Layout::from_size_align(bytes, alignment).unwrap()
}

/// A live block, whose bytes all equal `mark`.
struct Block {
    start: *mut u8,
    layout: Layout,
    mark: u8,
}

// SAFETY: a block has one owner, and any thread may free it.
unsafe impl Send for Block {}

impl Block {
    fn zeroed(layout: Layout) -> Block {
        // SAFETY: no test asks for zero bytes.
        Block { start: unsafe { Hybrid.alloc_zeroed(layout) }, layout, mark: 0 }
    }

    fn marked(layout: Layout, mark: u8) -> Block {
        // SAFETY: no test asks for zero bytes.
        Block::adopt(unsafe { Hybrid.alloc(layout) }, layout, mark)
    }

    fn adopt(start: *mut u8, layout: Layout, mark: u8) -> Block {
        // SAFETY: the caller got `start` for this layout.
        unsafe { start.write_bytes(mark, layout.size()) };
        Block { start, layout, mark }
    }

    fn resize(&mut self, bytes: usize) {
        let kept = bytes.min(self.layout.size());
        // SAFETY: the block is live, and has its layout.
        unsafe {
            self.start = Hybrid.realloc(self.start, self.layout, bytes);
            self.start.add(kept).write_bytes(self.mark, bytes - kept);
        }
        self.layout = layout(bytes, self.layout.align());
    }

    fn is_intact(&self) -> bool {
        // SAFETY: the block is live, and all of it has been written.
        let (bytes, usable) =
            unsafe { (slice::from_raw_parts(self.start, self.layout.size()), mimalloc::usable_size(self.start)) };
        let is_aligned = self.start.addr().is_multiple_of(self.layout.align());
        is_aligned && usable >= bytes.len() && bytes[0] == self.mark && bytes[1..] == bytes[..bytes.len() - 1]
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        // SAFETY: the block is live, and has its layout.
        unsafe { Hybrid.dealloc(self.start, self.layout) };
    }
}

#[test]
fn a_thread_reuses_32_small_blocks_of_a_class_from_the_last_freed() {
    recent_blocks::enable();
    // A thread starts to keep blocks once it has freed one.
    drop(Block::marked(layout(1, 1), 1));
    let (least, most) = (layout(97, 1), layout(112, 8));
    let mut blocks = Vec::from_iter((0..100).map(|_| Block::marked(least, 1)));
    let starts = Vec::from_iter(blocks.iter().map(|block| block.start));
    let mut reused = Vec::with_capacity(blocks.len());

    blocks.clear();
    let overaligned = recent_blocks::take(layout(112, 16));
    reused.extend(iter::from_fn(|| Some(Block::adopt(recent_blocks::take(most)?, most, 2))));

    assert_eq!(overaligned, None);
    assert!(reused.iter().map(|block| &block.start).eq(starts[..32].iter().rev()));
    assert!(reused.iter().all(Block::is_intact));
}

#[test]
fn spare_blocks_serve_only_what_they_suit_within_their_limit() {
    if was_run_alone() {
        return;
    }
    let free =
        |count: usize, bytes: usize| drop(Vec::from_iter((0..count).map(|_| Block::marked(layout(bytes, 8), 1))));
    let take_all = |bytes: usize| {
        let layout = layout(bytes, 8);
        let blocks = Vec::from_iter(iter::from_fn(|| Some(Block::adopt(SHARED.take(layout)?, layout, 2))));
        assert!(blocks.iter().all(Block::is_intact));
        blocks.len()
    };
    SHARED.set_limit(16 * MIB);
    free(8, 3 * MIB);
    assert_eq!([2 * MIB, 4 * MIB, 3 * MIB - KIB].map(take_all), [0, 0, 5]);

    free(200, 64 * KIB);
    assert_eq!(take_all(64 * KIB), 128);

    free(1, 5 * MIB);
    assert_eq!(take_all(5 * MIB), 0, "one block may take a quarter of the limit at most");

    free(3, 3 * MIB);
    SHARED.set_limit(0);
    SHARED.set_limit(16 * MIB);
    assert_eq!(take_all(3 * MIB), 0, "lowering the limit frees the blocks");

    OWN.set_limit(MIB);
    free(20, 64 * KIB);
    let take_own = || {
        let layout = layout(64 * KIB, 8);
        Vec::from_iter(iter::from_fn(|| Some(Block::adopt(OWN.take(layout)?, layout, 2)))).len()
    };
    assert_eq!(thread::spawn(take_own).join().unwrap(), 0, "a thread's own blocks serve no other");
    assert_eq!((take_all(64 * KIB), take_own()), (0, 16));
}

#[test]
fn blocks_keep_their_bytes_as_threads_come_and_go_and_the_limit_changes() {
    recent_blocks::enable();
    OWN.set_limit(200 * KIB);
    // The threads free each other's blocks, and those of threads that have ended.
    let live = Vec::from_iter((0..512).map(|_| Mutex::new(Block::zeroed(layout(1, 1)))));
    let churn = |seed: u64| {
        let mut random = StdRng::seed_from_u64(seed);
        for _ in 0..4000 {
            let sizes = [1..300, 1..300, 240..2 * KIB, 30 * KIB..80 * KIB].choose(&mut random).unwrap().clone();
            let wanted = layout(random.random_range(sizes), *[1, 8, 8, 16, 64, 4096].choose(&mut random).unwrap());
            let mut block = live.choose(&mut random).unwrap().lock();
            assert!(block.is_intact(), "{:?}", block.layout);
            match random.random_range(0..300) {
                0 => SHARED.set_limit(*[0, MIB, 32 * MIB].choose(&mut random).unwrap()),
                1..100 => block.resize(wanted.size()),
                100..200 => *block = Block::zeroed(wanted),
                _ => *block = Block::marked(wanted, random.random()),
            }
        }
    };
    for round in 0..4 {
        thread::scope(|scope| (0..4).for_each(|number| _ = scope.spawn(move || churn(4 * round + number))));
    }
    assert!(live.iter().all(|block| block.lock().is_intact()));
    SHARED.set_limit(0);
}
