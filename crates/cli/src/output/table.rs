//! Rows and columns as lines of text. Numbers line up on their decimal points, and so do their margins.

use console::{Alignment, Style, measure_text_width, pad_str, style, truncate_str};

const GAP: &str = "   ";

/// What one row has in one column.
#[derive(Clone, Debug, PartialEq)]
pub enum Cell {
    /// Text, aligned left.
    Text(String),
    /// A number, aligned right.
    Number(String),
    /// An estimate: a number, and how far off it may be, if that is known.
    Estimate(String, Option<String>),
    /// A number over the input read so far, which is no estimate of the exact one.
    SoFar(String),
    /// SQL's NULL.
    Null,
}

impl Cell {
    /// A cell of untrusted text. Control characters are escaped, so they cannot break rows or control the terminal.
    pub fn text(text: impl AsRef<str>) -> Cell {
        let mut safe = String::new();
        for c in text.as_ref().chars() {
            if c.is_control() { safe.extend(c.escape_default()) } else { safe.push(c) }
        }
        Cell::Text(safe)
    }

    /// Truncates a text cell to `width`. Numbers are never truncated.
    pub fn clipped(self, width: usize) -> Cell {
        match self {
            Cell::Text(text) => Cell::Text(truncate_str(&text, width, "…").into_owned()),
            other => other,
        }
    }
}

/// Rows under named columns.
pub struct Table {
    columns: Vec<ColumnLayout>,
    rows: Vec<Vec<Cell>>,
}

/// The widths that one column's cells need.
struct ColumnLayout {
    name: String,
    text: usize,
    value: Digits,
    margin: Option<Digits>,
    has_so_far: bool,
    least_width: usize,
}

/// The room that numbers need on each side of their decimal point.
#[derive(Clone, Copy, Default)]
struct Digits {
    whole: usize,
    fraction: usize,
}

impl Table {
    /// Lays out a table. Each row must have one cell per name.
    pub fn new(names: impl IntoIterator<Item = impl AsRef<str>>, rows: Vec<Vec<Cell>>) -> Table {
        let named = names.into_iter().enumerate();
        let columns =
            named.map(|(at, name)| ColumnLayout::fitting(name.as_ref(), rows.iter().map(|row| &row[at]))).collect();
        Table { columns, rows }
    }

    /// Makes each column at least as wide as in `widths`, and records the new widths there. This keeps the columns of a
    /// table that is redrawn from jumping about.
    pub fn keep_widths(&mut self, widths: &mut Vec<usize>) {
        self.columns.iter_mut().zip(&*widths).for_each(|(column, &width)| column.least_width = width);
        *widths = self.columns.iter().map(ColumnLayout::width).collect();
    }

    /// Drops the columns that end beyond `width`, except the first. Returns how many were dropped.
    pub fn fit(&mut self, width: usize) -> usize {
        let all = self.columns.len();
        let used = |columns: &[ColumnLayout]| columns.iter().map(|column| column.width() + GAP.len()).sum::<usize>();
        while self.columns.len() > 1 && used(&self.columns) > width + GAP.len() {
            self.columns.pop();
        }
        all - self.columns.len()
    }

    /// The names, a rule, and the rows.
    pub fn lines(&self) -> impl Iterator<Item = String> + '_ {
        let stroke = if console::user_attended() { "─" } else { "-" };
        let names = self.columns.iter().map(|column| column.pad(&style(&column.name).bold().to_string()));
        let rule = self.columns.iter().map(|column| style(stroke.repeat(column.width())).dim().to_string());
        let rows =
            self.rows.iter().map(|row| join(self.columns.iter().zip(row).map(|(column, cell)| column.render(cell))));
        [join(names), join(rule)].into_iter().chain(rows)
    }
}

fn join(cells: impl Iterator<Item = String>) -> String {
    let mut line = cells.collect::<Vec<_>>().join(GAP);
    line.truncate(line.trim_end_matches(' ').len());
    line
}

impl ColumnLayout {
    const NULL: &str = "NULL";
    const UNKNOWN_MARGIN: &str = "?";
    const SO_FAR: &str = "so far";
    const PLUS_OR_MINUS_WIDTH: usize = 3;

    fn fitting<'a>(name: &str, cells: impl Iterator<Item = &'a Cell>) -> ColumnLayout {
        let name = name.replace(char::is_control, " ");
        let mut column =
            ColumnLayout { name, text: 0, value: Digits::default(), margin: None, has_so_far: false, least_width: 0 };
        for cell in cells {
            match cell {
                Cell::Text(text) => column.text = column.text.max(measure_text_width(text)),
                Cell::Null => column.text = column.text.max(Self::NULL.len()),
                Cell::Number(number) => column.value.widen_for(number),
                Cell::SoFar(number) => {
                    column.value.widen_for(number);
                    column.has_so_far = true;
                }
                Cell::Estimate(number, margin) => {
                    column.value.widen_for(number);
                    column.margin.get_or_insert_default().widen_for(margin.as_deref().unwrap_or(Self::UNKNOWN_MARGIN));
                }
            }
        }
        column
    }

    fn margin_width(&self) -> usize {
        let for_so_far = if self.has_so_far { 1 + Self::SO_FAR.len() } else { 0 };
        self.margin.map_or(0, |margin| Self::PLUS_OR_MINUS_WIDTH + margin.width()).max(for_so_far)
    }

    fn width(&self) -> usize {
        let numbers = self.value.width() + self.margin_width();
        measure_text_width(&self.name).max(self.text).max(numbers).max(self.least_width)
    }

    fn pad(&self, text: &str) -> String {
        let side = if self.value.width() > 0 { Alignment::Right } else { Alignment::Left };
        pad_str(text, self.width(), side, None).into_owned()
    }

    fn render(&self, cell: &Cell) -> String {
        match cell {
            Cell::Text(text) => self.pad(text),
            Cell::Null => self.pad(&style(Self::NULL).dim().to_string()),
            Cell::Number(number) => self.pad(&(self.value.align(number) + &" ".repeat(self.margin_width()))),
            Cell::SoFar(number) => self.pad(&format!("{} {}", self.value.align(number), style(Self::SO_FAR).yellow())),
            Cell::Estimate(number, margin) => {
                let digits = self.margin.unwrap_or_default().align(margin.as_deref().unwrap_or(Self::UNKNOWN_MARGIN));
                let margin = Style::new().dim().apply_to(format!("± {digits}"));
                self.pad(&format!("{} {margin}", style(self.value.align(number)).yellow()))
            }
        }
    }
}

impl Digits {
    fn split(number: &str) -> (&str, &str) {
        number.split_at(number.find('.').unwrap_or(number.len()))
    }

    fn widen_for(&mut self, number: &str) {
        let (whole, fraction) = Self::split(number);
        *self = Digits { whole: self.whole.max(whole.len()), fraction: self.fraction.max(fraction.chars().count()) };
    }

    fn width(self) -> usize {
        self.whole + self.fraction
    }

    fn align(self, number: &str) -> String {
        let (whole, fraction) = Self::split(number);
        format!("{whole:>0$}{fraction:<1$}", self.whole, self.fraction)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table() -> Table {
        let estimate = |value: &str, margin: Option<&str>| Cell::Estimate(value.into(), margin.map(Into::into));
        let rows = vec![
            vec![Cell::text("東京"), estimate("12.5", Some("1.5"))],
            vec![Cell::text("a\nb"), estimate("0.125", Some("0.010"))],
            vec![Cell::Null, estimate("3", None)],
        ];
        Table::new(["city", "rate"], rows)
    }

    #[test]
    fn numbers_line_up_on_their_points() {
        let plain = |line: String| console::strip_ansi_codes(&line).trim_end().to_string();
        let rows: Vec<_> = table().lines().skip(2).map(plain).collect();
        assert_eq!(rows, ["東京   12.5   ± 1.5", "a\\nb    0.125 ± 0.010", "NULL    3     ± ?"]);
    }

    #[test]
    fn a_value_so_far_has_no_margin() {
        let table = Table::new(["ids"], vec![vec![Cell::SoFar("1,200".into())], vec![Cell::SoFar("7".into())]]);
        let rows: Vec<_> = table.lines().skip(2).map(|line| console::strip_ansi_codes(&line).into_owned()).collect();
        assert_eq!(rows, ["1,200 so far", "    7 so far"]);
    }

    #[test]
    fn a_column_fits_whole_or_not_at_all() {
        assert_eq!([21, 20, 1].map(|width| table().fit(width)), [0, 1, 1]);
    }
}
