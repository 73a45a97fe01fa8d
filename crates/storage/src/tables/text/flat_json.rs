//! A fast path for the JSON that programs usually write: one flat object, with no escapes.
//!
//! Invariant: whatever this accepts, `serde_json` accepts and reads the same way. Everything else falls back to it.

/// Calls `visit` with each key and its value as text. Returns `None`, possibly after some calls, if the record needs
/// the full parser.
#[inline]
pub fn for_each_member<'a>(record: &'a str, mut visit: impl FnMut(&'a str, Option<&'a str>)) -> Option<()> {
    let mut cursor = JsonCursor { record, at: 0 };
    (cursor.token()? == b'{').then_some(())?;
    loop {
        (cursor.token()? == b'"').then_some(())?;
        let key = cursor.rest_of_string()?;
        (cursor.token()? == b':').then_some(())?;
        let value = match cursor.token()? {
            b'"' => Some(cursor.rest_of_string()?),
            b'n' => cursor.word("null").map(|_| None)?,
            b't' => Some(cursor.word("true")?),
            b'f' => Some(cursor.word("false")?),
            _ => Some(cursor.number()?),
        };
        visit(key, value);
        match cursor.token()? {
            b',' => {}
            b'}' => return cursor.token().is_none().then_some(()),
            _ => return None,
        }
    }
}

struct JsonCursor<'a> {
    record: &'a str,
    at: usize,
}

impl<'a> JsonCursor<'a> {
    #[inline]
    fn peek(&self) -> Option<u8> {
        self.record.as_bytes().get(self.at).copied()
    }

    /// Takes the next byte that is not white space.
    #[inline]
    fn token(&mut self) -> Option<u8> {
        loop {
            let byte = self.peek()?;
            self.at += 1;
            if !matches!(byte, b' ' | b'\t' | b'\r' | b'\n') {
                return Some(byte);
            }
        }
    }

    /// Reads to the end of a string whose opening quote has been consumed. It scans eight bytes at a time (SWAR), since
    /// strings are too short for SIMD to pay.
    #[inline]
    fn rest_of_string(&mut self) -> Option<&'a str> {
        const ONES: u64 = u64::MAX / 255;
        let start = self.at;
        while let Some(word) = self.record.as_bytes()[self.at..].first_chunk().map(|word| u64::from_le_bytes(*word)) {
            // Sets the top bit of each byte that is below `limit`. Only the lowest such bit is exact, and only it is
            // used.
            let below = |word: u64, limit: u8| word.wrapping_sub(ONES * u64::from(limit)) & !word & (ONES << 7);
            let equal = |byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
            let stops = equal(b'"') | equal(b'\\') | below(word, b' ');
            self.at += stops.trailing_zeros() as usize / 8;
            if stops != 0 {
                break;
            }
        }
        while !matches!(self.peek()?, b'"' | b'\\' | ..b' ') {
            self.at += 1;
        }
        (self.peek()? == b'"').then_some(())?;
        self.at += 1;
        self.record.get(start..self.at - 1)
    }

    /// Reads the literal `word`, whose first letter has been consumed.
    fn word(&mut self, word: &'static str) -> Option<&'a str> {
        let found = self.record.get(self.at - 1..)?.starts_with(word);
        self.at += word.len() - 1;
        found.then_some(word)
    }

    /// Reads a number with no exponent, whose first byte has been consumed.
    #[inline]
    fn number(&mut self) -> Option<&'a str> {
        let start = self.at - 1;
        self.at = start + usize::from(self.record.as_bytes()[start] == b'-');
        let starts_with_zero = self.peek()? == b'0';
        (self.digits()? == 1 || !starts_with_zero).then_some(())?;
        if self.peek()? == b'.' {
            self.at += 1;
            self.digits()?;
        }
        self.record.get(start..self.at)
    }

    /// Consumes one or more digits, and returns how many.
    #[inline]
    fn digits(&mut self) -> Option<usize> {
        let count = self.record.as_bytes()[self.at..].iter().take_while(|byte| byte.is_ascii_digit()).count();
        self.at += count;
        (count > 0).then_some(count)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    #[test]
    fn whatever_it_accepts_the_real_parser_reads_alike() {
        let record = r#"{"at": "2027-01-04T10:00:00Z", "né":-10.50,"ok":true ,"no":false,"x":null,"":0,"s":"a é"}"#;
        let letters: Vec<char> = "\"\\{}[]:,.-+0e1 \t\n\x01\x7fnté".chars().collect();
        let (mut random, mut accepted) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..200_000 {
            let mut record: Vec<char> = record.chars().collect();
            for _ in 0..random.random_range(1..3) {
                let at = random.random_range(0..record.len());
                let added = letters.choose(&mut random).copied().filter(|_| random.random());
                record.splice(at..at + random.random_range(0..2), added);
            }
            let (record, mut quick, mut real) = (String::from_iter(record), Vec::new(), Vec::new());
            if super::for_each_member(&record, |key, text| quick.push((key.to_owned(), text.map(String::from))))
                .is_some()
            {
                super::super::json::for_each_member(record.as_bytes(), |key, value| {
                    real.push((key.to_owned(), value.map(|value| value.text.into_owned())));
                })
                .expect(&record);
                assert_eq!(quick, real, "{record}");
                accepted += 1;
            }
        }
        assert!(accepted > 20_000);
    }
}
