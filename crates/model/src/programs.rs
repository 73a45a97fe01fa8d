//! Users' own programs, as a submit describes them and a plan keeps them. `docs/programs.md` is the guide.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::stored;

/// A job that is not SQL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UserProgram {
    /// What the program maps.
    pub input: Source,
    /// What the program runs.
    pub code: Code,
}

/// What a user's program maps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Source {
    /// The lines of a file, or of a folder that is read at any depth. The path is absolute, and the same on every node.
    Lines(String),
    /// A table of the catalog.
    Table {
        /// The table's name.
        name: String,
        /// The columns to read. None means all.
        #[serde(default)]
        columns: Option<Vec<String>>,
    },
    /// Each window of a stream in turn, for ever. A command reads its records as JSON lines.
    Windows {
        /// The stream's name.
        stream: String,
        /// The columns to read. None means all.
        #[serde(default)]
        columns: Option<Vec<String>>,
        /// How long each window is.
        #[serde(with = "humantime_serde")]
        #[schema(value_type = String)]
        size: Duration,
        /// How often one starts, if they overlap.
        #[serde(default, with = "humantime_serde")]
        #[schema(value_type = Option<String>)]
        slide: Option<Duration>,
        /// How long after midnight one starts, as a shift does.
        #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
        offset: Option<String>,
        /// The time zone by whose clock windows are cut, unless it is UTC.
        #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
        time_zone: Option<String>,
        /// Whether a window with no records is published too, with no rows.
        #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
        empty_windows: bool,
    },
}

/// The code of a user's program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Code {
    /// Commands, each run as a process.
    Commands(Commands),
    /// Rust that is built into every node.
    Registered {
        /// The name that the nodes know it by.
        name: String,
        /// Whatever it should be told.
        #[serde(default)]
        argument: String,
        /// A call that gives no sign of life for this long has hung.
        #[serde(with = "humantime_serde", default = "Commands::default_timeout")]
        #[schema(value_type = String)]
        timeout: Duration,
    },
}

/// Hadoop Streaming jobs, each of which maps the output of the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Commands {
    /// The jobs, in order.
    pub steps: Vec<Step>,
    /// Variables for the commands' environment.
    #[serde(default)]
    pub environment: BTreeMap<String, String>,
    /// A command that neither reads nor writes for this long has hung.
    #[serde(with = "humantime_serde", default = "Commands::default_timeout")]
    #[schema(value_type = String)]
    pub timeout: Duration,
    /// Whether a process serves task after task, in frames, rather than one on a plain standard input.
    // Saves starting a process for each task. Python's start took 0.14 s of CPU, which would add 35 s to a job whose
    // programs took 31 s (journal/14-programs-and-output.md). Off because an ordinary command does not read frames.
    // Turn it on for one that does and is slow to start, as the Python package does for its worker.
    #[serde(default)]
    pub resident: bool,
    /// A digest of the files that were sent with the job. The node that takes the submit sets it.
    #[serde(default)]
    pub files: Option<String>,
}

/// One round of map and reduce. Each is a command line for `/bin/sh`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// Reads lines, and writes a key, a tab and a value on each of its own.
    pub mapper: String,
    /// Reads and writes such lines. It runs once on each chunk's, sorted.
    // Can shrink the shuffle, but no gain was measured: a blocking word count shuffled 2.7 million rows with one and
    // 2.3 million without, and took more CPU (journal/14-programs-and-output.md). Off because only the user can write
    // one, and equal pairs collapse anyway. Give one when a key has many different values that it can merge.
    #[serde(default)]
    pub combiner: Option<String>,
    /// Reads all of a partition's such lines, sorted, and writes the result.
    pub reducer: String,
}

impl Source {
    /// The path, or the name of the table or the stream.
    pub fn name(&self) -> &str {
        let (Source::Lines(name) | Source::Table { name, .. } | Source::Windows { stream: name, .. }) = self;
        name
    }
}

impl Commands {
    /// The timeout of a job that names none.
    pub fn default_timeout() -> Duration {
        Duration::from_secs(120)
    }
}

impl fmt::Display for UserProgram {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let input = self.input.name();
        match &self.code {
            Code::Registered { name, argument, .. } => write!(f, "{name}({argument}) of {input}"),
            Code::Commands(commands) => {
                write!(f, "mapreduce {input}")?;
                commands.steps.iter().try_for_each(|step| write!(f, " | {} | {}", step.mapper, step.reducer))
            }
        }
    }
}
