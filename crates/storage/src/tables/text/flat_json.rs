//! A fast path for the JSON that programs usually write: one flat object, with no escapes.
//!
//! Invariant: whatever this accepts, `serde_json` accepts and reads the same way. Everything else falls back to it.

/// Takes an object's members, with their values as text.
pub trait Members {
    /// The key that is likely to come next.
    fn expected_key(&self) -> Option<&ExpectedKey>;
    /// Takes a member that has that key.
    fn take_expected(&mut self, text: Option<&str>);
    fn take(&mut self, key: &str, text: Option<&str>);
}

/// A key as compact JSON has it, with its quotes and its colon. Comparing is quicker than looking for the key's end.
pub struct ExpectedKey {
    /// The bytes, eight at a time, each with the mask of those that count.
    words: [(u64, u64); 4],
    bytes: usize,
}

impl ExpectedKey {
    /// `None` if the key is too long, or needs escapes.
    pub fn new(key: &str) -> Option<ExpectedKey> {
        let (written, mut words) = (format!("\"{key}\":"), [(0, 0); 4]);
        for (at, byte) in written.bytes().enumerate() {
            let (word, mask) = words.get_mut(at / 8)?;
            *word |= u64::from(byte) << (at % 8 * 8);
            *mask |= 0xff << (at % 8 * 8);
        }
        (!key.bytes().any(ends_plain_text)).then_some(ExpectedKey { words, bytes: written.len() })
    }

    /// It may miss a key within the last eight bytes.
    #[inline(always)]
    fn starts(&self, text: &[u8]) -> bool {
        let (found, expected) = (text.as_chunks().0, &self.words[..self.bytes.div_ceil(8)]);
        found.len() >= expected.len()
            && expected.iter().zip(found).all(|(&(word, mask), found)| u64::from_le_bytes(*found) & mask == word)
    }
}

const ONES: u64 = u64::MAX / 255;

fn ends_plain_text(byte: u8) -> bool {
    matches!(byte, b'"' | b'\\' | ..b' ')
}

/// Gives `members` each key and its value. Returns `None`, possibly after some of them, if the record needs the full parser.
#[inline]
pub fn for_each_member(record: &str, members: &mut impl Members) -> Option<()> {
    let mut cursor = JsonCursor { record, at: 0 };
    (cursor.token()? == b'{').then_some(())?;
    loop {
        let other_key = match members.expected_key().filter(|key| key.starts(cursor.rest())) {
            Some(key) => {
                cursor.at += key.bytes;
                None
            }
            None => Some(cursor.key()?),
        };
        let value = match cursor.token()? {
            b'"' => Some(cursor.rest_of_string()?),
            b'n' => cursor.word("null").map(|_| None)?,
            b't' => Some(cursor.word("true")?),
            b'f' => Some(cursor.word("false")?),
            _ => Some(cursor.number()?),
        };
        match other_key {
            None => members.take_expected(value),
            Some(key) => members.take(key, value),
        }
        match cursor.token()? {
            b',' => {}
            b'}' => return cursor.token().is_none().then_some(()),
            _ => return None,
        }
    }
}

/// All its methods are inlined, so that it stays in registers.
struct JsonCursor<'a> {
    record: &'a str,
    at: usize,
}

impl<'a> JsonCursor<'a> {
    #[inline(always)]
    fn peek(&self) -> Option<u8> {
        self.record.as_bytes().get(self.at).copied()
    }

    #[inline(always)]
    fn rest(&self) -> &'a [u8] {
        &self.record.as_bytes()[self.at..]
    }

    /// Skips the bytes before the first of which `stops` sets the top bit, or all but the last seven at most. It scans eight
    /// at a time (SWAR), since values are too short for SIMD to pay.
    #[inline(always)]
    fn skip_words(&mut self, stops: impl Fn(u64) -> u64) {
        while let Some(word) = self.rest().first_chunk() {
            let stops = stops(u64::from_le_bytes(*word)) & (ONES << 7);
            if stops != 0 {
                self.at += stops.trailing_zeros() as usize / 8;
                return;
            }
            self.at += 8;
        }
    }

    /// Reads a key and its colon.
    #[inline(always)]
    fn key(&mut self) -> Option<&'a str> {
        (self.token()? == b'"').then_some(())?;
        let key = self.rest_of_string()?;
        (self.token()? == b':').then_some(key)
    }

    /// Takes the next byte that is not white space.
    #[inline(always)]
    fn token(&mut self) -> Option<u8> {
        loop {
            let byte = self.peek()?;
            self.at += 1;
            if !matches!(byte, b' ' | b'\t' | b'\r' | b'\n') {
                return Some(byte);
            }
        }
    }

    /// Reads to the end of a string whose opening quote has been consumed.
    #[inline(always)]
    fn rest_of_string(&mut self) -> Option<&'a str> {
        let start = self.at;
        // Sets the top bit of each byte that is below `limit`. Only the lowest such bit is exact, and only it is used.
        let below = |word: u64, limit: u8| word.wrapping_sub(ONES * u64::from(limit)) & !word;
        let equal = |word: u64, byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
        self.skip_words(|word| equal(word, b'"') | equal(word, b'\\') | below(word, b' '));
        while !ends_plain_text(self.peek()?) {
            self.at += 1;
        }
        (self.peek()? == b'"').then_some(())?;
        self.at += 1;
        self.record.get(start..self.at - 1)
    }

    /// Reads the literal `word`, whose first letter has been consumed.
    #[inline(always)]
    fn word(&mut self, word: &'static str) -> Option<&'a str> {
        let found = self.record.get(self.at - 1..)?.starts_with(word);
        self.at += word.len() - 1;
        found.then_some(word)
    }

    /// Reads a number with no exponent, whose first byte has been consumed.
    #[inline(always)]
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
    #[inline(always)]
    fn digits(&mut self) -> Option<usize> {
        let start = self.at;
        // A digit becomes its value, and only a value above nine reaches the top bit. No digit carries into the next byte.
        let values = |word: u64| word ^ (ONES * u64::from(b'0'));
        self.skip_words(|word| values(word) | values(word).wrapping_add(ONES * (0x80 - 10)));
        self.at += self.rest().iter().take_while(|byte| byte.is_ascii_digit()).count();
        Some(self.at - start).filter(|&count| count > 0)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::{ExpectedKey, Members};

    const KEYS: [&str; 7] = ["at", "né", "o\"k", "a_rather_long_key", "x", "", "s"];

    struct Taken<'a>(&'a [Option<ExpectedKey>], Vec<(String, Option<String>)>);

    impl Members for Taken<'_> {
        fn expected_key(&self) -> Option<&ExpectedKey> {
            self.0.get(self.1.len())?.as_ref()
        }

        fn take_expected(&mut self, text: Option<&str>) {
            self.take(KEYS[self.1.len()], text);
        }

        fn take(&mut self, key: &str, text: Option<&str>) {
            self.1.push((key.to_owned(), text.map(String::from)));
        }
    }

    #[test]
    fn whatever_it_accepts_the_real_parser_reads_alike() {
        let record = r#"{"at": "2027-01-04T10:00:00Z", "né":-10.50,"ok":true ,"a_rather_long_key":false,"x":null,"":0,"s":"a é"}"#;
        let letters: Vec<char> = "\"\\{}[]:,.-+0e1 \t\n\x01\x7fnté".chars().collect();
        let (mut random, mut accepted) = (StdRng::seed_from_u64(1), 0);
        let keys = KEYS.map(ExpectedKey::new);
        for _ in 0..200_000 {
            let mut record: Vec<char> = record.chars().collect();
            for _ in 0..random.random_range(1..3) {
                let at = random.random_range(0..record.len());
                let added = letters.choose(&mut random).copied().filter(|_| random.random());
                record.splice(at..at + random.random_range(0..2), added);
            }
            let (record, mut quick, mut real) = (String::from_iter(record), Taken(&keys, Vec::new()), Vec::new());
            if super::for_each_member(&record, &mut quick).is_some() {
                super::super::json::for_each_member(record.as_bytes(), |key, value| {
                    real.push((key.to_owned(), value.map(|value| value.text.into_owned())));
                })
                .expect(&record);
                assert_eq!(quick.1, real, "{record}");
                accepted += 1;
            }
        }
        assert!(accepted > 20_000);
    }
}
