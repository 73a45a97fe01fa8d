//! Formats answers and listings for terminals and pipes.
//!
//! Invariant: an estimate is never printed in a way that could pass for the exact answer.

mod answer;
mod csv;
mod eta;
mod figures;
mod layout_advice;
mod live;
mod local_times;
mod piped;
mod screen;
mod table;
mod windows;

use std::io::{self, IsTerminal, Write};

use anyhow::Result;
use firstlight_client::Line;

pub use self::figures::{grouped, percent, seconds};
pub use self::layout_advice::LayoutAdvice;
pub use self::live::Live;
pub use self::screen::{Screen, bar};
pub use self::table::{Cell, Table};
use self::windows::WindowsView;

/// How to print a job's answers.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum PrintFormat {
    /// On a terminal, refreshes in place. Otherwise just the last answer, or each window, as plain text
    Table,
    /// Just the last answer, or every window's rows, with a header
    Csv,
    /// Every event as it comes, one JSON object a line
    Jsonl,
}

impl PrintFormat {
    /// The view that prints this format to standard output. `hint` tells the user what Ctrl-C will do.
    pub fn view(self, hint: &'static str) -> Box<dyn View> {
        match self {
            PrintFormat::Table if io::stdout().is_terminal() => Box::new(WindowsView::or(Live::new(hint), self)),
            PrintFormat::Table => Box::new(WindowsView::or(piped::LastAnswer::new(piped::print_table), self)),
            PrintFormat::Csv => Box::new(WindowsView::or(piped::LastAnswer::new(piped::print_csv), self)),
            PrintFormat::Jsonl => Box::new(piped::JsonLines),
        }
    }
}

/// Renders the events of one job.
pub trait View {
    /// Takes the job's next event.
    fn show(&mut self, line: &Line) -> Result<()>;

    /// Called periodically, to redraw whatever depends on the time.
    fn tick(&mut self) -> Result<()> {
        Ok(())
    }

    /// Prints advice to standard error while the job runs. It stays on the screen.
    fn advise(&mut self, advice: &str) -> Result<()> {
        note(advice);
        Ok(())
    }

    /// Called when the user has asked for the job to stop.
    fn stopping(&mut self) {}

    /// Called when no more events will be shown, although the job may still be running.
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

/// Prints a message that is not part of the command's result to standard error.
pub fn note(text: impl AsRef<str>) {
    // If standard error is closed, there is nowhere to report that.
    writeln!(io::stderr(), "{}", escaped(text)).ok();
}

/// Prints an error, with its causes, to standard error.
pub fn print_error(error: &anyhow::Error) {
    let label = console::style("error:").for_stderr().red().bold();
    writeln!(io::stderr(), "{label} {}", escaped(format!("{error:#}"))).ok();
}

/// Escapes the control characters of a message that may quote data, so that the data cannot drive the terminal. Line
/// breaks and tabs stay.
pub fn escaped(text: impl AsRef<str>) -> String {
    let mut safe = String::new();
    for c in text.as_ref().chars() {
        if c.is_control() && !matches!(c, '\n' | '\t') { safe.extend(c.escape_default()) } else { safe.push(c) }
    }
    safe
}

/// A count with its noun: "1 row", "12,000 rows".
pub fn counted(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", grouped(&count.to_string()), if count == 1 { "" } else { "s" })
}
