//! A continuous job. Each window is printed once, to stay; on a terminal, the oldest open one is drawn below them.
//!
//! Invariant: an open window is always drawn with the word PROVISIONAL, and never goes to a pipe.

use anyhow::Result;
use chrono::{DateTime, SecondsFormat, Utc};
use console::style;
use firstlight_client::{Kind, Line};
use firstlight_model::api::{Column, Event, Provisional, Window};
use serde_json::value::RawValue;

use super::answer::{self, Value};
use super::piped::csv_record;
use super::{Cell, Format, Screen, Table, View, counted, print};

/// The open window takes little of the screen, so that the last final one stays in sight.
const OPEN_ROWS: usize = 8;

type Rows = Vec<Box<RawValue>>;

/// Shows a job as `batch` does, unless it turns out to be continuous.
pub struct Windows {
    batch: Option<Box<dyn View>>,
    is_csv: bool,
    screen: Screen,
    columns: Vec<Column>,
    open: Option<Provisional<Rows>>,
    /// Why windows are late, while they are.
    trouble: Option<String>,
}

impl Windows {
    pub fn or(batch: impl View + 'static, format: Format) -> Windows {
        let (batch, is_csv): (Box<dyn View>, _) = (Box::new(batch), format == Format::Csv);
        Windows { batch: Some(batch), is_csv, screen: Screen::stdout(), columns: Vec::new(), open: None, trouble: None }
    }

    /// In CSV, nothing else says which window a row is of.
    fn adds_start(&self) -> bool {
        !self.columns.iter().any(|column| ["window_start", "window_end"].contains(&column.name.as_str()))
    }

    fn print_header(&self) -> Result<()> {
        let names = self.columns.iter().map(|column| column.name.as_str());
        let names = self.adds_start().then_some("window_start").into_iter().chain(names);
        print(self.is_csv.then(|| csv_record(names.map(|name| Value::Text(name.into())))))
    }

    fn print_window(&mut self, window: &Window<Rows>) -> Result<()> {
        self.screen.clear()?;
        self.open = None;
        if self.is_csv {
            let start = || self.adds_start().then(|| Value::Text(moment(window.start))).into_iter();
            let record = |row: &Box<_>| Ok(csv_record(start().chain(answer::values(row, &self.columns)?)));
            return print(window.rows.iter().map(record).collect::<Result<Vec<_>>>()?);
        }
        let (banner, rows) = (style(format!("Window {}", window.seq)).green().bold(), counted(window.row_count, "row"));
        let heading = format!("{banner} · {} to {} · {rows}", moment(window.start), moment(window.end));
        let table = self.table(&window.rows)?;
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
            lines.push(format!("{banner} {} to {} · {rows} so far", moment(window.start), moment(window.end)));
        }
        let reach = match &self.open {
            Some(Provisional { records, watermark: Some(watermark), .. }) => {
                format!("{} into the stream, watermark {}", counted(*records, "record"), moment(*watermark))
            }
            _ => "Waiting for records".to_owned(),
        };
        lines.push(style(format!("{reach} · Ctrl-C leaves the job running")).dim().to_string());
        lines.extend(self.trouble.iter().map(|trouble| style(trouble).magenta().to_string()));
        Ok(lines)
    }
}

impl View for Windows {
    fn show(&mut self, line: &Line) -> Result<()> {
        self.batch.take_if(|_| line.is_continuous_start());
        if let Some(batch) = &mut self.batch {
            return batch.show(line);
        }
        match line.kind() {
            Kind::Started => {
                self.columns = answer::columns(line)?;
                self.print_header()?;
            }
            Kind::Window => self.print_window(&serde_json::from_str(line.json())?)?,
            Kind::Provisional => (self.open, self.trouble) = (Some(serde_json::from_str(line.json())?), None),
            Kind::Status => {
                if let Event::<()>::Status { state, message } = serde_json::from_str(line.json())? {
                    self.trouble = (state != "running").then(|| format!("{state}: {}", message.replace('\n', " ")));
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

    fn stopping(&mut self) {
        self.batch.iter_mut().for_each(|batch| batch.stopping());
    }

    fn leave(&mut self) -> Result<()> {
        self.batch.as_mut().map_or_else(|| Ok(self.screen.clear()?), |batch| batch.leave())
    }
}

fn moment(time: DateTime<Utc>) -> String {
    time.to_rfc3339_opts(SecondsFormat::AutoSi, true)
}
