//! A job on a terminal: a table that refreshes in place, and then the whole of the last answer.
//!
//! Invariant: an estimate always shows the word ESTIMATE and its coverage. In a small terminal, rows are dropped first.

use std::time::{Duration, Instant};

use anyhow::Result;
use console::style;
use firstlight_client::{Kind, Line};
use firstlight_model::api::Event;

use super::answer::{self, Column, ParsedAnswer};
use super::eta::Eta;
use super::{Cell, Screen, Table, View, bar, counted, grouped, note, percent, print, seconds};

/// While the table must fit the window, text is cut to this.
const WIDEST_TEXT: usize = 32;
const HEADER_LINES: usize = 2;

/// With a history below it, the table shows this many rows at most, and the history this many answers.
const EXCERPT_ROWS: usize = 8;
const HISTORY_ANSWERS: usize = 8;
const HISTORY_DECIMALS: usize = 6;

/// Draws a job's answers as they come.
pub struct Live {
    screen: Screen,
    hint: &'static str,
    began: Instant,
    job: String,
    columns: Vec<Column>,
    widths: Vec<usize>,
    latest: Option<ParsedAnswer>,
    first_estimate: Option<Duration>,
    eta: Eta,
    /// The latest status, such as a recovery, while it is delaying answers.
    status_note: Option<String>,
    /// The first row of each answer, after its time and coverage.
    history: Option<Vec<Vec<Cell>>>,
}

impl Live {
    /// `hint` says what Ctrl-C will do.
    pub fn new(hint: &'static str) -> Live {
        Live {
            screen: Screen::stdout(),
            hint,
            began: Instant::now(),
            job: String::new(),
            columns: Vec::new(),
            widths: Vec::new(),
            latest: None,
            first_estimate: None,
            eta: Eta::default(),
            status_note: None,
            history: None,
        }
    }

    /// Shows only the first few rows, even at the end, and below them how the first one converged.
    pub fn with_history(self) -> Live {
        Live { history: Some(Vec::new()), ..self }
    }

    fn record(&mut self, answer: &ParsedAnswer) -> Result<()> {
        let now = self.began.elapsed();
        self.eta.record(now, answer.event.coverage);
        self.status_note = None;
        if let Some(history) = &mut self.history {
            let read = (answer.event.coverage * 1000.0).floor() / 10.0;
            let when = [Cell::Number(now.as_millis().to_string()), Cell::Number(format!("{read:.1}%"))];
            let rows = answer.cells(&self.columns, 1)?.into_iter();
            history.extend(rows.map(|row| when.iter().cloned().chain(row.into_iter().map(abridged)).collect()));
        }
        Ok(())
    }

    fn names(&self) -> impl Iterator<Item = &str> {
        self.columns.iter().map(|column| column.name.as_str())
    }

    /// As much of the latest estimate as fits above `footer`.
    fn frame(&mut self, footer: Vec<String>) -> Result<Vec<String>> {
        let Some(answer) = &self.latest else { return Ok(footer) };
        let (height, width) = self.screen.room();
        let below = [self.history_lines(), vec![String::new()], footer, dimmed(answer.caveats(), width)].concat();
        let room = height.saturating_sub(HEADER_LINES + 1 + below.len()).min(self.rows_max());
        let clip = |row: Vec<Cell>| row.into_iter().map(|cell| cell.clipped(WIDEST_TEXT)).collect();
        let rows: Vec<_> = answer.cells(&self.columns, room)?.into_iter().map(clip).collect();
        let hidden_rows = answer.event.row_count.saturating_sub(rows.len() as u64);
        let mut table = Table::new(self.names(), rows);
        table.keep_widths(&mut self.widths);
        let hidden_columns = table.fit(width);
        Ok(table.lines().chain(and_more(hidden_rows, hidden_columns as u64)).chain(below).collect())
    }

    fn rows_max(&self) -> usize {
        if self.history.is_some() { EXCERPT_ROWS } else { usize::MAX }
    }

    fn history_lines(&self) -> Vec<String> {
        let Some(history) = self.history.as_ref().filter(|history| !history.is_empty()) else { return Vec::new() };
        // Early answers differ most, so they are thinned least. The latest is always kept.
        let last = history.len() - 1;
        let spaced = |step: usize| (step * step * last / (HISTORY_ANSWERS - 1).pow(2)).max(step);
        let kept = (0..history.len().min(HISTORY_ANSWERS)).map(|step| history[spaced(step).min(last)].clone());
        let table = Table::new(["ms", "read"].into_iter().chain(self.names()), kept.collect());
        [String::new(), "How the first row converged:".into()].into_iter().chain(table.lines()).collect()
    }

    fn running_footer(&self) -> Vec<String> {
        let now = self.began.elapsed();
        let clock = format!("{:.1} s", now.as_secs_f64());
        let clock = if now.as_secs() < 10 { clock } else { seconds(now) };
        let mut lines = match &self.latest {
            None => vec![format!("Waiting for the first answer · {clock}"), style(self.hint).dim().to_string()],
            Some(answer) => {
                let left = self.eta.time_left(now).filter(|_| self.status_note.is_none());
                let left = left.map(|left| format!(" · about {} left", whole_seconds(left))).unwrap_or_default();
                let legend = format!("± is a 95% interval · {} · job {}", self.hint, self.job);
                vec![format!("{} · {clock}{left}", self.estimate_banner(answer)), style(legend).dim().to_string()]
            }
        };
        lines.extend(self.status_note.iter().map(|status_note| style(status_note).magenta().to_string()));
        lines
    }

    fn estimate_banner(&self, answer: &ParsedAnswer) -> String {
        let bar = bar(answer.event.coverage, self.screen.room().1.saturating_sub(56).clamp(10, 30));
        format!("{} {bar} {} read", style(" ESTIMATE ").yellow().reverse().bold(), percent(answer.event.coverage))
    }

    /// Prints the answer that ends the job as ordinary output, which is not redrawn.
    fn finish(&mut self, answer: &ParsedAnswer) -> Result<()> {
        let took = seconds(self.began.elapsed());
        self.screen.clear()?;
        if !answer.is_exact && answer.event.coverage == 0.0 {
            return print([format!("Stopped after {took}, before any estimate.")]);
        }
        let rows = counted(answer.event.row_count, "row");
        let footer = if answer.is_exact {
            let first = self.first_estimate.map(|wait| format!(" · first estimate after {}", seconds(wait)));
            vec![format!("{} {rows} in {took}{}", style(" EXACT ").green().reverse().bold(), first.unwrap_or_default())]
        } else {
            let banner = format!("{} · stopped after {took}", self.estimate_banner(answer));
            vec![banner, style(format!("± is a 95% interval · {rows}")).dim().to_string()]
        };
        if answer.event.output.is_some() {
            return print(footer.into_iter().chain(answer.caveats()));
        }
        let cells = answer.cells(&self.columns, self.rows_max())?;
        let more = and_more(answer.event.row_count.saturating_sub(cells.len() as u64), 0);
        let below = [self.history_lines(), vec![String::new()], footer, dimmed(answer.caveats(), self.screen.room().1)];
        print(Table::new(self.names(), cells).lines().chain(more).chain(below.concat()))
    }
}

impl View for Live {
    fn show(&mut self, line: &Line) -> Result<()> {
        match line.kind() {
            Kind::Started => {
                self.job = line.job().unwrap_or_default().into();
                self.columns = answer::columns(line)?;
                // A job that is submitted again starts from nothing, and may have other columns.
                self.latest = None;
                self.widths.clear();
                self.eta = Eta::default();
            }
            Kind::Estimate => {
                let answer = ParsedAnswer::parse(line)?;
                self.first_estimate.get_or_insert(self.began.elapsed());
                self.record(&answer)?;
                self.latest = Some(answer);
            }
            Kind::Final | Kind::Stopped => {
                let answer = ParsedAnswer::parse(line)?;
                if answer.is_exact {
                    self.record(&answer)?;
                }
                return self.finish(&answer);
            }
            Kind::Status => {
                if let Event::<()>::Status { state, message, .. } = serde_json::from_str(line.json())? {
                    self.status_note = (state != "running")
                        .then(|| super::escaped(format!("{state}: {}", message.replace('\n', " "))));
                }
            }
            Kind::Window | Kind::Provisional | Kind::Error | Kind::Unknown => {}
        }
        self.tick()
    }

    fn tick(&mut self) -> Result<()> {
        let frame = self.frame(self.running_footer())?;
        Ok(self.screen.draw(&frame)?)
    }

    fn advise(&mut self, advice: &str) -> Result<()> {
        // The next frame is drawn below the advice, and so does not erase it.
        self.screen.clear()?;
        textwrap::wrap(advice, self.screen.room().1).iter().for_each(note);
        Ok(())
    }

    fn stopping(&mut self) {
        self.hint = "stopping (Ctrl-C again quits)";
    }

    fn leave(&mut self) -> Result<()> {
        let frame = self.frame(self.latest.iter().map(|answer| self.estimate_banner(answer)).collect())?;
        Ok(self.screen.draw(&frame)?)
    }
}

/// Shortens an exact number so that it lines up under its estimates in the history.
fn abridged(cell: Cell) -> Cell {
    let Cell::Number(digits) = cell else { return cell };
    let cut = digits.find('.').map(|point| point + 1 + HISTORY_DECIMALS).filter(|_| !digits.contains('e'));
    match cut.filter(|&cut| cut < digits.len()) {
        Some(cut) => Cell::Number(grouped(&digits[..cut]) + "…"),
        None => Cell::Number(grouped(&digits)),
    }
}

fn and_more(rows: u64, columns: u64) -> Option<String> {
    let hidden = [(rows, "more row"), (columns, "more column")].into_iter().filter(|&(count, _)| count > 0);
    let hidden: Vec<_> = hidden.map(|(count, noun)| counted(count, noun)).collect();
    (!hidden.is_empty()).then(|| style(format!("… {}", hidden.join(", "))).dim().to_string())
}

/// Dims notes and wraps them to the terminal, rather than truncating an explanation.
fn dimmed(notes: Vec<String>, width: usize) -> Vec<String> {
    let options = textwrap::Options::new(width).subsequent_indent("    ");
    notes.iter().flat_map(|note| textwrap::wrap(note, &options)).map(|line| style(line).dim().to_string()).collect()
}

/// Rounds an estimated time up to whole seconds, since it is no more precise than that.
fn whole_seconds(time: Duration) -> String {
    let whole = time.as_secs() + 1;
    if whole < 60 { format!("{whole} s") } else { seconds(Duration::from_secs(whole)) }
}
