//! Column types: their SQL names, the parsing of a declared schema, and the common supertype of two.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, Fields, Schema, TimeUnit};
use firstlight_model::Failure;
use sqlparser::ast::{self, ArrayElemTypeDef, ExactNumberInfo, TimezoneInfo};
use sqlparser::dialect::{Dialect, DuckDbDialect, GenericDialect};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use super::column_names::{find_field, same_name};

/// What `TIMESTAMP` means in a schema.
pub const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

/// What `TIMESTAMP_NS` means in a schema.
pub const TIMESTAMP_NS: DataType = DataType::Timestamp(TimeUnit::Nanosecond, None);

/// How deeply a declared type may be nested.
const DEPTH_MAX: usize = 8;

/// The SQL name of a type. Physical encodings, such as dictionaries, do not affect it.
pub fn sql_type_name(data_type: &DataType) -> String {
    use DataType::*;
    let name = match data_type {
        Null => "NULL",
        Boolean => "BOOLEAN",
        Int8 => "TINYINT",
        Int16 => "SMALLINT",
        Int32 => "INTEGER",
        Int64 => "BIGINT",
        UInt8 => "TINYINT UNSIGNED",
        UInt16 => "SMALLINT UNSIGNED",
        UInt32 => "INTEGER UNSIGNED",
        UInt64 => "BIGINT UNSIGNED",
        Float16 | Float32 => "REAL",
        Float64 => "DOUBLE",
        Utf8 | LargeUtf8 | Utf8View => "VARCHAR",
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) => "BLOB",
        Date32 | Date64 => "DATE",
        Time32(_) | Time64(_) => "TIME",
        Timestamp(_, None) => "TIMESTAMP",
        Timestamp(_, Some(_)) => "TIMESTAMP WITH TIME ZONE",
        Duration(_) | Interval(_) => "INTERVAL",
        Map(..) => "MAP",
        Union(..) => "UNION",
        Decimal32(digits, scale) | Decimal64(digits, scale) | Decimal128(digits, scale) | Decimal256(digits, scale) => {
            return format!("DECIMAL({digits},{scale})");
        }
        Dictionary(_, values) => return sql_type_name(values),
        RunEndEncoded(_, values) => return sql_type_name(values.data_type()),
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
            return format!("{}[]", sql_type_name(item.data_type()));
        }
        Struct(fields) => {
            let fields = fields.iter().map(|field| format!("{} {}", field.name(), sql_type_name(field.data_type())));
            return format!("STRUCT({})", fields.collect::<Vec<_>>().join(", "));
        }
    };
    name.to_owned()
}

/// Parses `col TYPE, ...`. Names keep their case, and every column is nullable.
pub fn parse_schema(text: &str) -> Result<Schema, Failure> {
    parse_schema_with(text, parse_columns)
}

/// Like [`parse_schema`], but a column may also be a `STRUCT(name TYPE, ...)` or a `TYPE[]`.
pub fn parse_nested_schema(text: &str) -> Result<Schema, Failure> {
    parse_schema_with(text, parse_nested_columns)
}

type Columns = Result<Vec<(String, ast::DataType)>, ParserError>;

fn parse_schema_with(text: &str, parse: fn(Vec<TokenWithSpan>) -> Columns) -> Result<Schema, Failure> {
    let refuse = |why: String| {
        Failure::Permanent(format!(
            "cannot use the schema: {why}. Write it like \"depot VARCHAR, charge DECIMAL(12,2)\""
        ))
    };
    let mut fields: Vec<Field> = Vec::new();
    let tokens = Tokenizer::new(&GenericDialect, text).tokenize_with_location().map_err(ParserError::from);
    for (name, sql_type) in tokens.and_then(parse).map_err(|error| refuse(error.to_string()))? {
        if fields.iter().any(|field| field.name().eq_ignore_ascii_case(&name)) {
            return Err(refuse(format!("it names {name} twice")));
        }
        let data_type = arrow_type(&sql_type).ok_or_else(|| refuse(format!("{name} cannot be of type {sql_type}")))?;
        fields.push(Field::new(name, data_type, true));
    }
    Ok(Schema::new(fields))
}

fn parse_columns(tokens: Vec<TokenWithSpan>) -> Columns {
    refuse_nesting(&tokens)?;
    columns_in(Parser::new(&GenericDialect).with_tokens_with_locations(tokens))
}

/// The depth is checked first, since a deep type would overflow the parser's stack.
fn parse_nested_columns(tokens: Vec<TokenWithSpan>) -> Columns {
    // For each open bracket, the depth of the deepest type that has ended within it.
    let (mut open, mut depth) = (Vec::<usize>::new(), 0);
    for TokenWithSpan { token, span } in &tokens {
        match token {
            Token::LParen => open.push(std::mem::take(&mut depth)),
            Token::Comma => open.last_mut().into_iter().for_each(|deepest| *deepest = depth.max(*deepest)),
            Token::RParen => depth = open.pop().unwrap_or(0).max(depth) + 1,
            Token::LBracket => depth += 1,
            Token::Lt => {
                let why = format!("a nested type is written as STRUCT(name TYPE, ...) or TYPE[]{}", span.start);
                return Err(ParserError::ParserError(why));
            }
            _ => {}
        }
        if open.len() + depth > DEPTH_MAX {
            return Err(ParserError::ParserError(format!("a nested type has over {DEPTH_MAX} levels{}", span.start)));
        }
        depth = if *token == Token::Comma { 0 } else { depth };
    }
    // The generic dialect wants angle brackets around a struct's members, and DuckDB's has fewer names of plain types.
    let has_struct = tokens.iter().any(|it| matches!(&it.token, Token::Word(word) if word.keyword == Keyword::STRUCT));
    let dialect: &dyn Dialect = if has_struct { &DuckDbDialect } else { &GenericDialect };
    columns_in(Parser::new(dialect).with_tokens_with_locations(tokens))
}

fn columns_in(mut parser: Parser) -> Columns {
    let mut columns = Vec::new();
    loop {
        columns.push((parser.parse_identifier()?.value, parser.parse_data_type()?));
        if !parser.consume_token(&Token::Comma) {
            parser.expect_token(&Token::EOF)?;
            return Ok(columns);
        }
    }
}

/// Rejects nested types before parsing. They are unsupported anyway, and a deep one would overflow the parser's stack.
fn refuse_nesting(tokens: &[TokenWithSpan]) -> Result<(), ParserError> {
    let mut is_in_brackets = false;
    for TokenWithSpan { token, span } in tokens {
        match token {
            Token::LParen if !is_in_brackets => is_in_brackets = true,
            Token::RParen => is_in_brackets = false,
            Token::LParen | Token::LBracket | Token::Lt => {
                return Err(ParserError::ParserError(format!("a column cannot be of a nested type{}", span.start)));
            }
            _ => {}
        }
    }
    Ok(())
}

fn arrow_type(sql_type: &ast::DataType) -> Option<DataType> {
    use ast::DataType::*;
    Some(match sql_type {
        Bool | Boolean => DataType::Boolean,
        TinyInt(_) => DataType::Int8,
        SmallInt(_) | Int2(_) => DataType::Int16,
        Int(_) | Integer(_) | Int4(_) | Int32 => DataType::Int32,
        BigInt(_) | Int8(_) | Int64 => DataType::Int64,
        TinyIntUnsigned(_) | UTinyInt => DataType::UInt8,
        SmallIntUnsigned(_) | USmallInt => DataType::UInt16,
        IntUnsigned(_) | IntegerUnsigned(_) => DataType::UInt32,
        BigIntUnsigned(_) | UBigInt => DataType::UInt64,
        Real | Float4 | Float32 | Float(ExactNumberInfo::None) => DataType::Float32,
        Double(_) | DoublePrecision | Float8 | Float64 | Float(_) => DataType::Float64,
        Decimal(size) | Numeric(size) | Dec(size) => match *size {
            ExactNumberInfo::None => DataType::Decimal128(18, 3),
            ExactNumberInfo::Precision(digits) => decimal(digits.try_into().ok()?, 0)?,
            ExactNumberInfo::PrecisionAndScale(digits, scale) => {
                decimal(digits.try_into().ok()?, scale.try_into().ok()?)?
            }
        },
        Varchar(_) | Char(_) | Character(_) | CharacterVarying(_) | Text | String(_) | Uuid | JSON => DataType::Utf8,
        Date => DataType::Date32,
        Time(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => DataType::Time64(TimeUnit::Microsecond),
        Datetime(_) | Timestamp(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => TIMESTAMP,
        Timestamp(..) => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        Custom(..) if sql_type.to_string().eq_ignore_ascii_case("TIMESTAMP_NS") => TIMESTAMP_NS,
        Custom(..) if sql_type.to_string().eq_ignore_ascii_case("TIME_NS") => DataType::Time64(TimeUnit::Nanosecond),
        Array(ArrayElemTypeDef::SquareBracket(item, None)) => DataType::new_list(arrow_type(item)?, true),
        Struct(members, _) if !members.is_empty() => {
            let mut fields: Vec<Field> = Vec::new();
            for member in members {
                let name = &member.field_name.as_ref()?.value;
                fields.iter().all(|field| !same_name(field.name(), name)).then_some(())?;
                fields.push(Field::new(name, arrow_type(&member.field_type)?, true));
            }
            DataType::Struct(fields.into())
        }
        _ => return None,
    })
}

fn decimal(digits: u8, scale: u8) -> Option<DataType> {
    ((1..=DECIMAL128_MAX_PRECISION).contains(&digits) && scale <= digits)
        .then_some(DataType::Decimal128(digits, scale as i8))
}

/// The narrowest common supertype of `a` and `b`, if there is one. A cast to it preserves order.
pub fn widen(a: &DataType, b: &DataType) -> Option<DataType> {
    use DataType::*;
    match (a, b) {
        _ if a == b => Some(a.clone()),
        (Null, other) | (other, Null) => Some(other.clone()),
        (Float16, Float32) | (Float32, Float16) => Some(Float32),
        _ if a.is_integer() && b.is_integer() => {
            let holds = |wide: &DataType, narrow: &DataType| {
                wide == narrow
                    || (wide.primitive_width() > narrow.primitive_width()
                        && (wide.is_signed_integer() || narrow.is_unsigned_integer()))
            };
            let integers = [UInt16, Int16, UInt32, Int32, UInt64, Int64];
            // Only a decimal holds both `UInt64` and a signed type.
            integers.into_iter().find(|wide| holds(wide, a) && holds(wide, b)).or(Some(Decimal128(20, 0)))
        }
        _ if a.is_numeric() && b.is_numeric() && (a.is_floating() || b.is_floating()) => Some(Float64),
        (Timestamp(a_unit, a_zone), Timestamp(b_unit, b_zone)) => {
            Some(Timestamp(*a_unit.max(b_unit), a_zone.clone().or(b_zone.clone())))
        }
        (Duration(a_unit), Duration(b_unit)) => Some(Duration(*a_unit.max(b_unit))),
        (Date32, time @ Timestamp(..)) | (time @ Timestamp(..), Date32) => Some(time.clone()),
        (Time32(a_unit) | Time64(a_unit), Time32(b_unit) | Time64(b_unit)) => {
            Some(Time64(TimeUnit::Microsecond.max(*a_unit).max(*b_unit)))
        }
        (List(a), List(b)) => Some(List(widen_field(a, b)?)),
        (Struct(a), Struct(b)) => {
            let widened =
                a.iter().map(|member| widen_field(member, counterpart(member, a, b).map_or(member, |at| &b[at])));
            let added = b.iter().filter(|member| counterpart(member, b, a).is_none()).map(|it| widen_field(it, it));
            Some(Struct(widened.chain(added).collect::<Option<_>>()?))
        }
        (Map(a, _), Map(b, _)) => {
            // Writers differ in what they call a map's keys and values.
            let (Struct(a_pair), Struct(b_pair)) = (a.data_type(), b.data_type()) else { return None };
            let key = Arc::unwrap_or_clone(widen_field(a_pair.first()?, b_pair.first()?)?).with_nullable(false);
            let pair = [key.into(), widen_field(a_pair.get(1)?, b_pair.get(1)?)?];
            Some(Map(Field::new_struct(a.name(), pair, false).into(), false))
        }
        _ => {
            let ((a_whole, a_scale), (b_whole, b_scale)) = (digits_around_point(a)?, digits_around_point(b)?);
            decimal(a_whole.max(b_whole) + a_scale.max(b_scale), a_scale.max(b_scale))
        }
    }
}

/// The position among `others` of the struct's member that is `member` of `own`. Names match in any case, unless either
/// struct has that name in two cases.
pub fn counterpart(member: &Field, own: &Fields, others: &Fields) -> Option<usize> {
    let is_alone = |fields: &Fields| fields.iter().filter(|it| same_name(it.name(), member.name())).count() == 1;
    let (position, found) = find_field(others, member.name())?;
    (found.name() == member.name() || (is_alone(own) && is_alone(others))).then_some(position)
}

fn widen_field(a: &Field, b: &Field) -> Option<FieldRef> {
    Some(Arc::new(Field::new(a.name(), widen(a.data_type(), b.data_type())?, true)))
}

/// How many decimal digits an exact numeric type needs before and after the point.
fn digits_around_point(data_type: &DataType) -> Option<(u8, u8)> {
    use DataType::*;
    match *data_type {
        Int8 | UInt8 => Some((3, 0)),
        Int16 | UInt16 => Some((5, 0)),
        Int32 | UInt32 => Some((10, 0)),
        Int64 => Some((19, 0)),
        UInt64 => Some((20, 0)),
        Decimal128(digits, scale) => u8::try_from(scale).ok().map(|scale| (digits.saturating_sub(scale), scale)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::DataType::*;

    use super::*;

    #[test]
    fn a_type_is_parsed_from_the_name_that_it_is_shown_by() {
        let zoned = Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
        let integers = [Int8, Int16, Int32, Int64, UInt8, UInt16, UInt32, UInt64];
        let others = [Boolean, Float32, Float64, Decimal128(12, 2), Utf8, Date32, TIMESTAMP, zoned];
        for data_type in integers.into_iter().chain(others) {
            let schema = parse_schema(&format!("id INT, \"My col\" {}", sql_type_name(&data_type))).unwrap();
            assert_eq!(schema.field(1), &Field::new("My col", data_type, true));
        }
    }

    #[test]
    fn a_schema_that_makes_no_sense_is_refused() {
        for text in ["", "a", "a INT b INT", "a INT, A INT", "a WIDGET", "a DECIMAL(99,2)", "a DECIMAL(2,5)"] {
            assert!(parse_schema(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_nested_type_is_parsed_unless_it_is_too_deep() {
        let name = "STRUCT(code VARCHAR, legs STRUCT(at TIMESTAMP, km DECIMAL(6,1))[])";
        assert_eq!(
            sql_type_name(parse_nested_schema(&format!("a INT[], b {name}")).unwrap().field(1).data_type()),
            name
        );
        let wide = Vec::from_iter((0..50).map(|n| format!("c{n} STRUCT(a INT[], b INT[])[]"))).join(", ");
        assert_eq!(parse_nested_schema(&wide).unwrap().fields().len(), 50);
        let lists_of_structs = (0..5).fold("INT".to_owned(), |inner, _| format!("STRUCT(a {inner}, b INT)[]"));
        let deep = ["STRUCT(a ".repeat(50_000), format!("INT{}", "[]".repeat(50_000)), "ARRAY<".repeat(50_000)];
        for text in deep.into_iter().chain([lists_of_structs, "STRUCT(a INT, A INT)".to_owned()]) {
            assert!(parse_nested_schema(&format!("a {text}")).is_err(), "{text:.40}");
        }
    }

    #[test]
    fn the_wider_type_holds_both() {
        for (a, b, wide) in [
            (Int32, Int64, Some(Int64)),
            (UInt32, Int8, Some(Int64)),
            (UInt8, UInt32, Some(UInt32)),
            (UInt64, Int8, Some(Decimal128(20, 0))),
            (Int32, Float32, Some(Float64)),
            (Decimal128(12, 2), Decimal128(6, 4), Some(Decimal128(14, 4))),
            (Decimal128(38, 0), Decimal128(6, 4), None),
            (Date32, TIMESTAMP, Some(TIMESTAMP)),
            (Int64, Utf8, None),
        ] {
            assert_eq!((widen(&a, &b), widen(&b, &a)), (wide.clone(), wide));
        }
    }
}
