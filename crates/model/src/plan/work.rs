//! The kinds of job: a query, a program, or the build of a sample.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Level, UserProgram};

/// What a job computes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    /// One SQL query.
    Sql(String),
    /// A user's own program.
    Program(Box<UserProgram>),
    /// Building a segment of a table's kept sample, from the scan's blocks. The pinned segments are merged into it.
    Sample {
        /// The table's name.
        table: String,
        /// The seed of the rows' ranks.
        seed: u64,
        /// The sample holds one row in this many.
        one_in: u32,
        /// How many levels the sample has.
        levels: Level,
        /// The column whose values rank the rows, if any.
        key: Option<crate::SampleKey>,
        /// What the build's pilot has decided, as the build encodes it.
        pilot: Vec<u8>,
    },
}

impl Work {
    /// Whether the code is a user's, which may block, or may not be deterministic.
    pub fn is_user_code(&self) -> bool {
        matches!(self, Work::Program(_))
    }

    /// Whether the cluster started the job for itself. No client waits for it, so it gives way to all others.
    pub fn is_upkeep(&self) -> bool {
        matches!(self, Work::Sample { .. })
    }
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Work::Sql(sql) => sql.fmt(f),
            Work::Program(program) => program.fmt(f),
            Work::Sample { table, one_in, key: Some(key), .. } => {
                write!(f, "sample 1/{one_in} of {table} by {}", key.name)
            }
            Work::Sample { table, one_in, .. } => write!(f, "sample 1/{one_in} of {table}"),
        }
    }
}
