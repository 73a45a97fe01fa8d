//! The parts of a compiled format, and how each is written.

use std::fmt::{self, Write};

use chrono::{Datelike, Month, NaiveDateTime, Timelike};

use crate::language::zones::offset_text;

const WEEKDAYS: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];

/// One part of a format.
#[derive(Clone, Debug)]
pub(super) enum Item {
    Text(char),
    /// Padded with zeros to this width.
    Number(Field, usize),
    /// So many of a field's last digits, padded with zeros to this width.
    LastDigits(Field, u32, usize),
    /// The English ordinal suffix of the number before it, such as the `nd` of `2nd`.
    Ordinal(Box<Item>, Case),
    /// So many digits of the second's fraction, truncated.
    Fraction(u32),
    Name(Name, Length, Case),
    /// The name of the query's zone, or nothing for a timestamp without time zone.
    Zone(Case),
    Offset(OffsetStyle),
}

/// How an offset from UTC is written.
#[derive(Clone, Copy, Debug)]
pub(super) enum OffsetStyle {
    /// `+09`, or `+05:30`.
    Shortest,
    /// `+05`.
    Hours,
    /// `30`.
    Minutes,
    /// `+0530`.
    Digits,
    /// `Z` for UTC, and otherwise as Java writes so many `X`.
    Iso(usize),
}

/// The zone of a time that is being written.
#[derive(Clone, Copy, Default)]
pub(super) struct LocalZone {
    pub name: &'static str,
    pub offset_seconds: i32,
}

/// A numeric field of a timestamp.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Field {
    ThousandsOfYear,
    Century,
    Year,
    IsoYear,
    Quarter,
    Month,
    IsoWeek,
    /// From 1, in weeks that start on the first of the year, whichever day that is.
    WeekOfYear,
    /// From 1, in weeks that start on the first of the month.
    WeekOfMonth,
    /// From 0, for the days before the year's first Sunday.
    SundayWeek,
    /// From 0, for the days before the year's first Monday.
    MondayWeek,
    DayOfYear,
    DayOfIsoYear,
    Day,
    /// The day of the week, with Sunday as this number.
    WeekdayFromSunday(u32),
    /// The day of the week, with Monday as 1.
    IsoWeekday,
    /// The hour on a clock of this many hours, from 0.
    HourFromZero(u32),
    /// The hour on a clock of this many hours, from 1: midnight is 12 or 24.
    HourFromOne(u32),
    Minute,
    Second,
    SecondOfDay,
}

/// A field of a timestamp that is written as an English word.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Name {
    Month,
    Weekday,
    /// `AM` or `PM`.
    Meridiem,
    /// `A.M.` or `P.M.`.
    DottedMeridiem,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Length {
    /// The first three letters.
    Short,
    Full,
    /// With spaces after it, up to the nine letters of the longest name.
    Padded,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Case {
    Usual,
    Upper,
    Lower,
}

impl Item {
    pub(super) fn needs_date(&self) -> bool {
        use Field::*;
        match self {
            Item::Number(field, _) | Item::LastDigits(field, ..) => {
                !matches!(field, HourFromZero(_) | HourFromOne(_) | Minute | Second | SecondOfDay)
            }
            Item::Ordinal(number, _) => number.needs_date(),
            Item::Name(name, ..) => matches!(name, Name::Month | Name::Weekday),
            Item::Text(_) | Item::Fraction(_) | Item::Zone(_) | Item::Offset(_) => false,
        }
    }

    /// Fails only on a year outside 1 to 9999, which each database spells in its own way.
    pub(super) fn write(&self, time: NaiveDateTime, zone: LocalZone, out: &mut impl Write) -> fmt::Result {
        match self {
            Item::Text(letter) => out.write_char(*letter),
            Item::Number(_, width) | Item::LastDigits(_, _, width) => write!(out, "{:0width$}", self.number(time)?),
            Item::Fraction(digits) => write!(out, "{:01$}", self.number(time)?, *digits as usize),
            Item::Ordinal(number, case) => {
                let number = number.number(time)?;
                let suffix = match (number / 10 % 10, number % 10) {
                    (1, _) | (_, 0 | 4..) => "th",
                    (_, 1) => "st",
                    (_, 2) => "nd",
                    (_, 3) => "rd",
                };
                case.write(suffix, out)
            }
            Item::Name(name, length, case) => {
                let word = name.of(time)?;
                case.write(if *length == Length::Short { &word[..3] } else { word }, out)?;
                write!(out, "{:1$}", "", if *length == Length::Padded { 9 - word.len() } else { 0 })
            }
            Item::Zone(case) => case.write(zone.name, out),
            Item::Offset(style) => {
                let shortest = offset_text(zone.offset_seconds);
                let (hours, minutes) = (&shortest[..3], shortest.get(4..6).unwrap_or("00"));
                match style {
                    OffsetStyle::Iso(_) if zone.offset_seconds == 0 => out.write_char('Z'),
                    OffsetStyle::Shortest => out.write_str(&shortest),
                    OffsetStyle::Hours => out.write_str(hours),
                    OffsetStyle::Iso(1) if minutes == "00" => out.write_str(hours),
                    OffsetStyle::Minutes => out.write_str(minutes),
                    OffsetStyle::Iso(3 | 5) => write!(out, "{hours}:{minutes}"),
                    OffsetStyle::Digits | OffsetStyle::Iso(_) => write!(out, "{hours}{minutes}"),
                }
            }
        }
    }

    fn number(&self, time: NaiveDateTime) -> Result<u32, fmt::Error> {
        match self {
            Item::Number(field, _) => field.of(time),
            Item::LastDigits(field, digits, _) => Ok(field.of(time)? % 10_u32.pow(*digits)),
            Item::Fraction(digits) => Ok(time.nanosecond() / 10_u32.pow(9 - digits)),
            _ => Err(fmt::Error),
        }
    }
}

impl Field {
    fn of(self, time: NaiveDateTime) -> Result<u32, fmt::Error> {
        let checked = |year: i32| if (1..=9999).contains(&year) { Ok(year as u32) } else { Err(fmt::Error) };
        let weekday = time.weekday();
        Ok(match self {
            Field::ThousandsOfYear => checked(time.year())? / 1000,
            Field::Century => checked(time.year())?.div_ceil(100),
            Field::Year => checked(time.year())?,
            Field::IsoYear => checked(time.iso_week().year())?,
            Field::Quarter => time.quarter(),
            Field::Month => time.month(),
            Field::IsoWeek => time.iso_week().week(),
            Field::WeekOfYear => time.ordinal().div_ceil(7),
            Field::WeekOfMonth => time.day().div_ceil(7),
            Field::SundayWeek => (time.ordinal0() + 7 - weekday.num_days_from_sunday()) / 7,
            Field::MondayWeek => (time.ordinal0() + 7 - weekday.num_days_from_monday()) / 7,
            Field::DayOfYear => time.ordinal(),
            Field::DayOfIsoYear => time.iso_week().week0() * 7 + weekday.number_from_monday(),
            Field::Day => time.day(),
            Field::WeekdayFromSunday(sunday) => sunday + weekday.num_days_from_sunday(),
            Field::IsoWeekday => weekday.number_from_monday(),
            Field::HourFromZero(hours) => time.hour() % hours,
            Field::HourFromOne(hours) => (time.hour() + hours - 1) % hours + 1,
            Field::Minute => time.minute(),
            Field::Second => time.second(),
            Field::SecondOfDay => time.num_seconds_from_midnight(),
        })
    }
}

impl Name {
    fn of(self, time: NaiveDateTime) -> Result<&'static str, fmt::Error> {
        let half = usize::from(time.hour() >= 12);
        Ok(match self {
            Name::Month => Month::try_from(time.month() as u8).map_err(|_| fmt::Error)?.name(),
            Name::Weekday => WEEKDAYS[time.weekday().num_days_from_monday() as usize],
            Name::Meridiem => ["AM", "PM"][half],
            Name::DottedMeridiem => ["A.M.", "P.M."][half],
        })
    }
}

impl Case {
    fn write(self, word: &str, out: &mut impl Write) -> fmt::Result {
        word.chars().try_for_each(|letter| {
            out.write_char(match self {
                Case::Usual => letter,
                Case::Upper => letter.to_ascii_uppercase(),
                Case::Lower => letter.to_ascii_lowercase(),
            })
        })
    }
}
