//! The allow-list of clauses, tables and joins: those that DataFusion's planner implements faithfully.

use datafusion::sql::sqlparser::ast::{
    Cte, Distinct, Expr, GroupByExpr, Join, JoinConstraint, JoinOperator, LimitClause, NamedWindowDefinition,
    NamedWindowExpr, ObjectName, Offset, OrderBy, OrderByExpr, OrderByKind, OrderByOptions, OrderBySort, Query, Select,
    SelectItem, SelectItemQualifiedWildcardKind, SetExpr, SetOperator, SetQuantifier, Spanned, TableAlias,
    TableAliasColumnDef, TableFactor, TableFunctionArgs, TableWithJoins, Value, Values, WildcardAdditionalOptions,
    With,
};

use super::expressions::check_window;
use super::{refuse_any, unsupported};
use crate::error::{Error, Result};
use crate::language::forms::columns;
use crate::language::parser::ONLY_QUERIES;
use crate::language::windows;

const NO_FILES: &str =
    "Queries read tables, not files or table functions; add the files with `firstlight table add NAME PATH`";

const TABLE_FUNCTIONS: &str =
    "which takes only generate_series(), range(), unnest(), TUMBLE(), HOP(), CUMULATE() and SESSION()";

pub(super) fn check_query(query: &Query) -> Result<()> {
    let Query { with, body, order_by, limit_clause, fetch, locks, for_clause, settings, format_clause, pipe_operators } =
        query;
    refuse_any(
        query,
        &[
            (fetch.is_some(), "FETCH (write LIMIT)"),
            (!locks.is_empty(), "FOR UPDATE and FOR SHARE"),
            (for_clause.is_some(), "FOR XML, FOR JSON and FOR BROWSE"),
            (settings.is_some(), "SETTINGS"),
            (format_clause.is_some(), "FORMAT"),
            (!pipe_operators.is_empty(), "the pipe operator |>"),
        ],
    )?;
    // RECURSIVE may stand before a query that does not recurse. The planner refuses one that does.
    if let Some(With { with_token: _, recursive: _, cte_tables }) = with {
        for Cte { alias, query: _, from, materialized, closing_paren_token: _ } in cte_tables {
            refuse_any(
                alias,
                &[(from.is_some(), "FROM after a WITH query"), (materialized.is_some(), "MATERIALIZED (leave it out)")],
            )?;
            check_alias(alias)?;
        }
    }
    if let Some(order @ OrderBy { kind: OrderByKind::All(_) | OrderByKind::Expressions(_), interpolate }) = order_by {
        refuse_any(order, &[(interpolate.is_some(), "INTERPOLATE")])?;
    }
    match limit_clause {
        Some(
            clause @ LimitClause::LimitOffset { limit: _, offset: None | Some(Offset { value: _, rows: _ }), limit_by },
        ) => {
            refuse_any(clause, &[(!limit_by.is_empty(), "LIMIT BY")])?;
        }
        Some(LimitClause::OffsetCommaLimit { offset: _, limit: _ }) | None => {}
    }
    columns::refuse_in(order_by)?;
    check_body(body)
}

fn check_body(body: &SetExpr) -> Result<()> {
    match body {
        SetExpr::Select(_) | SetExpr::Query(_) => Ok(()),
        SetExpr::Values(Values { explicit_row: _, value_keyword: _, rows: _ }) => Ok(()),
        SetExpr::SetOperation { left, op, set_quantifier, right } => match (op, set_quantifier) {
            (SetOperator::Union, SetQuantifier::ByName | SetQuantifier::AllByName | SetQuantifier::DistinctByName)
            | (
                SetOperator::Union | SetOperator::Intersect | SetOperator::Except,
                SetQuantifier::None | SetQuantifier::All | SetQuantifier::Distinct,
            ) => check_body(left).and_then(|()| check_body(right)),
            _ => Err(unsupported(body, format!("{op} {set_quantifier}").trim_end())),
        },
        SetExpr::Table(_) => Err(unsupported(body, "TABLE (write SELECT * FROM)")),
        _ => Err(Error::refusal_at(body.span(), ONLY_QUERIES)),
    }
}

pub(super) fn check_select(select: &Select) -> Result<()> {
    let Select {
        select_token: _,
        // Hints are comments, and never change an answer.
        optimizer_hints: _,
        distinct,
        select_modifiers,
        top,
        top_before_distinct: _,
        projection,
        exclude,
        into,
        from,
        lateral_views,
        prewhere,
        selection: _,
        connect_by,
        group_by: group_by @ (GroupByExpr::All(group_modifiers) | GroupByExpr::Expressions(_, group_modifiers)),
        cluster_by,
        distribute_by,
        sort_by,
        having,
        named_window,
        qualify,
        window_before_qualify: _,
        value_table_mode,
        flavor: _,
    } = select;
    if let Some(into) = into {
        return Err(Error::refusal_at(into.span(), ONLY_QUERIES));
    }
    refuse_any(
        select,
        &[
            (matches!(distinct, Some(Distinct::On(_))), "DISTINCT ON"),
            (select_modifiers.is_some(), "MySQL's modifiers of SELECT"),
            (top.is_some(), "TOP (write LIMIT)"),
            (exclude.is_some(), "EXCLUDE anywhere but after *"),
            (!lateral_views.is_empty(), "LATERAL VIEW (write FROM t, unnest(list) AS u(item))"),
            (prewhere.is_some(), "PREWHERE"),
            (!connect_by.is_empty(), "CONNECT BY"),
            (!group_modifiers.is_empty(), "a modifier after GROUP BY (write GROUP BY ROLLUP (...) or CUBE (...))"),
            (!cluster_by.is_empty(), "CLUSTER BY"),
            (!distribute_by.is_empty(), "DISTRIBUTE BY"),
            (!sort_by.is_empty(), "SORT BY"),
            (value_table_mode.is_some(), "SELECT AS STRUCT and SELECT AS VALUE"),
        ],
    )?;
    columns::refuse_in(group_by).and(columns::refuse_in(having)).and(columns::refuse_in(qualify))?;
    for NamedWindowDefinition(_, definition) in named_window {
        match definition {
            NamedWindowExpr::WindowSpec(window) => check_window(window),
            NamedWindowExpr::NamedWindow(_) => {}
        }
    }
    projection.iter().try_for_each(check_column)?;
    from.iter().try_for_each(check_joins)
}

fn check_column(item: &SelectItem) -> Result<()> {
    match item {
        SelectItem::UnnamedExpr(_) => Ok(()),
        // The standard joins 'a' 'b' into one string, and the parser takes the second for an alias.
        SelectItem::ExprWithAlias { expr, alias } => {
            let follows_string =
                matches!(expr, Expr::Value(literal) if matches!(literal.value, Value::SingleQuotedString(_)));
            refuse_any(
                item,
                &[(follows_string && alias.quote_style == Some('\''), "two strings in a row (join them with ||)")],
            )
        }
        SelectItem::Wildcard(options)
        | SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(_), options) => {
            let WildcardAdditionalOptions {
                wildcard_token: _,
                opt_ilike,
                opt_exclude: _,
                opt_except: _,
                opt_replace: _,
                opt_rename,
                opt_alias,
            } = options;
            refuse_any(
                item,
                &[(opt_ilike.is_some(), "* ILIKE"), (opt_rename.is_some(), "* RENAME"), (opt_alias.is_some(), "* AS")],
            )
        }
        _ => Err(unsupported(item, item)),
    }
}

fn check_joins(TableWithJoins { relation: first, joins }: &TableWithJoins) -> Result<()> {
    let mut left = first;
    for join @ Join { relation, global, join_operator } in joins {
        // The parser does not know this keyword, and takes it for the left table's alias.
        let is_positional = matches!(
            left,
            TableFactor::Table { alias: Some(alias), .. }
            | TableFactor::Derived { alias: Some(alias), .. }
            | TableFactor::NestedJoin { alias: Some(alias), .. }
            if !alias.explicit && alias.name.quote_style.is_none() && alias.name.value.eq_ignore_ascii_case("positional")
        );
        refuse_any(join, &[(is_positional, "POSITIONAL JOIN"), (*global, "GLOBAL JOIN")])?;
        match join_operator {
            JoinOperator::CrossJoin(JoinConstraint::None) => {}
            JoinOperator::Join(condition)
            | JoinOperator::Inner(condition)
            | JoinOperator::Left(condition)
            | JoinOperator::LeftOuter(condition)
            | JoinOperator::Right(condition)
            | JoinOperator::RightOuter(condition)
            | JoinOperator::FullOuter(condition) => check_condition(join, condition)?,
            JoinOperator::Semi(condition)
            | JoinOperator::LeftSemi(condition)
            | JoinOperator::RightSemi(condition)
            | JoinOperator::Anti(condition)
            | JoinOperator::LeftAnti(condition)
            | JoinOperator::RightAnti(condition) => {
                // If no column is shared, the planner makes a cross join, whatever kind was asked for.
                refuse_any(join, &[(*condition == JoinConstraint::Natural, "NATURAL with SEMI or ANTI JOIN")])?;
                check_condition(join, condition)?;
            }
            _ => return Err(unsupported(join, join.to_string().trim())),
        }
        left = relation;
    }
    Ok(())
}

fn check_condition(join: &Join, condition: &JoinConstraint) -> Result<()> {
    match condition {
        JoinConstraint::On(_) | JoinConstraint::Using(_) | JoinConstraint::Natural => Ok(()),
        JoinConstraint::None => {
            let why = "This JOIN needs ON or USING; write CROSS JOIN to pair every row with every other";
            Err(Error::refusal_at(join.span(), why))
        }
    }
}

pub(super) fn check_table(factor: &TableFactor) -> Result<()> {
    let (alias, sample) = match factor {
        TableFactor::Table {
            name,
            alias,
            args,
            with_hints,
            version,
            with_ordinality,
            partitions,
            json_path,
            sample,
            index_hints,
        } => {
            check_table_name(name, args.as_ref())?;
            refuse_any(
                factor,
                &[
                    (!with_hints.is_empty() || !index_hints.is_empty(), "hints after a table"),
                    (version.is_some(), "reading a table as of another time"),
                    (*with_ordinality, "WITH ORDINALITY"),
                    (!partitions.is_empty(), "PARTITION after a table (filter with WHERE)"),
                    (json_path.is_some(), "a JSON path after a table"),
                ],
            )?;
            (alias, sample)
        }
        TableFactor::Derived { lateral: _, subquery: _, alias, sample } => (alias, sample),
        TableFactor::NestedJoin { table_with_joins, alias } => {
            check_joins(table_with_joins)?;
            (alias, &None)
        }
        TableFactor::UnpivotExpr { .. } => return Err(unsupported(factor, "UNPIVOT")),
        TableFactor::MatchRecognize { .. } => return Err(unsupported(factor, "MATCH_RECOGNIZE")),
        _ => return Err(unsupported(factor, format!("this function in FROM, {TABLE_FUNCTIONS}"))),
    };
    if sample.is_some() {
        let why =
            "A random sample would differ from run to run; leave out TABLESAMPLE, and stop early with `--until-error`";
        return Err(Error::refusal_at(factor.span(), why));
    }
    alias.iter().try_for_each(check_alias)
}

fn check_table_name(name: &ObjectName, arguments: Option<&TableFunctionArgs>) -> Result<()> {
    arguments.filter(|_| !windows::is_window_function(name)).map_or(Ok(()), |_| windows::refuse_other_kinds(name))?;
    let is_file = name.0.last().and_then(|part| part.as_ident()).is_none_or(|table| table.quote_style == Some('\''));
    let why = match arguments {
        Some(TableFunctionArgs { args: _, settings: None }) if windows::is_window_function(name) => return Ok(()),
        Some(_) if name.to_string().to_lowercase().starts_with("read_") || name.to_string().ends_with("_scan") => {
            NO_FILES
        }
        Some(_) => return Err(unsupported(name, format!("{name}() in FROM, {TABLE_FUNCTIONS}"))),
        None if is_file => NO_FILES,
        // The PostgreSQL port leaves this in, to tell a table from a WITH query of the same name.
        None if matches!(&name.0[..], [schema, _] if schema.to_string() == "public") => return Ok(()),
        None if super::is_system_jobs(name) => return Ok(()),
        None if name.0.len() > 1 => {
            "Tables have plain names, with no schema; add files with `firstlight table add NAME PATH`"
        }
        None => return Ok(()),
    };
    Err(Error::refusal_at(name.span(), why))
}

fn check_alias(alias @ TableAlias { explicit: _, name: _, columns, at }: &TableAlias) -> Result<()> {
    let has_types = columns.iter().any(|TableAliasColumnDef { name: _, data_type }| data_type.is_some());
    refuse_any(
        alias,
        &[(has_types, "types in an alias's list of columns (use CAST)"), (at.is_some(), "AT after an alias")],
    )
}

pub(super) fn check_sort_key(key: &OrderByExpr) -> Result<()> {
    let OrderByExpr { expr: _, options: OrderByOptions { sort, nulls_first: _ }, with_fill } = key;
    let is_plain = matches!(sort, None | Some(OrderBySort::Asc | OrderBySort::Desc));
    refuse_any(key, &[(!is_plain, "ORDER BY ... USING"), (with_fill.is_some(), "WITH FILL")])
}
