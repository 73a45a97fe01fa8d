//! Users' own programs: Hadoop Streaming commands, Python functions, and Rust that is built into the nodes.
//!
//! A user's code is not trusted to keep the laws of [`Program`], so for commands the engine keeps them itself:
//!
//! ```text
//! map      block -> mapper -> sort -> combiner -> a page of pairs
//! combine  the union of the pairs; no user's code runs, so the order of merging cannot show
//! stage    sort -> reducer -> the next step's mapper -> sort -> combiner -> pages of pairs
//! reduce   sort -> reducer -> a part of the output, or the first lines of an early answer
//! ```
//!
//! What is left to trust, that a command gives the same pairs for the same input, is checked with digests.

mod answer;
mod chain;
mod input;
mod mapreduce;
mod pairs;
mod process;
mod shell;
mod sorting;
mod spool;
#[cfg(test)]
mod tests;
mod veil;
mod watchdog;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_model::{Code, Failure, PinnedTable, Plan, Scan, Source, StageGraph, UserProgram, Work};
use firstlight_storage::tables::Table;

pub use self::input::{Batches, Reader};
use firstlight_compute::Request;
use firstlight_compute::runs::RunStore;
use firstlight_compute::windows::PaneProgram;
use firstlight_compute::{Program, Result};

const STEPS_MAX: usize = 16;
const ONE_STEP: &str =
    "over windows, a job is one mapper and one reducer, as commands or in Python; leave out the rest";

/// Nothing is known of a user's state, so it is supposed to grow with the input.
const INPUT_BYTES_FOR_A_REDUCER: u64 = 32 << 20;
const REDUCERS_MAX: u32 = 200;

/// The files that were sent with a job, by name.
pub type Files = BTreeMap<String, Bytes>;

/// What a node lends to one job's program.
pub trait Host: Send + Sync {
    /// Gives way to more urgent work, and fails if the job has ended. Call it often in long work, holding no lock.
    fn pause(&self) -> Result<()>;

    /// Adds to the job's log.
    fn log(&self, entry: String);

    /// The node's memory and disk, for runs of the program's own.
    fn space(&self) -> &RunStore;

    /// A folder for scratch files, which is emptied when the node starts.
    fn scratch(&self) -> PathBuf;
}

/// All that a user's program is made from. Every node that takes part in a job makes its own.
pub struct Setup {
    /// The job's plan.
    pub plan: Arc<Plan>,
    /// Its input.
    pub input: Reader,
    /// The node.
    pub host: Arc<dyn Host>,
}

type Factory = Arc<dyn Fn(&str, Setup) -> Result<Arc<dyn Program>> + Send + Sync>;

/// The Rust programs that a node can run, by name. Every node of a cluster must have the same.
#[derive(Clone, Default)]
pub struct Registry(BTreeMap<String, Factory>);

impl Registry {
    /// Adds a program. `make` is given the job's argument, and must depend on nothing but what it is given.
    pub fn with<P: Program + 'static>(
        mut self,
        name: &str,
        make: impl Fn(&str, Setup) -> Result<P> + Send + Sync + 'static,
    ) -> Registry {
        self.0.insert(name.to_owned(), Arc::new(move |argument, setup| Ok(Arc::new(make(argument, setup)?))));
        self
    }

    /// Plans a user's program over `table`, which is its input as it is now.
    pub fn plan(&self, program: UserProgram, table: &Arc<Table>, request: &Request) -> Result<Plan> {
        let input = Reader::new(table.clone(), &program.input)?;
        let is_continuous = matches!(program.input, Source::Windows { .. });
        let stage_graph = match &program.code {
            Code::Commands(commands) if is_continuous && commands.steps.len() == 1 => StageGraph::default(),
            _ if is_continuous => return Err(Failure::Permanent(ONE_STEP.to_owned())),
            Code::Registered { name, .. } => self.find(name).map(|_| StageGraph::default())?,
            Code::Commands(commands) if !(1..=STEPS_MAX).contains(&commands.steps.len()) => {
                return Err(Failure::Permanent(format!("a job must have from 1 to {STEPS_MAX} steps")));
            }
            Code::Commands(commands) if !commands.resident && !input.is_lines() => {
                return Err(Failure::Permanent("a command reads lines, not a table; give it a path".to_owned()));
            }
            Code::Commands(commands) => chain::stage_graph(commands.steps.len()),
        };
        let Request { options, nodes, threads, .. } = request;
        if options.until_error.is_some() {
            return Err(Failure::Permanent("only SQL has intervals; leave out until_error".to_owned()));
        }
        let blocks = 0..table.block_count();
        let maps = options.maps.unwrap_or(Scan::maps_for(*nodes, blocks.end));
        let wanted = table.summary("").bytes.div_ceil(INPUT_BYTES_FOR_A_REDUCER).min(u64::from(REDUCERS_MAX)) as u32;
        Ok(Plan {
            nonce: rand::random(),
            user: request.user.clone(),
            submitted: request.submitted,
            options: options.clone(),
            sampled: Some(PinnedTable { name: program.input.name().to_owned(), version: table.version() }),
            whole: Vec::new(),
            weight: blocks.clone().map(|block| table.weight(block)).sum(),
            scan: Scan::new(options.seed.unwrap_or_default(), maps, blocks).numbered_from(table.first_number()),
            reducers: options.reducers.unwrap_or(wanted.min(*threads)).max(1),
            stage_graph,
            has_long_lists: false,
            observed_ranks: 0,
            continuous: None,
            work: Work::Program(Box::new(program)),
        })
    }

    /// The code of `program`, which `setup`'s plan runs.
    pub fn load(&self, program: &UserProgram, files: &Files, setup: Setup) -> Result<Arc<dyn Program>> {
        match &program.code {
            Code::Commands(commands) => Ok(Arc::new(mapreduce::MapReduce::new(commands, files, setup))),
            Code::Registered { name, argument, timeout } => {
                Ok(Arc::new(watchdog::Watched::new(name, *timeout, self.find(name)?.clone(), argument.clone(), setup)?))
            }
        }
    }

    /// The code of `program`, if that is run over windows.
    pub fn load_per_window(program: &UserProgram, files: &Files, setup: Setup) -> Result<Arc<dyn PaneProgram>> {
        let Code::Commands(commands) = &program.code else { return Err(Failure::Permanent(ONE_STEP.to_owned())) };
        Ok(Arc::new(mapreduce::MapReduce::new(commands, files, setup)))
    }

    fn find(&self, name: &str) -> Result<&Factory> {
        self.0.get(name).ok_or_else(|| {
            let known: Vec<&String> = self.0.keys().collect();
            Failure::Permanent(format!(
                "this node has no program called {name:?}, only {known:?}; run a build that registers it on every node"
            ))
        })
    }
}
