//! Shows a continuous job. Each published window is printed once, and a terminal shows the oldest open one below.
//!
//! Invariant: an open window is always drawn with the word PROVISIONAL, and never goes to a pipe.

use anyhow::Result;
use chrono::{DateTime, SecondsFormat, Utc};
use console::style;
use firstlight_client::{Kind, Line};
use firstlight_model::api::{Event, Provisional, Started, Window};
use serde_json::value::RawValue;

use super::answer::{self, Column, JsonValue};
use super::{Cell, PrintFormat, Screen, Table, View, counted, csv, note, print};

/// The open window takes little of the screen, so that the last final one stays in view.
const OPEN_ROWS: usize = 8;

type JsonRows = Vec<Box<RawValue>>;

/// Shows a continuous job's windows. Only `started` tells whether a job is continuous, so this wraps a view for batch
/// jobs, and delegates to that unless the job turns out to be continuous.
pub struct WindowsView {
    batch: Option<Box<dyn View>>,
    is_csv: bool,
    screen: Screen,
    columns: Vec<Column>,
    open: Option<Provisional<JsonRows>>,
    /// The latest status, such as a recovery, while it is delaying windows.
    status_note: Option<String>,
}

impl WindowsView {
    pub fn or(batch: impl View + 'static, format: PrintFormat) -> WindowsView {
        let (batch, is_csv): (Box<dyn View>, _) = (Box::new(batch), format == PrintFormat::Csv);
        WindowsView {
            batch: Some(batch),
            is_csv,
            screen: Screen::stdout(),
            columns: Vec::new(),
            open: None,
            status_note: None,
        }
    }

    /// Whether CSV output needs an extra `window_start` column, because no column identifies a row's window.
    fn adds_start(&self) -> bool {
        !self.columns.iter().any(|column| ["window_start", "window_end"].contains(&column.name.as_str()))
    }

    fn print_header(&self) -> Result<()> {
        let names = self.columns.iter().map(|column| column.name.as_str());
        let names = self.adds_start().then_some("window_start").into_iter().chain(names);
        print(self.is_csv.then(|| csv::record(names.map(|name| JsonValue::Text(name.into())))))
    }

    fn print_window(&mut self, window: &Window<JsonRows>) -> Result<()> {
        self.screen.clear()?;
        self.open = None;
        let span = format!("{} to {}", rfc3339(window.start), rfc3339(window.end));
        let Some(window_rows) = &window.rows else {
            let error =
                window.error.as_deref().unwrap_or_default().replace(|it: char| it.is_control() && it != '\n', " ");
            if self.is_csv {
                note(format!("error: window {}, from {span}, could not be computed: {error}", window.seq));
                return Ok(());
            }
            let banner = style(format!("Window {}", window.seq)).red().bold();
            return print([format!("{banner} · {span} · FAILED"), error, String::new()]);
        };
        let late =
            (window.late_records > 0).then(|| format!("{} left out", counted(window.late_records, "late record")));
        let skipped =
            window.skipped_records.map(|it| format!("{} skipped in joined tables", counted(it, "bad record")));
        let caveats = late.into_iter().chain(skipped);
        if self.is_csv {
            caveats.for_each(|caveat| note(format!("window {}: {caveat}", window.seq)));
            let start = || self.adds_start().then(|| JsonValue::Text(rfc3339(window.start))).into_iter();
            let record = |row: &Box<_>| Ok(csv::record(start().chain(answer::values(row, &self.columns)?)));
            return print(window_rows.iter().map(record).collect::<Result<Vec<_>>>()?);
        }
        let (banner, rows) = (style(format!("Window {}", window.seq)).green().bold(), counted(window.row_count, "row"));
        let mut heading = format!("{banner} · {span} · {rows}");
        caveats.for_each(|caveat| heading += &format!(" · {caveat}"));
        let table = self.table(window_rows)?;
        print([heading].into_iter().chain(table.lines().filter(|_| window.row_count > 0)).chain([String::new()]))
    }

    fn table(&self, rows: &[Box<RawValue>]) -> Result<Table> {
        let cells = |row: &Box<_>| Ok(answer::values(row, &self.columns)?.into_iter().map(Cell::from).collect());
        Ok(Table::new(self.columns.iter().map(|column| &column.name), rows.iter().map(cells).collect::<Result<_>>()?))
    }

    fn frame(&self) -> Result<Vec<String>> {
        let mut lines = Vec::new();
        if let Some(window) = self.open.as_ref().and_then(|open| open.windows.first()) {
            let room = OPEN_ROWS.min(self.screen.room().0.saturating_sub(5));
            lines.extend(self.table(&window.rows[..window.rows.len().min(room)])?.lines());
            let (banner, rows) = (style(" PROVISIONAL ").yellow().reverse().bold(), counted(window.row_count, "row"));
            lines.push(format!("{banner} {} to {} · {rows} so far", rfc3339(window.start), rfc3339(window.end)));
        }
        let progress = match &self.open {
            Some(Provisional { records, watermark: Some(watermark), .. }) => {
                format!("{} into the stream, watermark {}", counted(*records, "record"), rfc3339(*watermark))
            }
            _ => "Waiting for records".to_owned(),
        };
        lines.push(style(format!("{progress} · Ctrl-C leaves the job running")).dim().to_string());
        lines.extend(self.status_note.iter().map(|status_note| style(status_note).magenta().to_string()));
        Ok(lines)
    }
}

impl View for WindowsView {
    fn show(&mut self, line: &Line) -> Result<()> {
        self.batch.take_if(|_| line.is_continuous_start());
        if let Some(batch) = &mut self.batch {
            return batch.show(line);
        }
        match line.kind() {
            Kind::Started => {
                self.columns = answer::columns(line)?;
                let Started { warnings, .. } = serde_json::from_str(line.json())?;
                warnings.iter().for_each(|warning| note(super::escaped(format!("Warning: {warning}"))));
                self.print_header()?;
            }
            Kind::Window => self.print_window(&serde_json::from_str(line.json())?)?,
            Kind::Provisional => {
                self.open = Some(serde_json::from_str(line.json())?);
                self.status_note = None;
            }
            Kind::Status => {
                if let Event::<()>::Status { state, message, .. } = serde_json::from_str(line.json())? {
                    self.status_note = (state != "running")
                        .then(|| super::escaped(format!("{state}: {}", message.replace('\n', " "))));
                }
            }
            Kind::Stopped => return self.leave(),
            Kind::Estimate | Kind::Final | Kind::Error | Kind::Unknown => {}
        }
        self.tick()
    }

    fn tick(&mut self) -> Result<()> {
        match &mut self.batch {
            Some(batch) => batch.tick(),
            None if self.is_csv => Ok(()),
            None => Ok(self.screen.draw(&self.frame()?)?),
        }
    }

    fn advise(&mut self, advice: &str) -> Result<()> {
        self.batch.as_mut().map_or(Ok(()), |batch| batch.advise(advice))
    }

    fn stopping(&mut self) {
        self.batch.iter_mut().for_each(|batch| batch.stopping());
    }

    fn leave(&mut self) -> Result<()> {
        self.batch.as_mut().map_or_else(|| Ok(self.screen.clear()?), |batch| batch.leave())
    }
}

fn rfc3339(time: DateTime<Utc>) -> String {
    time.to_rfc3339_opts(SecondsFormat::AutoSi, true)
}
