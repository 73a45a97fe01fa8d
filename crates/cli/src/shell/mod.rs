//! `firstlight shell`: one query after another, each shown as `firstlight sql` would.
//!
//! Invariant: an interactive shell survives errors and a single Ctrl-C, which only stops the query or clears the line.

mod prompt;

use std::env;
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use clap::ValueEnum;
use firstlight_client::Client;
use firstlight_model::{Fraction, Options};
use rustyline::error::ReadlineError;
use rustyline::history::FileHistory;
use rustyline::{CompletionType, Config, Editor};
use tokio::time::timeout;

use self::prompt::{Prompt, is_complete, statements};
use crate::catalog;
use crate::connect::Remote;
use crate::output::{self, PrintFormat};
use crate::query::{LocalTables, OnInterrupt, STOP_HINT, changes_catalog, follow};
use crate::signals::{INTERRUPTED, Signals};

const HISTORY_ENTRIES_MAX: usize = 10_000;

/// The timeout for refreshing the catalog between queries. After it, completion uses the previous catalog.
const CATALOG_WAIT: Duration = Duration::from_secs(1);

const HELP: &str = r"End a query with ; and watch its estimates tighten. Ctrl-C stops it, and keeps the last one.
Tab completes names. Up and Ctrl-R go through the history. EXPLAIN before a query shows how it would run.

  \d             list the tables
  \d TABLE       list its columns
  \until 2%      stop each query once its intervals are this tight; \until off gives exact answers again
  \format csv    print answers as table, csv or jsonl
  \q             leave, as Ctrl-D does";

/// Where a shell's queries run, and how it starts out.
#[derive(clap::Args)]
pub struct Shell {
    #[command(flatten)]
    remote: Remote,
    /// Stop each query once its intervals are this tight, such as 2%
    // Off by default: see `Options::until_error` in crates/model/src/plan.rs.
    #[arg(long, value_name = "SHARE")]
    until_error: Option<Fraction>,
    /// Where to keep what was typed [default: ~/.firstlight_history]
    #[arg(long, value_name = "FILE", env = "FIRSTLIGHT_HISTORY")]
    history: Option<PathBuf>,
    #[command(flatten)]
    tables: LocalTables,
}

/// The connection, and the settings that backslash commands change.
struct ShellSession<'a> {
    client: &'a Client,
    signals: &'a Signals,
    until_error: Option<Fraction>,
    format: PrintFormat,
    is_local: bool,
}

impl Shell {
    /// Whether the queries run inside this process.
    pub fn is_local(&self) -> bool {
        self.tables.is_local(&self.remote)
    }

    pub async fn run(&self) -> Result<ExitCode> {
        let run_interactive = async |client: &Client, signals: &Signals| {
            client.follow_members();
            let session = ShellSession {
                client,
                signals,
                until_error: self.until_error,
                format: PrintFormat::Table,
                is_local: self.is_local(),
            };
            if io::stdin().is_terminal() { self.run_interactive(session).await } else { session.run_script().await }
        };
        self.tables.with_client(&self.remote, run_interactive).await
    }

    async fn run_interactive(&self, mut session: ShellSession<'_>) -> Result<ExitCode> {
        // Fetching the catalog first reports a wrong token or URL before the user has typed a query.
        let Some(tables) = session.signals.unless_interrupted(session.client.tables()).await else {
            return Ok(INTERRUPTED.into());
        };
        let config = Config::builder().max_history_size(HISTORY_ENTRIES_MAX)?.completion_type(CompletionType::List);
        let mut editor = Editor::<Prompt, FileHistory>::with_config(config.build())?;
        editor.set_helper(Some(Prompt { tables: tables? }));
        let mut history = self.history.clone().or_else(|| Some(env::home_dir()?.join(".firstlight_history")));
        if let Some(file) = &history {
            // The file does not exist on first use.
            editor.load_history(file).ok();
        }
        output::note(r"End a query with ; and type \? for help.");

        loop {
            let entry = match editor.readline(&session.prompt()) {
                Ok(entry) if entry.trim() == r"\q" => return Ok(ExitCode::SUCCESS),
                Ok(entry) => entry,
                Err(ReadlineError::Interrupted) => continue,
                Err(ReadlineError::Eof) => return Ok(ExitCode::SUCCESS),
                Err(error) => return Err(error.into()),
            };
            editor.add_history_entry(entry.trim())?;
            if let Some(Err(error)) = history.as_ref().map(|file| editor.append_history(file)) {
                output::note(format!("The history cannot be saved: {error}. Choose another file with --history."));
                history = None;
            }
            if let Err(error) = session.execute(entry.trim()).await {
                output::print_error(&error);
            }
            session.signals.reset_interrupt();
            if let Ok(Ok(tables)) = timeout(CATALOG_WAIT, session.client.tables()).await {
                editor.set_helper(Some(Prompt { tables }));
            }
        }
    }
}

impl ShellSession<'_> {
    /// Executes the statements on standard input, stopping at the first error.
    async fn run_script(mut self) -> Result<ExitCode> {
        let mut entry = String::new();
        loop {
            // Unlike `lines`, this keeps a CR, which may be part of a string.
            let has_ended = io::stdin().read_line(&mut entry)? == 0;
            if entry.trim() == r"\q" || self.signals.is_interrupted() {
                break;
            }
            if has_ended || is_complete(&entry) {
                self.execute(std::mem::take(&mut entry).trim()).await?;
            }
            if has_ended {
                break;
            }
        }
        Ok(if self.signals.is_interrupted() { INTERRUPTED.into() } else { ExitCode::SUCCESS })
    }

    /// The prompt, which includes the error bound if one is set, as a reminder that answers will be estimates.
    fn prompt(&self) -> String {
        let error = self.until_error.map(|share| format!(" ±{}%", (share.fraction() * 100.0) as f32));
        format!("firstlight{}> ", error.unwrap_or_default())
    }

    /// Executes a backslash command, or each SQL statement in `entry`.
    async fn execute(&mut self, entry: &str) -> Result<()> {
        if !entry.starts_with('\\') {
            for sql in statements(entry).0 {
                if !self.signals.is_interrupted() {
                    self.query(sql).await?;
                }
            }
            return Ok(());
        }
        match entry.trim_end_matches(';').split_whitespace().collect::<Vec<_>>()[..] {
            [r"\?"] => output::print([HELP])?,
            [r"\d" | r"\dt"] => catalog::print_tables(&self.client.tables().await?)?,
            [r"\d", name] => {
                let table = self.client.tables().await?.into_iter().find(|it| it.name.eq_ignore_ascii_case(name));
                catalog::print_columns(&table.with_context(|| format!(r"there is no table {name}; \d lists them"))?)?;
            }
            [r"\until", "off"] => self.until_error = None,
            [r"\until", share] => self.until_error = Some(share.parse().map_err(|why: String| anyhow!(why))?),
            [r"\format", name] => {
                self.format = PrintFormat::from_str(name, true).map_err(|_| anyhow!("choose table, csv or jsonl"))?
            }
            _ => bail!(r"there is no command {entry}; \? lists them"),
        }
        Ok(())
    }

    async fn query(&self, sql: String) -> Result<()> {
        let options = Options { until_error: self.until_error, ..Options::default() };
        if let Some((first, rest)) = sql.split_once(char::is_whitespace)
            && first.eq_ignore_ascii_case("explain")
            && !rest.trim_start().to_ascii_lowercase().starts_with("analy")
        {
            let explanation = self.signals.unless_interrupted(self.client.explain(rest.to_owned(), options)).await;
            return output::print(explanation.transpose()?.iter().map(|it| output::escaped(it.text.trim_end())));
        }
        if self.is_local && changes_catalog(&sql) {
            output::note("This shell has a private node, so its views and tables last only until it ends.");
        }
        let (events, mut view) = (self.client.submit(sql, options), self.format.view(STOP_HINT));
        follow(events, view.as_mut(), self.signals, OnInterrupt::Cancel(self.client)).await.map(drop)
    }
}
