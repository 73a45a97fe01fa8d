//! Gathers what a column's values show: its type, its notation, and any stray value that has made it text.

use arrow::datatypes::{DataType, Field};
use firstlight_model::api::TextOptions;

use super::SHOWN_CHARACTERS;
use super::inference::InferredType;
use super::json::{JsonValue, for_each_item, for_each_member};
use super::lookalikes::{Layouts, Lookalike, is_lettered_code, lookalike_of};
use super::number_forms::{is_grouped, is_quantity, number_readings};
use super::spelling::{date_pattern, is_given_null, is_usual_null};
use super::sql_forms::is_code;
use super::time_forms::{by_pattern, date_readings, time_of_day, with_any_zone};
use crate::tables::dialect::{Conventions, Notation};

/// JSON that is nested deeper than this stays text, well within what a plan and a Parquet file may hold.
const DEPTH_MAX: usize = 8;

/// Objects that have more keys than this between them are no records, and stay text.
const MEMBERS_MAX: usize = 256;

/// Once a column has this many more words than values, the rest of its block is not examined.
const WORDS_LEAD_MAX: u64 = 100;

/// What has been seen of one column, or of one place in nested JSON.
#[derive(Clone, Default)]
pub struct Evidence {
    /// The type of the scalars where a point is taken for the decimal mark if it can be, and where a comma is.
    types: [InferredType; 2],
    notation: Notation,
    has_point: bool,
    has_comma: bool,
    nested: Option<Nested>,
    /// How many values are not meant as text, and how many are.
    values: u64,
    words: u64,
    /// How many of the `words` look like amounts or times all the same.
    lookalikes: u64,
    /// Those of the `values` and the `lookalikes`.
    layouts: Layouts,
    /// Whether it has digits that are plainly a code, such as `00501`.
    has_code: bool,
    /// Whether it has a code of digits and capitals, such as `85123A`.
    has_lettered_code: bool,
    /// The first value that only text can hold, and the position of its file.
    stray: Option<(String, usize)>,
}

#[derive(Clone)]
enum Nested {
    List(Box<Evidence>),
    Struct(Vec<(String, Evidence)>),
    /// No one type holds the values.
    Irregular,
}

/// The type of a field of CSV by itself, in whichever notation gives it one. A missing value has none.
pub fn type_of_field(text: &str, options: &TextOptions) -> InferredType {
    let mut evidence = Evidence::default();
    evidence.observe_field(text, options);
    evidence.types[0]
}

impl Evidence {
    /// Takes in a value that has only SQL's own forms, as that of a partition folder does.
    pub fn observe(&mut self, text: Option<&str>) {
        if let Some(text) = text.filter(|text| !text.is_empty()) {
            self.widen([InferredType::of(text); 2]);
        }
    }

    /// Takes in a field of CSV.
    pub fn observe_field(&mut self, text: &str, options: &TextOptions) {
        let text = text.trim_ascii();
        if self.is_plainly_text() || is_given_null(options, text) || self.observe_by_pattern(text, options) {
            return;
        }
        match InferredType::of(text) {
            InferredType::Text if is_usual_null(text) || self.observe_date(text) || self.observe_number(text) => {}
            InferredType::Text if time_of_day(text).is_some() => self.count(InferredType::TimeOfDay, text),
            InferredType::Float if text.contains('.') => {
                self.has_point = true;
                if !is_grouped(text.trim_start_matches('-'), |mark| mark == '.') {
                    self.notation.numbers &= Conventions::DECIMAL_POINT;
                }
                self.count(InferredType::Float, text);
            }
            plain => self.count(plain, text),
        }
    }

    /// Takes in a value of JSON that is `depth` levels inside its column. A string may be a date or a time, for which
    /// JSON has no type, but a string of digits stays text.
    pub fn observe_json(&mut self, value: Option<JsonValue>, options: &TextOptions, depth: usize) {
        let Some(JsonValue { text, is_string }) = &value else { return };
        match text.trim_ascii() {
            text if self.is_plainly_text() || is_given_null(options, text) => {}
            text if !is_string && text.starts_with(['[', '{']) => self.observe_nested(text, options, depth),
            text if !is_string => self.count(InferredType::of(text), text),
            // JSON has no numbers for these, so they are written as strings.
            text @ ("NaN" | "Infinity" | "-Infinity") => self.count(InferredType::NotFinite, text),
            text if self.observe_by_pattern(text, options) => {}
            text => match InferredType::of(text) {
                time if time.is_dated() => self.count(time, text),
                _ if is_usual_null(text) || self.observe_date(text) => {}
                _ => self.count(InferredType::Text, text),
            },
        }
    }

    fn observe_nested(&mut self, text: &str, options: &TextOptions, depth: usize) {
        let is_list = text.starts_with('[');
        let empty = || if is_list { Nested::List(Box::default()) } else { Nested::Struct(Vec::new()) };
        let fits = match self.nested.get_or_insert_with(empty) {
            _ if depth == DEPTH_MAX => false,
            Nested::List(items) => for_each_item(text, |item| items.observe_json(item, options, depth + 1)).is_ok(),
            Nested::Struct(members) => {
                let observed = for_each_member(text.as_bytes(), |key, value| {
                    if members.len() <= MEMBERS_MAX {
                        member(members, key).observe_json(value, options, depth + 1);
                    }
                });
                observed.is_ok() && members.len() <= MEMBERS_MAX
            }
            Nested::Irregular => false,
        };
        self.values += 1;
        if !fits {
            self.nested = Some(Nested::Irregular);
        }
        self.note_if_stray(text);
    }

    /// Digits alone are a number, whatever the pattern, or else any id could turn out to be a date.
    /// A time whose zone cannot be resolved counts as a time, so that it fails when it is read.
    fn observe_by_pattern(&mut self, text: &str, options: &TextOptions) -> bool {
        let pattern = date_pattern(options).filter(|_| text.parse::<i64>().is_err());
        let time = pattern.and_then(|pattern| by_pattern(text, pattern).or_else(|| with_any_zone(text, pattern)));
        self.layouts.merge(if time.is_some() { Layouts::Several } else { Layouts::None });
        time.map(|time| self.count(InferredType::of(&time), text)).is_some()
    }

    fn observe_date(&mut self, text: &str) -> bool {
        let readings = date_readings(text);
        let Some(time) = readings.iter().flatten().map(|it| InferredType::of(it)).find(|it| it.is_dated()) else {
            return false;
        };
        self.notation.dates &= Conventions::that_read(&readings);
        self.layouts = Layouts::Several;
        self.count(time, text);
        true
    }

    fn observe_number(&mut self, text: &str) -> bool {
        let readings = number_readings(text);
        let types = readings.each_ref().map(|it| it.as_deref().map(InferredType::of).filter(|it| it.is_typed()));
        let Some(either) = types[0].or(types[1]) else { return false };
        self.notation.numbers &= Conventions::that_read(&readings);
        self.has_point |= text.contains('.');
        self.has_comma |= text.contains(',');
        self.values += 1;
        self.note_layout(text);
        self.widen(types.map(|its_own| its_own.unwrap_or(either)));
        self.note_if_stray(text);
        true
    }

    fn count(&mut self, its_type: InferredType, text: &str) {
        let is_meant_as_text = || is_code(text) || text.parse::<f64>().is_ok() || !is_quantity(text);
        let is_word = its_type == InferredType::Text && is_meant_as_text();
        *if is_word { &mut self.words } else { &mut self.values } += 1;
        let lookalike = if its_type == InferredType::Text { lookalike_of(text) } else { Some(Lookalike::Amount) };
        match lookalike {
            Some(Lookalike::Amount) => self.note_layout(text),
            Some(Lookalike::Unsortable) => self.layouts = Layouts::Several,
            None => self.has_code |= is_code(text) && text.bytes().skip(1).all(|byte| byte.is_ascii_digit()),
        }
        self.has_lettered_code |= lookalike.is_none() && is_lettered_code(text);
        self.lookalikes += u64::from(is_word && lookalike.is_some());
        self.widen([its_type; 2]);
        self.note_if_stray(text);
    }

    fn note_layout(&mut self, text: &str) {
        if text.starts_with(['-', '−']) { self.layouts = Layouts::Several } else { self.layouts.add(text) }
    }

    fn widen(&mut self, types: [InferredType; 2]) {
        self.types.iter_mut().zip(types).for_each(|(own, other)| own.merge(other));
    }

    fn note_if_stray(&mut self, text: &str) {
        if self.stray.is_none() && self.is_text() {
            self.stray = Some((text.chars().take(SHOWN_CHARACTERS).collect(), 0));
        }
    }

    fn is_text(&self) -> bool {
        match self.nested {
            None => self.types[0] == InferredType::Text,
            Some(Nested::Irregular) => true,
            Some(_) => self.types[0] != InferredType::OnlyNulls,
        }
    }

    fn is_plainly_text(&self) -> bool {
        self.words > self.values + 2 * self.lookalikes + WORDS_LEAD_MAX
    }

    /// Records that all of this was seen in the file at this position.
    pub fn set_file(&mut self, file: usize) {
        self.stray.iter_mut().for_each(|(_, its_file)| *its_file = file);
        match &mut self.nested {
            Some(Nested::List(items)) => items.set_file(file),
            Some(Nested::Struct(members)) => members.iter_mut().for_each(|(_, it)| it.set_file(file)),
            _ => {}
        }
    }

    pub fn merge(&mut self, other: &Evidence) {
        self.widen(other.types);
        self.notation &= other.notation;
        self.has_point |= other.has_point;
        self.has_comma |= other.has_comma;
        self.values += other.values;
        self.words += other.words;
        self.lookalikes += other.lookalikes;
        self.layouts.merge(other.layouts);
        self.has_code |= other.has_code;
        self.has_lettered_code |= other.has_lettered_code;
        self.stray = self.stray.take().or_else(|| other.stray.clone());
        match (&mut self.nested, &other.nested) {
            (_, None) => {}
            (None, other) => self.nested.clone_from(other),
            (Some(Nested::List(own)), Some(Nested::List(other))) => own.merge(other),
            (Some(Nested::Struct(own)), Some(Nested::Struct(others))) => {
                others.iter().for_each(|(key, other)| member(own, key).merge(other));
                if own.len() > MEMBERS_MAX {
                    self.nested = Some(Nested::Irregular);
                }
            }
            _ => self.nested = Some(Nested::Irregular),
        }
    }

    /// The column's notation: what its values and its `earlier` notation leave open, narrowed by what is `given`. Only if
    /// both decimal marks are still open does it take the table's `usual_mark`.
    pub fn notation(&self, earlier: Notation, given: Notation, usual_mark: Conventions) -> Notation {
        let mut shown = self.shown_notation();
        shown &= earlier;
        let numbers = match shown.numbers.with_option(given.numbers) {
            numbers if given.numbers != Conventions::ANY => numbers,
            open if open.has_both_decimal_marks() && usual_mark != Conventions::ANY => usual_mark,
            open if self.has_point && open.has_both_decimal_marks() => Conventions::DECIMAL_POINT,
            numbers => numbers,
        };
        Notation { dates: shown.dates.with_option(given.dates), numbers }
    }

    /// What the values alone leave open.
    pub fn shown_notation(&self) -> Notation {
        let mut notation = self.notation;
        match &self.nested {
            Some(Nested::List(items)) => notation &= items.shown_notation(),
            Some(Nested::Struct(members)) => members.iter().for_each(|(_, it)| notation &= it.shown_notation()),
            _ => {}
        }
        notation
    }

    /// Whether it has both local times and instants in one place, at any depth.
    pub fn mixes_zones(&self) -> bool {
        match &self.nested {
            _ if self.is_text() => false,
            Some(Nested::List(items)) => items.mixes_zones(),
            Some(Nested::Struct(members)) => members.iter().any(|(_, it)| it.mixes_zones()),
            _ => self.types[0].mixes_zones(),
        }
    }

    /// The mark that its numbers have, unless they have both or neither.
    pub fn sole_mark(&self) -> Option<Conventions> {
        let mark = if self.has_point { Conventions::DECIMAL_POINT } else { Conventions::DECIMAL_COMMA };
        (self.has_point != self.has_comma).then_some(mark)
    }

    /// Whether some numbers have a point, and each could as well be grouping thousands.
    pub fn may_group_by_points(&self) -> bool {
        self.has_point && self.notation.numbers.has_both_decimal_marks()
    }

    pub fn data_type(&self, notation: Notation, given: Notation) -> DataType {
        let [mut by_point, by_comma] = self.types;
        // With no comma anywhere, `1.234.567` is as likely to be a version or an address.
        let has_only_groups = !self.has_comma && !self.notation.numbers.contains(Conventions::DECIMAL_POINT);
        match (&self.nested, notation.numbers) {
            _ if self.is_text() || (has_only_groups && given.numbers != Conventions::DECIMAL_COMMA) => DataType::Utf8,
            (Some(Nested::List(items)), _) => DataType::new_list(items.data_type(notation, given), true),
            (Some(Nested::Struct(members)), _) if !members.is_empty() => {
                let fields = members.iter().map(|(key, it)| Field::new(key, it.data_type(notation, given), true));
                DataType::Struct(fields.collect())
            }
            (Some(_), _) => DataType::Utf8,
            (None, Conventions::DECIMAL_POINT) => by_point.data_type(),
            (None, Conventions::DECIMAL_COMMA) => by_comma.data_type(),
            (None, _) => {
                by_point.merge(by_comma);
                by_point.data_type()
            }
        }
    }

    /// Whether the column is text although most of its values are not meant as text.
    pub fn is_text_by_accident(&self) -> bool {
        self.is_text() && self.values > self.words && !self.stray.as_ref().is_some_and(|(text, _)| is_code(text))
    }

    /// Whether it is text whose letters would order it wrongly, since at least half of it is amounts or times.
    pub fn is_misordered(&self) -> bool {
        let has_only_integers = !self.has_point && !self.has_comma && self.notation.dates == Conventions::ANY;
        self.types[0] == InferredType::Text
            && !(self.has_lettered_code && has_only_integers && self.lookalikes == 0)
            && self.nested.is_none()
            && self.layouts == Layouts::Several
            && self.values + 2 * self.lookalikes >= self.words
            && !self.has_code
    }

    /// Whether no value has been seen.
    pub fn is_blank(&self) -> bool {
        self.values + self.words == 0
    }

    /// The evidence of each place that is no list or struct, with the `path` that leads to this one continued to it.
    pub fn leaves(&self, path: Vec<String>) -> Vec<(Vec<String>, &Evidence)> {
        match self.nested.as_ref().filter(|_| !self.is_text()) {
            Some(Nested::List(items)) => items.leaves(path),
            Some(Nested::Struct(members)) => {
                members.iter().flat_map(|(key, it)| it.leaves(path.iter().chain([key]).cloned().collect())).collect()
            }
            _ => vec![(path, self)],
        }
    }

    /// The value that made the column text, and the position of its file. There is none if only files disagree.
    pub fn stray(&self) -> Option<&(String, usize)> {
        self.stray.as_ref()
    }
}

fn member<'a>(members: &'a mut Vec<(String, Evidence)>, key: &str) -> &'a mut Evidence {
    let position = members.iter().position(|(name, _)| name == key).unwrap_or_else(|| {
        members.push((key.to_owned(), Evidence::default()));
        members.len() - 1
    });
    &mut members[position].1
}
