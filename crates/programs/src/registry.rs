//! Plans and loads users' programs, and holds the Rust programs that are built into a node.

use std::collections::BTreeMap;
use std::sync::Arc;

use firstlight_compute::windows::PaneProgram;
use firstlight_compute::{Program, Request, Result};
use firstlight_model::{Code, Failure, Plan, Scan, Source, StageGraph, UserProgram, Work};
use firstlight_storage::tables::Table;

use super::host::{Factory, Files, Setup};
use super::input::Reader;
use super::{chain, mapreduce, watchdog};

const STEPS_MAX: usize = 16;
const ONE_STEP: &str =
    "over windows, a job is one mapper and one reducer, as commands or in Python; leave out the rest";

/// The input bytes for each reducer. Nothing is known of a user's state, so it is assumed to grow with the input.
const INPUT_BYTES_FOR_A_REDUCER: u64 = 32 << 20;
const REDUCERS_MAX: u32 = 200;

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
        let Request { options, placement, threads, .. } = request;
        if options.until_error.is_some() {
            return Err(Failure::Permanent("only SQL has intervals; leave out until_error".to_owned()));
        }
        let blocks = 0..table.block_count();
        let maps = options.maps.unwrap_or(Scan::maps_for(placement, blocks.end));
        let wanted = table.summary("").bytes.div_ceil(INPUT_BYTES_FOR_A_REDUCER).min(u64::from(REDUCERS_MAX)) as u32;
        Ok(Plan {
            nonce: rand::random(),
            digest: 0,
            user: request.user.clone(),
            submitted: request.submitted,
            options: options.clone(),
            sampled: Some(table.pin(program.input.name())),
            whole: Vec::new(),
            weight: blocks.clone().map(|block| table.weight(block)).sum(),
            scan: Scan::new(options.seed.unwrap_or_default(), maps, blocks)
                .placed_on(placement)
                .numbered_by(table.numbering()),
            reducers: options.reducers.unwrap_or(wanted.min(*threads)).max(1),
            stage_graph,
            planner: Default::default(),
            observed_ranks: 0,
            whole_weight: 0,
            branches: Vec::new(),
            freshness: Default::default(),
            statement: None,
            change: None,
            constants: Vec::new(),
            is_private: false,
            explanation: None,
            known_answer: None,
            continuous: None,
            work: Work::Program(Box::new(program)),
        })
    }

    /// Loads the code of `program`, which `setup`'s plan runs.
    pub fn load(&self, program: &UserProgram, files: &Files, setup: Setup) -> Result<Arc<dyn Program>> {
        match &program.code {
            Code::Commands(commands) => Ok(Arc::new(mapreduce::MapReduce::new(commands, files, setup))),
            Code::Registered { name, argument, timeout } => Ok(Arc::new(watchdog::WatchedProgram::new(
                name,
                *timeout,
                self.find(name)?.clone(),
                argument.clone(),
                setup,
            )?)),
        }
    }

    /// Loads the code of a `program` that is run over a stream's windows.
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
