//! DuckDB's `PIVOT t ON k IN (…) USING …` and `UNPIVOT t ON …`, respelled as [the standard's clauses](super::pivots).
//!
//! Invariant: only text that the parser would refuse is changed, so a table may still be called `pivot`.

use std::ops::Range;

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::pivots::GROUPED_BY;
use super::templates::keywords;

/// Each statement costs a pass over the text.
const STATEMENTS_MAX: usize = 64;

/// What starts each clause of these statements, and what ends them.
const CLAUSES: [&str; 6] = ["ON", "IN", "USING", "GROUP", "BY", "INTO"];
const ENDS: [&str; 7] = [")", "ORDER", "LIMIT", "OFFSET", "UNION", "INTERSECT", "EXCEPT"];

pub(super) fn into_clauses(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    for _ in 0..STATEMENTS_MAX {
        let text = Text { words: keywords(&tokens), tokens: &tokens };
        let Some((old, new)) = (0..text.words.len()).find_map(|place| text.respelled(place)) else { break };
        tokens.splice(old, new);
    }
    tokens
}

/// A *place* is an index into `words`, which has no white space.
struct Text<'a> {
    tokens: &'a [TokenWithSpan],
    words: Vec<(usize, String)>,
}

impl Text<'_> {
    /// If a statement starts at the place `start`, the indexes of its tokens, and what to write instead.
    fn respelled(&self, start: usize) -> Option<(Range<usize>, Vec<TokenWithSpan>)> {
        if !matches!(self.word(start), "PIVOT" | "UNPIVOT")
            || start > 0 && !matches!(self.word(start - 1), "(" | ")" | "AS")
        {
            return None;
        }
        let (outer, end) = self.outside_brackets(start + 1);
        let (&table, &on) = (outer.first()?, outer.get(1)?);
        let is_table =
            self.word(table) != "(" || matches!(self.word(table + 1), "SELECT" | "FROM" | "WITH" | "PIVOT" | "UNPIVOT");
        let places = Vec::from_iter(outer.iter().copied().filter(|&place| CLAUSES.contains(&self.word(place))));
        if !is_table || places.first() != Some(&on) {
            return None;
        }
        let mut parts = Vec::from_iter([&[start], &places[..], &[end]].concat().windows(2).map(|it| it[0] + 1..it[1]));
        let shape = Vec::from_iter([start].iter().chain(&places).map(|&place| self.word(place))).join(" ");
        let clause = match shape.as_str() {
            "PIVOT ON IN" => "count ( * ) FOR 1 IN 2",
            "PIVOT ON IN USING" => "3 FOR 1 IN 2",
            "PIVOT ON IN GROUP BY" => "KEYS ( 4 ) , count ( * ) FOR 1 IN 2",
            "PIVOT ON IN USING GROUP BY" => "KEYS ( 5 ) , 3 FOR 1 IN 2",
            "UNPIVOT ON" => "value FOR name IN ( 1 )",
            "UNPIVOT ON INTO"
                if parts[2].len() == 4 && [end - 4, end - 2].map(|it| self.word(it)) == ["NAME", "VALUE"] =>
            {
                parts.extend([end - 3..end - 2, end - 1..end]);
                "4 FOR 3 IN ( 1 )"
            }
            _ => return None,
        };
        let template = format!("SELECT * FROM 0 {} ( {clause} )", self.word(start));
        Some((self.index(start)..self.index(end), self.filled(&template, &parts, start)))
    }

    /// The places from `first` on that are inside no brackets, and the place just after the statement.
    fn outside_brackets(&self, first: usize) -> (Vec<usize>, usize) {
        let (mut outer, mut depth) = (Vec::new(), 0);
        for place in first..self.words.len() {
            let word = self.word(place);
            if depth == 0 && (ENDS.contains(&word) || self.tokens[self.index(place)].token == Token::SemiColon) {
                return (outer, place);
            }
            outer.extend((depth == 0).then_some(place));
            depth += i32::from(word == "(") - i32::from(word == ")");
        }
        (outer, self.words.len())
    }

    /// The tokens of `template`, in which a number stands for one of the `parts`. Errors in the others point at `start`.
    fn filled(&self, template: &str, parts: &[Range<usize>], start: usize) -> Vec<TokenWithSpan> {
        let spell = |word: &str| {
            let token = match word {
                _ if let Ok(Range { start, end }) = word.parse().map(|number: usize| parts[number].clone()) => {
                    return self.tokens[self.index(start)..self.index(end)].to_vec();
                }
                "(" => Token::LParen,
                ")" => Token::RParen,
                "*" => Token::Mul,
                "," => Token::Comma,
                "KEYS" => Token::make_word(GROUPED_BY, Some('"')),
                _ => Token::make_keyword(word),
            };
            vec![TokenWithSpan::new(token, self.tokens[self.index(start)].span)]
        };
        template.split(' ').flat_map(spell).collect()
    }

    fn word(&self, place: usize) -> &str {
        self.words.get(place).map_or("", |(_, word)| word)
    }

    fn index(&self, place: usize) -> usize {
        self.words.get(place).map_or(self.tokens.len(), |(index, _)| *index)
    }
}
