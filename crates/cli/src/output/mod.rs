//! What the command prints.
//!
//! Invariant: an estimate is never printed in a way that could pass for the exact answer.

mod answer;
mod figures;
mod live;
mod pace;
mod piped;
mod screen;
mod table;
mod windows;

use std::io::{self, IsTerminal, Write};

use anyhow::Result;
use firstlight_client::Line;

pub use self::figures::{grouped, percent, seconds};
pub use self::live::Live;
pub use self::screen::{Screen, bar};
pub use self::table::{Cell, Table};
use self::windows::Windows;

/// How to print a job's answers.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// On a terminal, refreshes in place. Otherwise just the last answer, or each window, as plain text
    Table,
    /// Just the last answer, or every window's rows, with a header
    Csv,
    /// Every event as it comes, one JSON object a line
    Jsonl,
}

impl Format {
    /// What prints in this format to standard output. `hint` says what Ctrl-C will do.
    pub fn view(self, hint: &'static str) -> Box<dyn View> {
        match self {
            Format::Table if io::stdout().is_terminal() => Box::new(Windows::or(Live::new(hint), self)),
            Format::Table => Box::new(Windows::or(piped::LastAnswer::new(piped::print_table), self)),
            Format::Csv => Box::new(Windows::or(piped::LastAnswer::new(piped::print_csv), self)),
            Format::Jsonl => Box::new(piped::JsonLines),
        }
    }
}

/// Shows one job.
pub trait View {
    /// Takes the job's next event.
    fn show(&mut self, line: &Line) -> Result<()>;

    /// Says that time has passed.
    fn tick(&mut self) -> Result<()> {
        Ok(())
    }

    /// Says that the job has been asked to stop.
    fn stopping(&mut self) {}

    /// Says that no more events will come, though the job may go on.
    fn leave(&mut self) -> Result<()> {
        Ok(())
    }
}

/// Prints lines to standard output. Unlike `println!`, it returns an error if the reader has gone.
pub fn print(lines: impl IntoIterator<Item = impl AsRef<str>>) -> Result<()> {
    let mut out = io::BufWriter::new(io::stdout().lock());
    lines.into_iter().try_for_each(|line| writeln!(out, "{}", line.as_ref()))?;
    Ok(out.flush()?)
}

/// Prints what is not the command's result to standard error.
pub fn note(text: impl AsRef<str>) {
    // With standard error gone there is nowhere left to complain.
    writeln!(io::stderr(), "{}", text.as_ref()).ok();
}

/// Prints an error, with its causes, to standard error.
pub fn complain(error: &anyhow::Error) {
    note(format!("{} {error:#}", console::style("error:").for_stderr().red().bold()));
}

/// A count with its noun: "1 row", "12,000 rows".
pub fn counted(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", grouped(&count.to_string()), if count == 1 { "" } else { "s" })
}
