//! What a job has used, as counters that only rise, and so can be added up over nodes.

use std::cell::RefCell;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A counter, or a group of them.
pub trait Counters: Copy {
    /// Combines each counter with the same one of `other`.
    fn zip(self, other: Self, combine: fn(u64, u64) -> u64) -> Self;
}

impl Counters for u64 {
    fn zip(self, other: u64, combine: fn(u64, u64) -> u64) -> u64 {
        combine(self, other)
    }
}

macro_rules! counters {
    ($(#[$about:meta])* $name:ident { $($(#[$doc:meta])* $field:ident: $kind:ty,)* }) => {
        $(#[$about])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
        pub struct $name {
            $($(#[$doc])* pub $field: $kind,)*
        }

        impl Counters for $name {
            fn zip(self, other: $name, combine: fn(u64, u64) -> u64) -> $name {
                $name { $($field: self.$field.zip(other.$field, combine),)* }
            }
        }
    };
}

counters! {
    /// What a job has used, on one node or on all. Work that was repeated counts each time.
    Usage {
        /// Processor time, with that of a user's commands.
        cpu_us: PhaseTimes,
        /// The time for which threads were at work. It is far above `cpu_us` on a machine that is short of cores.
        busy_us: PhaseTimes,
        /// Time spent waiting.
        wait_us: Waits,
        /// Rows of tables that were read, before any filter.
        rows: u64,
        /// Chunks that were not read, since an earlier job had left their output.
        reused_chunks: u64,
        /// 1 if the job gave the answer that an earlier one had left.
        reused_answers: u64,
        /// Bytes of columns that were found in memory, packed.
        memory_bytes: u64,
        /// Bytes that were read from local files, or from the cache on the node's disk.
        disk_bytes: u64,
        /// Bytes that were fetched from object stores.
        store_bytes: u64,
        /// Bytes that were given to reducers and to the coordinator, on the same node or not.
        sent_bytes: u64,
        /// Assignments, reports and requests that were sent.
        messages: u64,
        /// Bytes that were written to spills, to make room for the job.
        spilled_bytes: u64,
    }
}

counters! {
    /// Microseconds, by phase.
    PhaseTimes {
        /// Compiling the job, and reading the tables that it needs whole.
        load: u64,
        /// Reading and mapping chunks.
        map: u64,
        /// Merging, encoding and decoding what mappers send.
        shuffle: u64,
        /// Reducing partitions, and running stages.
        reduce: u64,
        /// Coordinating, and putting answers together.
        coordinate: u64,
    }
}

counters! {
    /// Microseconds, by what was waited for.
    Waits {
        /// A compute thread, which other work had.
        thread: u64,
        /// The coordinator's leave to map more: the job's turn, or its next refresh.
        turn: u64,
        /// A reducer, to take what was mapped.
        reducer: u64,
        /// An object store.
        object_store: u64,
        /// The metadata store, to take the job's state.
        metadata_store: u64,
    }
}

/// A kind of work within a job. Phases overlap, since reducers work while mappers run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "`PhaseTimes` describes each")]
pub enum WorkPhase {
    Load,
    Map,
    Shuffle,
    Reduce,
    Coordinate,
}

impl WorkPhase {
    /// Every phase, in the order of the data's way.
    pub const ALL: [WorkPhase; 5] = [Self::Load, Self::Map, Self::Shuffle, Self::Reduce, Self::Coordinate];

    /// The phase's name in JSON and in text.
    pub fn name(self) -> &'static str {
        ["load", "map", "shuffle", "reduce", "coordinate"][self as usize]
    }
}

impl PhaseTimes {
    /// The time of one phase.
    pub fn of(mut self, phase: WorkPhase) -> u64 {
        *self.of_mut(phase)
    }

    /// The time of one phase, to add to.
    pub fn of_mut(&mut self, phase: WorkPhase) -> &mut u64 {
        match phase {
            WorkPhase::Load => &mut self.load,
            WorkPhase::Map => &mut self.map,
            WorkPhase::Shuffle => &mut self.shuffle,
            WorkPhase::Reduce => &mut self.reduce,
            WorkPhase::Coordinate => &mut self.coordinate,
        }
    }

    /// The sum over the phases.
    pub fn total(self) -> u64 {
        WorkPhase::ALL.into_iter().map(|phase| self.of(phase)).sum()
    }
}

/// What a thread has counted since its meter last looked. It lets code that knows no job count for the one that it runs for.
#[derive(Default)]
pub struct Tally {
    /// The counts.
    pub usage: Usage,
    /// The processor time of a user's commands.
    pub child_cpu_us: u64,
}

thread_local! {
    static TALLY: RefCell<Tally> = RefCell::default();
}

impl Tally {
    /// Counts something for the job whose work this thread is doing, if there is one.
    pub fn add(count: impl FnOnce(&mut Tally)) {
        TALLY.with_borrow_mut(count);
    }

    /// Takes this thread's counts, and leaves zeros.
    pub fn take() -> Tally {
        TALLY.take()
    }
}
