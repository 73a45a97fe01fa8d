//! `printf`, with C's conversions and DuckDB's `,` for thousands.

use std::fmt;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, StringBuilder};
use arrow::datatypes::{DataType, Float64Type, Int64Type, UInt64Type};
use datafusion::common::{Result, exec_err};
use fish_printf::{Arg, EN_US_LOCALE, Error, sprintf_locale};
use regex::{Captures, Regex};

/// How much longer a result may be than its arguments, since its padding is not charged to the memory budget.
const GROWTH_BYTES_MAX: usize = 4 << 10;

/// A conversion, with its flags, width and precision as one group and its letter as another.
static CONVERSION: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"%([-+ #0-9,.']*)[hlLjzt]*(.)").expect("the pattern is valid"));

pub(super) fn printf(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let (formats, mut results) = (arguments[0].as_string::<i32>(), StringBuilder::new());
    let (mut translated_from, mut translated, mut texts) = (None, String::new(), Vec::new());
    for row in 0..formats.len() {
        if arguments.iter().any(|argument| argument.is_null(row)) {
            results.append_null();
            continue;
        }
        let format = formats.value(row);
        if translated_from.replace(format) != Some(format) {
            texts.clear();
            let translate = |conversion: &Captures<'_>| {
                let (options, letter) = (&conversion[1], &conversion[2]);
                texts.extend((letter != "%").then(|| (letter == "s").then(|| TextSize::of(options))));
                match letter {
                    "s" => if options.contains('-') { "%-*.*s" } else { "%*.*s" }.to_owned(),
                    _ => format!("%{}{letter}", options.replace(',', "'")),
                }
            };
            translated = CONVERSION.replace_all(format, translate).into_owned();
        }
        // Values that no conversion takes are left over, as in C.
        let mut values = Vec::new();
        for (column, size) in arguments[1..].iter().zip(&texts) {
            let value = value_at(column, row, size.is_some());
            values.extend(size.iter().flat_map(|size| size.in_bytes(&value)));
            values.push(value);
        }
        let text_bytes = values.iter().map(|it| if let Arg::Str(text) = it { text.len() } else { 0 }).sum::<usize>();
        let mut out = Limited { out: &mut results, left: format.len() + text_bytes + GROWTH_BYTES_MAX };
        let why = match sprintf_locale(&mut out, translated.as_str(), &EN_US_LOCALE, &mut values) {
            Ok(_) => {
                // The text went into the builder's open value, and appending nothing closes it.
                results.append_value("");
                continue;
            }
            Err(Error::MissingArg | Error::ExtraArg) => "needs one value for each conversion",
            Err(Error::BadArgType) => {
                "has a conversion for another type: %s takes text, %d an integer and %f a fraction"
            }
            Err(Error::BadFormatString) => "has a conversion that is not C's, such as %s, %5d or %.2f",
            Err(Error::Overflow) => "meets a number that is out of its range, such as a negative one for %u",
            Err(Error::Fmt(_)) => "pads by over 4 KiB. Use lpad() or rpad()",
        };
        return exec_err!("The format '{format}' of printf() {why}");
    }
    Ok(Arc::new(results.finish()))
}

/// The width and the precision of a `%s`, in characters.
struct TextSize {
    width: u32,
    precision: u32,
}

impl TextSize {
    fn of(options: &str) -> TextSize {
        let number = |text: &str| {
            let digits = text.chars().filter_map(|letter| letter.to_digit(10));
            digits.fold(0u32, |number, digit| number.saturating_mul(10).saturating_add(digit))
        };
        let (width, precision) = options.split_once('.').map_or((options, None), |(it, most)| (it, Some(most)));
        TextSize { width: number(width), precision: precision.map_or(u32::MAX, number) }
    }

    /// The same for one value, in the bytes that the library counts. It would panic at a cut inside a character.
    fn in_bytes<'a>(&self, value: &Arg<'_>) -> [Arg<'a>; 2] {
        let (mut width, mut precision) = (u64::from(self.width), u64::from(self.precision).min(i32::MAX as u64));
        if let Arg::Str(text) = value {
            let kept = text.char_indices().nth(self.precision as usize).map_or(*text, |(end, _)| &text[..end]);
            (width, precision) = (width + (kept.len() - kept.chars().count()) as u64, kept.len() as u64);
        }
        [Arg::UInt(width), Arg::UInt(precision)]
    }
}

fn value_at(column: &ArrayRef, row: usize, is_text: bool) -> Arg<'_> {
    match column.data_type() {
        DataType::Int64 => Arg::SInt(column.as_primitive::<Int64Type>().value(row), 64),
        DataType::UInt64 => Arg::UInt(column.as_primitive::<UInt64Type>().value(row)),
        DataType::Float64 => Arg::Float(column.as_primitive::<Float64Type>().value(row)),
        DataType::Boolean if is_text => Arg::Str(if column.as_boolean().value(row) { "true" } else { "false" }),
        DataType::Boolean => Arg::UInt(column.as_boolean().value(row).into()),
        _ => Arg::Str(column.as_string::<i32>().value(row)),
    }
}

/// A writer that fails once it has been given `left` bytes.
struct Limited<'a> {
    out: &'a mut StringBuilder,
    left: usize,
}

impl fmt::Write for Limited<'_> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.left = self.left.checked_sub(text.len()).ok_or(fmt::Error)?;
        self.out.write_str(text)
    }
}
