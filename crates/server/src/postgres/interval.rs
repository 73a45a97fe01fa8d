//! Lengths of time, as PostgreSQL reads and writes them.

use std::fmt::Display;

const SECOND_MICROS: i64 = 1_000_000;

/// Formats microseconds as `HH:MM:SS`, with a fraction if there is one.
pub(crate) fn clock(micros: i64) -> String {
    let (sign, seconds) = (if micros < 0 { "-" } else { "" }, (micros / SECOND_MICROS).abs());
    let fraction = format!(".{:06}", (micros % SECOND_MICROS).abs());
    let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
    format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

/// PostgreSQL's interval. Months and days vary in length, so the three parts are kept apart.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Interval {
    pub(crate) months: i32,
    pub(crate) days: i32,
    pub(crate) micros: i64,
}

impl Interval {
    /// Reads a parameter such as `2 days 03:04:05.6`, or `1 mons 2 days 3 hours 4 mins 5.600000000 secs`.
    pub(crate) fn parse(text: &str) -> Option<Interval> {
        let micros_in = |seconds: &str| {
            let (whole, fraction) = seconds.split_once('.').unwrap_or((seconds, ""));
            format!("{whole}{fraction:0<6.6}").parse::<i64>().ok()
        };
        let (mut interval, mut words) = (Interval::default(), text.split_whitespace());
        while let Some(word) = words.next() {
            let micros = if let [hours, minutes, seconds] = word.split(':').collect::<Vec<_>>()[..] {
                let length = micros_in(hours)?.abs().checked_mul(3600)?;
                let length =
                    length.checked_add(micros_in(minutes)?.checked_mul(60)?.checked_add(micros_in(seconds)?)?)?;
                if word.starts_with('-') { -length } else { length }
            } else {
                let (months, days, micros) = match words.next()?.trim_end_matches('s') {
                    "year" => (word.parse::<i32>().ok()?.checked_mul(12)?, 0, 0),
                    "mon" => (word.parse().ok()?, 0, 0),
                    "day" => (0, word.parse().ok()?, 0),
                    "hour" => (0, 0, micros_in(word)?.checked_mul(3600)?),
                    "min" => (0, 0, micros_in(word)?.checked_mul(60)?),
                    "sec" => (0, 0, micros_in(word)?),
                    _ => return None,
                };
                interval.months = interval.months.checked_add(months)?;
                interval.days = interval.days.checked_add(days)?;
                micros
            };
            interval.micros = interval.micros.checked_add(micros)?;
        }
        Some(interval)
    }
}

impl Display for Interval {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let counted = [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")].into_iter();
        let counted = counted.filter(|(count, _)| *count != 0);
        let mut parts: Vec<_> =
            counted.map(|(count, unit)| format!("{count} {unit}{}", if count == 1 { "" } else { "s" })).collect();
        parts.extend((self.micros != 0 || parts.is_empty()).then(|| clock(self.micros)));
        f.write_str(&parts.join(" "))
    }
}
