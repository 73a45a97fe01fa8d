//! Formats numbers for people to read.
//!
//! Invariant: no figure claims more precision than is known. An estimate is rounded to match its margin of error, and a
//! percentage is rounded down, so that 100% always means complete.

use std::time::Duration;

/// The powers of ten that are written out in full. Others use scientific notation.
const PLAIN_PLACES: std::ops::RangeInclusive<i32> = -12..=15;

/// Formats an estimate and its margin, both rounded to the margin's second significant digit. If the interval is
/// asymmetric, the margin is the distance to its farther end.
pub fn with_margin(value: f64, [low, high]: [f64; 2], is_integer: bool) -> Option<(String, String)> {
    let margin = (value - low).max(high - value);
    if !(margin > 0.0 && margin.is_finite()) {
        return None;
    }
    let place = margin.log10().floor() as i32 - 1;
    let place = if is_integer { place.max(0) } else { place };
    let unit = 10f64.powi(place);
    // The allowance keeps a margin of 0.0024, which no float holds exactly, from being rounded up to 0.0025.
    let margin_units = (margin / unit - 1e-6).ceil().max(1.0);
    Some((in_units((value / unit).round(), place), in_units(margin_units, place)))
}

/// An estimate that has no margin, to four digits.
pub fn roughly(value: f64) -> String {
    if value == 0.0 || !value.is_finite() {
        return value.to_string();
    }
    let place = (value.abs().log10().floor() as i32 - 3).min(0);
    in_units((value / 10f64.powi(place)).round(), place)
}

/// `units` times ten to the power of `place`.
fn in_units(units: f64, place: i32) -> String {
    // Adding zero turns -0 into 0.
    let units = units + 0.0;
    match place {
        _ if !PLAIN_PLACES.contains(&place) => format!("{units}e{place}"),
        0.. if units == 0.0 => "0".into(),
        0.. => grouped(&format!("{units}{}", "0".repeat(place as usize))),
        _ => grouped(&format!("{:.*}", -place as usize, units * 10f64.powi(place))),
    }
}

/// A number with commas between its thousands.
pub fn grouped(number: &str) -> String {
    let start = usize::from(number.starts_with('-'));
    let end = number[start..].find(|c: char| !c.is_ascii_digit()).map_or(number.len(), |length| start + length);
    let mut text = number.to_string();
    for comma in (start + 1..=end).rev().step_by(3).skip(1) {
        text.insert(comma, ',');
    }
    text
}

/// Formats a fraction as a percentage, rounded down.
pub fn percent(share: f64) -> String {
    let decimals = match share {
        ..=0.0 | 0.1.. => 0,
        0.01.. => 1,
        0.0001.. => 2,
        _ => return "<0.01%".into(),
    };
    let scale = 10f64.powi(decimals);
    format!("{:.*}%", decimals as usize, (share * 100.0 * scale + 1e-11).floor() / scale)
}

/// A length of time, in the units that suit it.
pub fn seconds(time: Duration) -> String {
    match time.as_secs() {
        0 => format!("{} ms", time.as_millis()),
        1..10 => format!("{:.1} s", time.as_secs_f64()),
        whole @ 10..60 => format!("{whole} s"),
        whole @ 60..3600 => format!("{} min {} s", whole / 60, whole % 60),
        whole => format!("{} h {} min", whole / 3600, whole % 3600 / 60),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digits_stop_where_the_margin_does() {
        let cases = [
            (11_152_345.0, [11_090_400.0, 11_214_000.0], true, "11,152,000 ± 62,000"),
            (0.071_234, [0.068_834, 0.073_634], false, "0.0712 ± 0.0024"),
            (12.0, [11.7, 12.2], true, "12 ± 1"),
            (-1234.5678, [-1235.0, -1233.0], false, "-1,234.6 ± 1.6"),
            (-0.001, [-5.0, 4.0], false, "0.0 ± 5.0"),
            (3.0, [-900.0, 900.0], true, "0 ± 910"),
            (4.321e30, [4.2e30, 4.4e30], false, "432e28 ± 13e28"),
        ];
        for (value, interval, is_integer, expected) in cases {
            let (value, margin) = with_margin(value, interval, is_integer).unwrap();
            assert_eq!(format!("{value} ± {margin}"), expected);
        }
    }

    #[test]
    fn thousands_are_grouped() {
        let grouped = ["1", "-123", "1234", "-123456.7891", "NaN"].map(grouped);
        assert_eq!(grouped, ["1", "-123", "1,234", "-123,456.7891", "NaN"]);
    }

    #[test]
    fn percentages_are_rounded_down() {
        let shares = [0.0, 0.000_01, 0.0031, 0.0319, 0.29, 0.999_999, 1.0];
        assert_eq!(shares.map(percent), ["0%", "<0.01%", "0.31%", "3.1%", "29%", "99%", "100%"]);
    }
}
