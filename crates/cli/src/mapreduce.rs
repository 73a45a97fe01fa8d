//! `firstlight mapreduce`: a Hadoop Streaming job.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use firstlight_client::{Client, Files};
use firstlight_model::{Code, Commands, Options, Source, Step, UserProgram};

use crate::connect::Remote;
use crate::node;
use crate::output::PrintFormat;
use crate::paths::absolute;
use crate::query::{ContinuousOptions, OnInterrupt, STOP_HINT, Tuning, follow};
use crate::signals::Signals;

/// A streaming job's commands, input and output.
#[derive(clap::Args)]
pub struct MapReduce {
    /// A text file, or a folder that is read at any depth. Files may be compressed with gzip or zstd
    #[arg(long, value_name = "PATH", value_parser = absolute, required_unless_present = "stream")]
    input: Option<String>,
    /// Instead of an input, run for ever over each window of this stream. The mapper reads its records as JSON lines
    #[arg(long, value_name = "NAME", conflicts_with_all = ["input", "output"], requires = "window")]
    stream: Option<String>,
    /// How long each window is
    #[arg(long, value_name = "SPAN", value_parser = humantime::parse_duration, requires = "stream")]
    window: Option<Duration>,
    /// How often a window starts, if windows overlap
    #[arg(long, value_name = "SPAN", value_parser = humantime::parse_duration, requires = "window")]
    slide: Option<Duration>,
    /// How long after midnight a window starts, such as 6h for a shift
    #[arg(long, value_name = "SPAN", requires = "window")]
    window_offset: Option<String>,
    /// Cut windows by the clock of this time zone, such as Europe/Berlin [default: UTC]
    #[arg(long, value_name = "ZONE", requires = "window")]
    time_zone: Option<String>,
    /// Also publish the windows that have no records
    #[arg(long, requires = "window")]
    empty_windows: bool,
    /// Reads lines of the input, and writes lines of a key, a tab and a value
    #[arg(long, value_name = "CMD")]
    mapper: String,
    /// Pre-aggregates each mapper's sorted lines before they are shuffled
    // Off by default: see `Step::combiner` in crates/model/src/programs.rs.
    #[arg(long, value_name = "CMD")]
    combiner: Option<String>,
    /// Reads a partition's lines, sorted by key, and writes the result
    #[arg(long, value_name = "CMD")]
    reducer: String,
    /// Write part-* files into this new folder, which appears whole or not at all [default: print the result]
    #[arg(long, value_name = "DIR", value_parser = absolute)]
    output: Option<String>,
    /// Send a script or a data file, which commands find in their folder and on their PATH. May be repeated
    #[arg(long, value_name = "PATH")]
    file: Vec<PathBuf>,
    /// Add to the commands' environment, which is otherwise nearly empty. May be repeated
    #[arg(long, value_name = "NAME=VALUE", value_parser = variable, alias = "cmdenv")]
    env: Vec<(String, String)>,
    /// A command that neither reads nor writes for this long has hung [default: 2m]
    #[arg(long, value_name = "PERIOD", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    remote: Remote,
    /// The refresh period wanted. Each refresh runs the reducer over all that has been mapped
    #[arg(long, value_name = "PERIOD", default_value = "1s", value_parser = humantime::parse_duration)]
    every: Duration,
    #[command(flatten)]
    continuous: ContinuousOptions,
    #[command(flatten)]
    tuning: Tuning,
}

fn variable(text: &str) -> Result<(String, String), &'static str> {
    let pair = text.split_once('=').filter(|(name, _)| !name.is_empty());
    pair.map(|(name, value)| (name.into(), value.into())).ok_or("write it like LIMIT=10")
}

impl MapReduce {
    /// Runs the job, and shows its answers.
    pub async fn run(&self, format: PrintFormat) -> Result<ExitCode> {
        let (files, signals) = (self.files()?, Signals::listen()?);
        let run = async |client: &Client| {
            let options = Options { every: self.every, output: self.output.clone(), ..self.tuning.options() };
            let events = client.submit_program(self.program(), &files, self.continuous.added_to(options));
            follow(events, format.view(STOP_HINT).as_mut(), &signals, OnInterrupt::Cancel(client)).await
        };
        if !self.is_local() {
            return run(&self.remote.client()?).await;
        }
        let (node, client) = node::start_private(&signals).await?;
        let outcome = run(&client).await;
        node.shutdown().await;
        outcome
    }

    /// Whether the job runs inside this process.
    pub fn is_local(&self) -> bool {
        self.remote.named().is_none()
    }

    fn program(&self) -> UserProgram {
        let step = Step { mapper: self.mapper.clone(), combiner: self.combiner.clone(), reducer: self.reducer.clone() };
        let commands = Commands {
            steps: vec![step],
            environment: self.env.iter().cloned().collect(),
            timeout: self.timeout.unwrap_or_else(Commands::default_timeout),
            resident: false,
            files: None,
        };
        let input = match self.stream.clone().zip(self.window) {
            Some((stream, size)) => Source::Windows {
                stream,
                columns: None,
                size,
                slide: self.slide,
                offset: self.window_offset.clone(),
                time_zone: self.time_zone.clone(),
                empty_windows: self.empty_windows,
            },
            None => Source::Lines(self.input.clone().unwrap_or_default()),
        };
        UserProgram { input, code: Code::Commands(commands) }
    }

    fn files(&self) -> Result<Files> {
        let mut files = Files::new();
        for path in &self.file {
            let bytes = fs::read(path).with_context(|| format!("could not read --file {}", path.display()))?;
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_new = files.insert(name.to_string(), bytes).is_none();
            ensure!(is_new, "two files are called {name}, and both would be in one folder; rename one");
        }
        Ok(files)
    }
}
