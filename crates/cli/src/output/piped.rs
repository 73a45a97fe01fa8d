//! Output for other programs and for files: no colour, and nothing drawn twice.

use std::io::{self, Write};

use anyhow::Result;
use firstlight_client::{Kind, Line};

use super::answer::{self, Column, ParsedAnswer};
use super::{Table, View, counted, csv, note, percent, print};

/// Passes each event through as the node wrote it.
pub struct JsonLines;

impl View for JsonLines {
    fn show(&mut self, line: &Line) -> Result<()> {
        print([line.json()])
    }
}

/// Prints only the answer that ends the job. Anything else worth knowing goes to standard error.
pub struct LastAnswer {
    columns: Vec<Column>,
    print: fn(&ParsedAnswer, &[Column]) -> Result<()>,
}

impl LastAnswer {
    pub fn new(print: fn(&ParsedAnswer, &[Column]) -> Result<()>) -> Self {
        LastAnswer { columns: Vec::new(), print }
    }
}

impl View for LastAnswer {
    fn show(&mut self, line: &Line) -> Result<()> {
        match line.kind() {
            Kind::Started => self.columns = answer::columns(line)?,
            Kind::Final | Kind::Stopped => {
                let answer = ParsedAnswer::parse(line)?;
                if answer.event.output.is_none() {
                    (self.print)(&answer, &self.columns)?;
                }
                answer.caveats().iter().for_each(note);
            }
            _ => {}
        }
        Ok(())
    }
}

/// Aligned columns. An estimate has its margins, and a last line that says what it is.
pub fn print_table(answer: &ParsedAnswer, columns: &[Column]) -> Result<()> {
    let table = Table::new(columns.iter().map(|column| &column.name), answer.cells(columns, usize::MAX)?);
    print(table.lines().chain(warning(answer)))
}

/// An estimate is marked in the file, and on standard error too.
pub fn print_csv(answer: &ParsedAnswer, columns: &[Column]) -> Result<()> {
    let mut out = io::BufWriter::new(io::stdout().lock());
    csv::write(answer, columns, &mut out)?;
    out.flush()?;
    warning(answer).into_iter().for_each(note);
    Ok(())
}

fn warning(answer: &ParsedAnswer) -> Option<String> {
    let event = &answer.event;
    let mut warning =
        format!("This is an ESTIMATE: the job stopped with {} of its input read.", percent(event.coverage));
    if event.row_count > event.rows.len() as u64 {
        warning += &format!(" It holds only the first {} of {}.", event.rows.len(), counted(event.row_count, "row"));
    }
    (!answer.is_exact).then_some(warning)
}
