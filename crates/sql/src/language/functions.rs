//! Functions and operators that DataFusion has too, but that would silently give another value than DuckDB's.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, StringArray};
use arrow::compute::binary;
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err, plan_err};
use datafusion::functions::core::expr_fn::{coalesce, greatest};
use datafusion::functions::expr_fn::{character_length, log10, replace, round};
use datafusion::functions_nested::expr_fn::{array_compact, array_length};
use datafusion::logical_expr::{
    Between, BinaryExpr, Expr, ExprSchemable, Operator, ScalarUDF, TryCast, cast, lit, try_cast, when,
};
use firstlight_storage::simd;

use super::kernel::kernel;
use super::{frames, lists, nested, texts, times};

/// Rewrites one expression node to have DuckDB's meaning. Its children must have been rewritten already.
pub(super) fn conform(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let type_of = |expr: &Expr| expr.get_type(schema).unwrap_or(DataType::Null);
    let expr = lists::conform(texts::conform(expr, schema), schema)?;
    Ok(match expr {
        // Negating the least integer would wrap, whereas a subtraction is checked.
        Expr::Negative(value) if type_of(&value).is_signed_integer() => {
            lit(ScalarValue::new_zero(&type_of(&value))?) - *value
        }
        Expr::BinaryExpr(
            comparison @ BinaryExpr { op: Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq, .. },
        ) if type_of(&comparison.left).is_nested() => nested::with_nulls_last(comparison),
        Expr::Between(Between { expr: value, negated, low, high }) if type_of(&value).is_nested() => {
            let is = |op, bound| nested::with_nulls_last(BinaryExpr::new(value.clone(), op, bound));
            let is_between = is(Operator::GtEq, low).and(is(Operator::LtEq, high));
            if negated { !is_between } else { is_between }
        }
        // These would put a NULL inside a list or a struct below every value. `ANY` and `ALL` of a list are planned
        // with `array_max` and `array_min`.
        Expr::ScalarFunction(ref call)
            if matches!(call.name(), "greatest" | "least" | "array_max" | "array_min")
                && type_of(&expr).is_nested() =>
        {
            return plan_err!("{} cannot rank lists or structs; compare them with < or > in a CASE", call.name());
        }
        // A backslash is an ordinary character, unless ESCAPE names it.
        Expr::Like(mut like) if like.escape_char.is_none() => {
            *like.pattern = replace(std::mem::take(&mut like.pattern), lit(r"\"), lit(r"\\"));
            Expr::Like(like)
        }
        // DataFusion knows no other escape than the backslash.
        Expr::Like(mut like) if let Some(escape) = like.escape_char.filter(|escape| *escape != '\\') => {
            let respell =
                kernel(format!("escaped_by_{escape}"), DataType::Utf8, move |it| with_backslashes(&it[0], escape));
            *like.pattern = respell.call(vec![cast(std::mem::take(&mut like.pattern), DataType::Utf8)]);
            like.escape_char = None;
            Expr::Like(like)
        }
        // DataFusion has no ESCAPE here, which the PostgreSQL port always writes. A pattern may do without it.
        Expr::SimilarTo(mut similar) if similar.escape_char == Some('\\') => {
            let pattern = cast(std::mem::take(&mut *similar.pattern), DataType::Utf8);
            *similar.pattern = kernel("without_escapes", DataType::Utf8, without_escapes).call(vec![pattern]);
            similar.escape_char = None;
            Expr::SimilarTo(similar)
        }
        // Text such as '1.5' is a number too, and is rounded.
        Expr::TryCast(TryCast { expr: text, field })
            if field.data_type().is_integer() && type_of(&text).is_string() =>
        {
            let rounded = round(vec![try_cast((*text).clone(), DataType::Decimal128(38, 18))]);
            coalesce([*text, rounded].map(|value| try_cast(value, field.data_type().clone())).to_vec())
        }
        // A negative start counts from the end.
        Expr::ScalarFunction(mut call) if call.name() == "substr" && call.args.len() > 1 => {
            let (text, start) = (call.args[0].clone(), call.args[1].clone());
            let from_end = character_length(text) + start.clone() + lit(1);
            call.args[1] = when(start.clone().lt(lit(0)), from_end).otherwise(start)?;
            Expr::ScalarFunction(call)
        }
        Expr::ScalarFunction(ref call)
            if let (name @ ("round" | "trunc"), [value, digits]) = (call.name(), &call.args[..])
                && type_of(value).is_floating()
                && type_of(digits).is_integer() =>
        {
            let arguments = vec![cast(value.clone(), DataType::Float64), cast(digits.clone(), DataType::Int64)];
            let to_whole = if name == "round" { f64::round } else { f64::trunc };
            cast(to_digits(name, to_whole).call(arguments), type_of(value))
        }
        // In PostgreSQL `sha256` gives bytes, so this may be meant to spell out a digest that is already hexadecimal.
        Expr::ScalarFunction(ref call)
            if call.name() == "encode"
                && call
                    .args
                    .first()
                    .is_some_and(|value| value.as_literal().is_none() && type_of(value).is_string()) =>
        {
            return plan_err!("encode() takes a BLOB, and not text. sha256() already gives hexadecimal text");
        }
        // DataFusion would divide natural logarithms, and so give just under 3 for `log(1000)`.
        Expr::ScalarFunction(ref call) if call.name() == "log" => {
            let logarithms = call.args.iter().map(|argument| log10(cast(argument.clone(), DataType::Float64)));
            logarithms.reduce(|base, value| value / base).unwrap_or(expr)
        }
        // DataFusion would count the characters of the list's text.
        Expr::ScalarFunction(ref call)
            if let ("character_length", [list]) = (call.name(), &call.args[..])
                && matches!(type_of(list), DataType::List(_)) =>
        {
            cast(array_length(list.clone()), DataType::Int64)
        }
        // DataFusion's are unsigned, and so could not be subtracted from one another.
        Expr::ScalarFunction(ref call)
            if matches!(call.name(), "array_length" | "cardinality" | "array_position" | "array_ndims") =>
        {
            cast(expr, DataType::Int64)
        }
        // DataFusion would go by way of a float, which holds only 53 bits.
        Expr::ScalarFunction(mut call) if call.name() == "trunc" && type_of(&call.args[0]).is_integer() => {
            let integer = type_of(&call.args[0]);
            call.args[0] = cast(std::mem::take(&mut call.args[0]), DataType::Decimal128(20, 0));
            cast(Expr::ScalarFunction(call), integer)
        }
        Expr::ScalarFunction(mut call) if call.name() == "regexp_replace" && call.args.len() > 2 => {
            call.args[2] = match std::mem::take(&mut call.args[2]) {
                Expr::Literal(ScalarValue::Utf8(Some(text)), _) => lit(regex_template(&text)),
                texts => {
                    kernel("regex_template", DataType::Utf8, regex_templates).call(vec![cast(texts, DataType::Utf8)])
                }
            };
            Expr::ScalarFunction(call)
        }
        // A NULL item matches nothing.
        Expr::ScalarFunction(mut call) if call.name() == "array_has_any" && call.args.len() == 2 => {
            call.args[1] = array_compact(std::mem::take(&mut call.args[1]));
            // DataFusion would give false for a list that is NULL, if the other is empty.
            when(call.args[0].clone().is_not_null(), Expr::ScalarFunction(call)).end()?
        }
        Expr::ScalarFunction(mut call) if call.name() == "array_sort" && matches!(call.args.len(), 1 | 2) => {
            let given = call.args.len() - 1;
            call.args.extend(["ASC", "NULLS LAST"].into_iter().skip(given).map(lit));
            Expr::ScalarFunction(call)
        }
        Expr::WindowFunction(mut call) => {
            frames::fit_offsets(&mut call.params, schema)?;
            nested::sort_with_nulls_greatest(&mut call.params.order_by, schema);
            // DataFusion would take an offset of NULL for 0. The offset is a constant, so the test is folded away.
            if let ("lag" | "lead", [value, offset, default @ ..]) = (call.fun.name(), &mut call.params.args[..])
                && offset.as_literal().is_none_or(ScalarValue::is_null)
            {
                for result in default.iter_mut().chain([value]) {
                    *result = when(offset.clone().is_not_null(), std::mem::take(result)).end()?;
                }
            }
            // DataFusion would count a negative place from the frame's end. Like place 0, it has no row.
            if let ("nth_value", [_, place]) = (call.fun.name(), &mut call.params.args[..])
                && type_of(place).is_signed_integer()
            {
                *place = greatest(vec![cast(std::mem::take(place), DataType::Int64), lit(0_i64)]);
            }
            Expr::WindowFunction(call)
        }
        other => times::conform(other, schema)?,
    })
}

/// Respells patterns of `LIKE` that have another `escape` than the backslash.
fn with_backslashes(patterns: &ArrayRef, escape: char) -> Result<ArrayRef> {
    let respell = |pattern: &str| {
        let (mut respelled, mut letters) = (String::new(), pattern.chars());
        while let Some(letter) = letters.next() {
            let Some(meant) = (if letter == escape { letters.next() } else { Some(letter) }) else {
                return exec_err!("A pattern of LIKE cannot end with its escape character, {escape}");
            };
            let is_literal = meant == '\\' || letter == escape && matches!(meant, '%' | '_');
            respelled.extend(is_literal.then_some('\\').into_iter().chain([meant]));
        }
        Ok(respelled)
    };
    let patterns = patterns.as_string::<i32>().iter().map(|pattern| pattern.map(respell).transpose());
    Ok(Arc::new(patterns.collect::<Result<StringArray>>()?))
}

fn without_escapes(patterns: &[ArrayRef]) -> Result<ArrayRef> {
    if patterns[0].as_string::<i32>().iter().flatten().any(|pattern| pattern.contains('\\')) {
        return exec_err!("SIMILAR TO cannot escape with a backslash; put the character in brackets, as in [_]");
    }
    Ok(patterns[0].clone())
}

/// Translates the replacement of `regexp_replace`, in which `\1` is a group and `\\` a backslash, to the `regex` crate's
/// syntax, in which a `$` would start a group too.
fn regex_template(replacement: &str) -> String {
    let (mut template, mut letters) = (String::new(), replacement.chars().peekable());
    while let Some(letter) = letters.next() {
        match letter {
            '$' => template.push_str("$$"),
            '\\' if let Some(group) = letters.next_if(char::is_ascii_digit) => template += &format!("${{{group}}}"),
            // DataFusion looks for a backslash before a digit, so a group that no pattern has keeps the two apart.
            '\\' if letters.next_if_eq(&'\\').is_some() => template.push_str(r"\${-}"),
            _ => template.push(letter),
        }
    }
    template
}

fn regex_templates(replacements: &[ArrayRef]) -> Result<ArrayRef> {
    let templates = replacements[0].as_string::<i32>().iter().map(|text| text.map(regex_template));
    Ok(Arc::new(templates.collect::<StringArray>()))
}

/// Our own `round` or `trunc` of a double to some digits. DataFusion's return infinity or NaN when scaling by the digits
/// overflows, as in `round(1e300, 9)`, and multiply by negative powers of ten, which no float holds exactly.
fn to_digits(name: &str, to_whole: fn(f64) -> f64) -> ScalarUDF {
    let scale_of = |digits: i64| 10_f64.powf(digits.unsigned_abs() as f64);
    let cut_one = move |value: f64, digits: i64, scale: f64| {
        let cut = if digits < 0 { to_whole(value / scale) * scale } else { to_whole(value * scale) / scale };
        match cut.is_finite() {
            true => cut,
            false if digits < 0 && scale.is_infinite() && value.is_finite() => 0.0,
            false => value,
        }
    };
    kernel(format!("{name}_float"), DataType::Float64, move |arguments| {
        let (values, digits) = (arguments[0].as_primitive::<Float64Type>(), arguments[1].as_primitive::<Int64Type>());
        let cut: Float64Array = match simd::bounds(digits.values()).filter(|(least, most)| least == most) {
            Some((constant, _)) => {
                let scale = scale_of(constant);
                binary(values, digits, |value, _| cut_one(value, constant, scale))?
            }
            None => binary(values, digits, |value, digits| cut_one(value, digits, scale_of(digits)))?,
        };
        Ok(Arc::new(cut))
    })
}
