//! Why work was taken from a node, in the form that is stored, logged, counted and shown to operators.

use std::collections::VecDeque;

use firstlight_model::NodeId;
use serde::{Deserialize, Serialize};

/// A job state keeps this many verdicts, so that it stays small when a rack is lost or a job runs for months.
const VERDICTS_KEPT: usize = 32;

macro_rules! reasons {
    ($($variant:ident, $name:literal, $meaning:literal;)*) => {
        /// Why a node is given up on, or has work taken from it.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum Reason {
            $(#[doc = $meaning] $variant,)*
        }

        impl Reason {
            /// Every reason.
            pub const ALL: &[Reason] = &[$(Reason::$variant),*];

            /// The reason's name in logs, metrics and the API.
            pub fn name(self) -> &'static str {
                match self {
                    $(Reason::$variant => $name,)*
                }
            }

            /// The reason as a clause about the node, for people.
            pub fn meaning(self) -> &'static str {
                match self {
                    $(Reason::$variant => $meaning,)*
                }
            }
        }
    };
}

reasons! {
    Exited, "exited", "its process has exited";
    LeaseExpired, "lease_expired", "its lease has expired";
    Silent, "silent", "it does not answer pings";
    Unconfirmed, "unconfirmed", "it does not confirm its assignments";
    Unreachable, "unreachable", "other nodes cannot exchange data with it";
    CutOff, "cut_off", "it cannot reach nodes, or a store, that others can";
    Starved, "starved", "it gets far less processor time than other nodes";
    SlowShuffle, "slow_shuffle", "it exchanges data far more slowly than other reducers";
    SlowReduce, "slow_reduce", "its partial result is far later than the others";
    SlowStage, "slow_stage", "it runs a stage far more slowly than other reducers";
    SlowMapping, "slow_mapping", "it maps far more slowly than other nodes";
    TaskFailed, "task_failed", "a task failed there";
    DamagedResult, "damaged_result", "rows that the reducers stored were damaged";
    Draining, "draining", "it is draining";
    Unbalanced, "unbalanced", "it has more than its share of the reducers";
}

impl Reason {
    /// Whether the node was only holding the job up. The cause may then be the partition, and move along with it.
    pub(crate) fn is_straggling(self) -> bool {
        use Reason::*;
        matches!(self, Unreachable | CutOff | Starved | SlowShuffle | SlowReduce | SlowStage)
    }
}

/// What a job did about a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remedy {
    /// Its reducers were moved to other nodes.
    ReducersMoved,
    /// Its map tasks were divided among other nodes.
    MapsMoved,
    /// Other nodes were given its chunks too.
    Speculated,
    /// Another node became the coordinator in its place.
    CoordinatorReplaced,
}

impl Remedy {
    /// The remedy's name in logs and the API.
    pub fn name(self) -> &'static str {
        match self {
            Remedy::ReducersMoved => "reducers_moved",
            Remedy::MapsMoved => "maps_moved",
            Remedy::Speculated => "speculated",
            Remedy::CoordinatorReplaced => "coordinator_replaced",
        }
    }
}

/// One thing that a job did about one node, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeVerdict {
    /// The node that lost the work.
    pub node: NodeId,
    /// Why it did.
    pub reason: Reason,
    /// What it lost.
    pub remedy: Remedy,
    /// The number of the job's cut at the time.
    pub seq: u64,
}

/// A job's latest verdicts. It is part of the job state, so it is stored with the decisions that it explains.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictLog {
    count: u64,
    latest: VecDeque<NodeVerdict>,
}

impl VerdictLog {
    pub(crate) fn push(&mut self, verdict: NodeVerdict) {
        if self.latest.len() == VERDICTS_KEPT {
            self.latest.pop_front();
        }
        self.latest.push_back(verdict);
        self.count += 1;
    }

    /// How many verdicts the job has ever reached.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The verdicts that are kept, oldest first.
    pub fn latest(&self) -> impl Iterator<Item = NodeVerdict> {
        self.latest.iter().copied()
    }
}
