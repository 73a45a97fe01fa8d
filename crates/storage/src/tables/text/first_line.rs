//! Compares a line at the start of a CSV file with the lines below it, to tell titles, headers and records apart.
//!
//! The one rule: a field is a *name* if all the values below it are numbers, times or booleans, and it is not of their
//! kind. It is *data* if it is of the kind of a value below it, is missing above such values, or recurs among them.

use firstlight_model::api::TextOptions;

use super::evidence::type_of_field;
use super::inference::InferredType;

/// A line is compared with this many others.
pub const COMPARED_LINES: usize = 100;

/// A header is looked for below at most this many titles.
pub const TITLES_MAX: usize = 30;

/// A record's fields, trimmed, or nothing if it is bad.
pub type Fields = Vec<String>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Number,
    Date,
    Clock,
    Boolean,
    Word,
}

/// `None` for a missing value. A postal code is a number here, although its column would be text.
fn kind_of(text: &str, options: &TextOptions) -> Option<Kind> {
    Some(match type_of_field(text, options) {
        InferredType::OnlyNulls => return None,
        InferredType::Text if text.parse::<f64>().is_err() => Kind::Word,
        InferredType::Date(_) | InferredType::Timestamp(_) => Kind::Date,
        InferredType::TimeOfDay => Kind::Clock,
        InferredType::Boolean => Kind::Boolean,
        _ => Kind::Number,
    })
}

pub fn is_word(text: &str, options: &TextOptions) -> bool {
    kind_of(text, options) == Some(Kind::Word)
}

/// The kinds of the values that one column has, a bit for each.
#[derive(Clone, Copy, Default)]
pub struct Kinds(u8);

impl Kinds {
    pub fn add(&mut self, text: &str, options: &TextOptions) {
        self.0 |= kind_of(text, options).map_or(0, |kind| 1 << kind as u8);
    }

    fn has(self, kind: Kind) -> bool {
        self.0 & 1 << kind as u8 != 0
    }

    pub fn is_typed(self) -> bool {
        self.0 != 0 && !self.has(Kind::Word)
    }
}

/// What a line's fields are, by the rule above. Words above words are neither.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Signs {
    pub has_name: bool,
    pub has_data: bool,
}

impl Signs {
    pub const HEADER: Signs = Signs { has_name: true, has_data: false };
    pub const RECORD: Signs = Signs { has_name: false, has_data: true };
    pub const NONE: Signs = Signs { has_name: false, has_data: false };

    /// Judges a line by the kinds of some `columns`.
    pub fn beside(line: &[String], columns: &[Kinds], options: &TextOptions) -> Signs {
        let mut signs = Signs::NONE;
        for (place, (text, column)) in line.iter().zip(columns).enumerate() {
            match kind_of(text, options) {
                // An index, which comes first, often has no name.
                None => signs.has_data |= column.is_typed() && (place > 0 || !text.is_empty()),
                Some(kind) if column.is_typed() && !column.has(kind) => signs.has_name = true,
                Some(kind) => signs.has_data |= kind != Kind::Word && (column.has(kind) || column.0 == 0),
            }
        }
        signs
    }

    /// Judges a line by those of the lines `below` that are as wide, and returns their kinds too.
    pub fn above(line: &[String], below: &[Fields], options: &TextOptions) -> (Signs, Vec<Kinds>) {
        let below = Vec::from_iter(below.iter().take(COMPARED_LINES).filter(|other| other.len() == line.len()));
        let mut columns = vec![Kinds::default(); line.len()];
        // Files that were joined end to end repeat their header.
        let records = || below.iter().filter(|other| **other != line);
        for other in records() {
            columns.iter_mut().zip(*other).for_each(|(column, text)| column.add(text, options));
        }
        let mut signs = Signs::beside(line, &columns, options);
        signs.has_data |= records().any(|other| line.iter().zip(*other).any(|(a, b)| !a.is_empty() && a == b));
        // By default pandas writes its row numbers first, in a column with no name.
        let is_numbered = || !below.is_empty() && below.iter().enumerate().all(|(row, it)| it[0].parse() == Ok(row));
        let is_by_pandas = line.first().is_some_and(String::is_empty) && is_numbered();
        (if is_by_pandas { Signs::HEADER } else { signs }, columns)
    }
}

/// How many of the `lines` come before the table. They are comments, or else titles above a line that is plainly a header,
/// by its signs or because it `has_known_names`.
pub fn count_titles(lines: &[Fields], has_known_names: impl Fn(&Fields) -> bool, options: &TextOptions) -> usize {
    let filled = |line: &Fields| line.iter().filter(|text| !text.is_empty()).count();
    if lines.first().is_some_and(&has_known_names) {
        return 0;
    }
    let starts_table = |&place: &usize| {
        let (above, line) = (&lines[..place], &lines[place]);
        let is_title = |title: &Fields| {
            let is_sparse = 2 * filled(title) <= filled(line) && !title[0].is_empty();
            is_remark(title) || title.len() < line.len() || is_sparse
        };
        // A header or a record may start with `#` too, but is as wide as the table.
        let are_remarks = above.iter().all(|it| is_remark(it) && (it.len() != line.len() || it[0].starts_with("sep=")));
        let is_header = || has_known_names(line) || Signs::above(line, &lines[place + 1..], options).0 == Signs::HEADER;
        let is_as_wide_as_next = lines.get(place + 1).is_none_or(|next| next.len() == line.len());
        filled(line) > 1
            && !is_remark(line)
            && is_as_wide_as_next
            && (are_remarks || (above.iter().all(is_title) && is_header()))
    };
    let readable = lines.iter().take(TITLES_MAX + 1).take_while(|line| !line.is_empty()).count();
    (1..readable).find(starts_table).unwrap_or(0)
}

/// Whether the line is a comment, Excel's `sep=;`, or empty.
pub fn is_remark(line: &Fields) -> bool {
    line.first().is_some_and(|text| text.starts_with('#') || text.starts_with("sep="))
        || line.iter().all(String::is_empty)
}
