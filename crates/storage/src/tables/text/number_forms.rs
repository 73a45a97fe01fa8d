//! Rewrites numbers, as spreadsheets write them, in the form that SQL reads.

/// What groups thousands whatever the decimal mark is. A plain space is not among them, since it groups telephone numbers.
const GROUP_MARKS: [char; 4] = ['\u{a0}', '\u{202f}', '\'', '’'];

/// What a number is if the decimal mark is a point, and if it is a comma. The other mark may group thousands.
pub fn number_readings(text: &str) -> [Option<String>; 2] {
    [reading(text, '.', ','), reading(text, ',', '.')]
}

fn reading(text: &str, decimal_mark: char, group_mark: char) -> Option<String> {
    let (sign, digits) = text.strip_prefix(['-', '−']).map_or(("", text), |digits| ("-", digits));
    if !digits.starts_with(|letter: char| letter.is_ascii_digit()) {
        return None;
    }
    let (whole, fraction) = digits.split_once(decimal_mark).map_or((digits, None), |(whole, it)| (whole, Some(it)));
    let is_mark = |it: char| it == group_mark || GROUP_MARKS.contains(&it) || (it == ' ' && fraction.is_some());
    if !are_digits(whole) && !is_grouped(whole, is_mark) {
        return None;
    }
    let mut number = String::from_iter([sign].into_iter().chain(whole.split(is_mark)));
    if let Some(fraction) = fraction {
        number.extend([".", fraction]);
        (are_digits(fraction.split(['e', 'E']).next()?) && number.parse::<f64>().is_ok()).then_some(())?;
    }
    Some(number)
}

/// Whether the text is a whole number in groups of three digits.
pub fn is_grouped(text: &str, is_mark: impl Fn(char) -> bool) -> bool {
    let mut groups = text.split(is_mark);
    groups.next().is_some_and(|first| first.len() <= 3 && are_digits(first) && !first.starts_with('0'))
        && groups.all(|group| group.len() == 3 && are_digits(group))
}

fn are_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether the text is a number with something that no type keeps, as in `$12.50`, `9.5 kg`, `12%` or `(8.25)`.
pub fn is_quantity(text: &str) -> bool {
    let is_unit = |unit: &str| unit.len() <= 3 && unit.chars().all(char::is_alphabetic);
    let amount = text.rsplit_once(' ').filter(|(_, unit)| is_unit(unit)).map_or(text, |(amount, _)| amount);
    let amount = amount.trim_matches(|letter: char| "$€£¥%()-".contains(letter) || letter.is_whitespace());
    number_readings(amount).iter().any(Option::is_some)
}
