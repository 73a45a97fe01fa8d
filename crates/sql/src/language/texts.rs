//! Functions of text for which DataFusion would silently give another value than DuckDB's.

use std::convert::Infallible;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListBuilder, StringBuilder};
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast, lit};
use regex_syntax::ast::{self, AssertionKind, Ast, ClassPerl, ClassPerlKind, ClassSetItem, Span};

use super::kernel::kernel;

/// Rewrites one expression node to have DuckDB's meaning.
pub(super) fn conform(mut expr: Expr, schema: &DFSchema) -> Expr {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    let is_text = |expr: &Expr| expr.get_type(schema).is_ok_and(|found| found.is_string());
    let is_text_or_null = |expr: &Expr| is_text(expr) || expr.as_literal() == Some(&ScalarValue::Null);
    let rewrite_in_place = |text: &mut Expr, name, write| {
        if let Ok(own) = text.get_type(schema)
            && own.is_string()
        {
            *text = cast(rewritten(std::mem::take(text), name, write), own);
        }
    };
    let call = match &mut expr {
        Expr::ScalarFunction(call) => call,
        Expr::BinaryExpr(BinaryExpr {
            op: RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch,
            right: pattern,
            ..
        }) => {
            rewrite_in_place(pattern, "ascii_classes", write_with_ascii_classes);
            return expr;
        }
        _ => return expr,
    };
    let ours = match (call.func.name(), &mut call.args[..]) {
        (name, [_, pattern, ..]) if name.starts_with("regexp_") => {
            rewrite_in_place(pattern, "ascii_classes", write_with_ascii_classes);
            return expr;
        }
        // The distance is in bytes.
        ("levenshtein", texts) => {
            let widen: Write = |text, out| out.extend(text.bytes().map(char::from));
            texts.iter_mut().for_each(|text| rewrite_in_place(text, "bytes_as_letters", widen));
            return expr;
        }
        ("btrim", [text]) if is_text(text) => {
            rewritten(text.clone(), "trim_spaces", |text, out| *out += text.trim_matches(is_space))
        }
        ("ltrim", [text]) if is_text(text) => {
            rewritten(text.clone(), "ltrim_spaces", |text, out| *out += text.trim_start_matches(is_space))
        }
        ("rtrim", [text]) if is_text(text) => {
            rewritten(text.clone(), "rtrim_spaces", |text, out| *out += text.trim_end_matches(is_space))
        }
        ("lower", [text]) if is_text(text) => rewritten(text.clone(), "lower_letters", write_lower),
        (name @ "string_to_array", [text, separator]) if is_text(text) && is_text_or_null(separator) => {
            let arguments = [text, separator].map(|argument| cast(argument.clone(), DataType::Utf8));
            kernel(name, DataType::new_list(DataType::Utf8, true), split).call(arguments.to_vec())
        }
        _ => return expr,
    };
    match expr.get_type(schema) {
        Ok(planned) => cast(ours, planned),
        Err(_) => expr,
    }
}

/// Writes what a text becomes into an empty buffer.
type Write = fn(&str, &mut String);

fn rewritten(text: Expr, name: &str, write: Write) -> Expr {
    if let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = &text {
        let mut written = String::new();
        write(text, &mut written);
        return lit(written);
    }
    let function = kernel(name, DataType::Utf8, move |texts| {
        let texts = texts[0].as_string::<i32>();
        let mut results = StringBuilder::with_capacity(texts.len(), texts.offsets().lengths().sum());
        let mut buffer = String::new();
        for text in texts {
            buffer.clear();
            results.append_option(text.map(|text| write(text, &mut buffer)).map(|()| &buffer));
        }
        Ok(Arc::new(results.finish()))
    });
    function.call(vec![cast(text, DataType::Utf8)])
}

/// Whether this is one of Unicode's space separators, which tabs and line breaks are not.
fn is_space(letter: char) -> bool {
    letter.is_whitespace() && !letter.is_control() && !matches!(letter, '\u{2028}' | '\u{2029}')
}

/// Maps each letter to one letter, whatever its neighbours. DataFusion would make two of `İ`, and a final `ς` of `Σ`.
fn write_lower(text: &str, out: &mut String) {
    if text.is_ascii() {
        *out += text;
        out.make_ascii_lowercase();
    } else {
        out.extend(text.chars().filter_map(|letter| letter.to_lowercase().next()));
    }
}

/// `string_to_array`. Empty text has one part, an empty separator parts all letters, and a NULL one parts nothing.
fn split(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let mut lists = ListBuilder::new(StringBuilder::new());
    for (text, separator) in arguments[0].as_string::<i32>().iter().zip(arguments[1].as_string::<i32>()) {
        match (text, separator) {
            (None, _) => lists.append_null(),
            (Some(""), _) | (_, None) => lists.append_value([text]),
            (Some(text), Some("")) => lists.append_value(text.split_inclusive(|_| true).map(Some)),
            (Some(text), Some(separator)) => lists.append_value(text.split(separator).map(Some)),
        }
    }
    Ok(Arc::new(lists.finish()))
}

/// Confines `\d`, `\s`, `\w`, `\b` and their opposites to ASCII. A malformed pattern is left for its function to refuse.
fn write_with_ascii_classes(pattern: &str, out: &mut String) {
    let tree = pattern.contains('\\').then(|| ast::parse::Parser::new().parse(pattern).ok()).flatten();
    let Ok(replacements) = tree.map_or(Ok(Vec::new()), |tree| ast::visit(&tree, Replacements(Vec::new())));
    let mut copied = 0;
    for (span, replacement) in replacements {
        out.extend([&pattern[copied..span.start.offset], replacement]);
        copied = span.end.offset;
    }
    *out += &pattern[copied..];
}

/// The parts of a pattern that are to be replaced, from left to right.
struct Replacements(Vec<(Span, &'static str)>);

impl Replacements {
    fn add_class(&mut self, class: &ClassPerl) {
        let spellings = match class.kind {
            ClassPerlKind::Digit => ["[0-9]", "[^0-9]"],
            ClassPerlKind::Space => [r"[\t\n\f\r\x20]", r"[^\t\n\f\r\x20]"],
            ClassPerlKind::Word => ["[0-9A-Za-z_]", "[^0-9A-Za-z_]"],
        };
        self.0.push((class.span, spellings[usize::from(class.negated)]));
    }
}

impl ast::Visitor for Replacements {
    type Output = Vec<(Span, &'static str)>;
    type Err = Infallible;

    fn finish(self) -> Result<Self::Output, Infallible> {
        Ok(self.0)
    }

    fn visit_pre(&mut self, part: &Ast) -> Result<(), Infallible> {
        match part {
            Ast::ClassPerl(class) => self.add_class(class),
            Ast::Assertion(test) if test.kind == AssertionKind::WordBoundary => self.0.push((test.span, r"(?-u:\b)")),
            Ast::Assertion(test) if test.kind == AssertionKind::NotWordBoundary => {
                self.0.push((test.span, r"(?-u:\B)"));
            }
            _ => {}
        }
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        if let ClassSetItem::Perl(class) = item {
            self.add_class(class);
        }
        Ok(())
    }
}
