//! Name resolution for DataFusion's planner: one query's tables, and the functions and types that all queries share.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, LazyLock};

use arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use datafusion::common::config::ConfigOptions;
use datafusion::common::{Result, TableReference, plan_datafusion_err, plan_err};
use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::planner::{ContextProvider, ExprPlanner, RelationPlanner, TypePlanner};
use datafusion::logical_expr::{AggregateUDF, HigherOrderUDF, ScalarUDF, TableSource, WindowUDF};
use datafusion::sql::sqlparser::ast::{self, TimezoneInfo};
use datafusion::sql::sqlparser::tokenizer::Span;
use firstlight_model::SqlEdition;
use firstlight_model::api::Continuation;

use super::continued::ContinuedTable;
use super::hidden_columns::is_hidden;
use super::{
    aggregates, arithmetic, builtins, casts, early_types, formats, forms, generators, group_by_all, instants,
    interval_product, long_decimals, macros, match_count, members, numeric, overloads, parsed_times, plan_limits,
    times, untyped_text,
};
use crate::error::Error;
use crate::semantics::{CONFIG, CatalogTable, Tables};

/// The function registry. It is built once for the process, since that takes longer than planning a query.
pub(super) static FUNCTIONS: LazyLock<Functions> = LazyLock::new(Functions::new);

/// Every function, under each of its names.
pub(super) struct Functions {
    pub scalar: HashMap<String, Arc<ScalarUDF>>,
    pub aggregate: HashMap<String, Arc<AggregateUDF>>,
    pub window: HashMap<String, Arc<WindowUDF>>,
    planners: Vec<Arc<dyn ExprPlanner>>,
}

impl Functions {
    fn new() -> Functions {
        fn by_name<F>(all: Vec<Arc<F>>, names: fn(&F) -> (&str, &[String])) -> HashMap<String, Arc<F>> {
            let mut table = HashMap::new();
            for function in &all {
                let (name, aliases) = names(function);
                table.insert(name.to_owned(), function.clone());
                table.extend(aliases.iter().map(|alias| (alias.clone(), function.clone())));
            }
            table
        }
        let mut scalar = SessionStateDefaults::default_scalar_functions();
        // These parse a type from a string by unbounded recursion, bypassing every limit on types.
        scalar.retain(|function| !["arrow_cast", "arrow_try_cast"].contains(&function.name()));
        scalar.push(times::time_bucket());
        let scalar = scalar
            .into_iter()
            .map(generators::with_size_check)
            .map(match_count::interruptible)
            .chain(formats::functions())
            .chain(numeric::functions())
            .chain(builtins::functions())
            .chain(forms::marks())
            .chain([untyped_text::function(), group_by_all::function()])
            .collect();
        let aggregate = [SessionStateDefaults::default_aggregate_functions(), aggregates::declarations()].concat();
        let ours: Vec<Arc<dyn ExprPlanner>> = vec![
            Arc::new(numeric::Operators),
            Arc::new(arithmetic::Division),
            Arc::new(aggregates::NameCasts),
            Arc::new(instants::Instants),
            Arc::new(formats::TemplateParsing),
            Arc::new(forms::dates::BareUnits),
            Arc::new(interval_product::IntervalProduct),
            Arc::new(untyped_text::StandIns),
            Arc::new(members::Members),
        ];
        let planners = [ours, SessionStateDefaults::default_expr_planners()].concat();
        Functions {
            scalar: by_name(scalar, |f| (f.name(), f.aliases())),
            aggregate: by_name(aggregate, |f| (f.name(), f.aliases())),
            window: by_name(SessionStateDefaults::default_window_functions(), |f| (f.name(), f.aliases())),
            planners,
        }
    }
}

/// The tables that one query mentions.
pub(super) struct Catalog {
    sources: BTreeMap<String, Arc<CatalogTable>>,
    /// What the names of those stand for that a stream continues.
    continued: BTreeMap<String, Arc<ContinuedTable>>,
    relation_planners: [Arc<dyn RelationPlanner>; 1],
    expr_planners: Vec<Arc<dyn ExprPlanner>>,
    edition: SqlEdition,
}

impl Catalog {
    pub(super) fn new(
        mentioned: &BTreeMap<String, Span>,
        tables: &Tables,
        edition: SqlEdition,
    ) -> Result<Catalog, Error> {
        let sources = mentioned.iter().map(|(name, &place)| match tables.get(name) {
            Some(table) => Ok((name.clone(), Arc::new(CatalogTable::new(name, table)))),
            None => Err(Error::refusal_at(
                place,
                format!(
                    "There is no table named {name}; see `firstlight table list`, or add it with `firstlight table add`"
                ),
            )),
        });
        let (mut sources, mut continued) = (sources.collect::<Result<BTreeMap<_, _>, _>>()?, BTreeMap::new());
        for (name, history) in sources.clone() {
            let Some(continuation @ Continuation { stream, .. }) = &history.table.definition().continuation else {
                continue;
            };
            let gone = || {
                Error::refusal(format!(
                    "The stream {stream}, which continues {name}, is gone; create it again, or add {name} with --reset"
                ))
            };
            let live = tables.get(stream).ok_or_else(gone)?;
            history.table.check_readable_with(live)?;
            let live = sources.entry(stream.clone()).or_insert_with(|| Arc::new(CatalogTable::new(stream, live)));
            continued.insert(name, Arc::new(ContinuedTable::new(history.clone(), live.clone(), continuation)?));
        }
        let mut expr_planners = FUNCTIONS.planners.clone();
        if edition >= SqlEdition::Third {
            expr_planners.insert(0, Arc::new(parsed_times::ParsedInstants));
            expr_planners.insert(0, Arc::new(overloads::Overloads));
        }
        let relation_planners = [early_types::around(plan_limits::type_limiter())];
        Ok(Catalog { sources, continued, relation_planners, expr_planners, edition })
    }

    pub(super) fn names(&self) -> Vec<String> {
        self.sources.keys().cloned().collect()
    }

    /// Each column's lower-case name in plans, paired with its spelling in the table.
    pub(super) fn spellings(&self) -> impl Iterator<Item = (String, String)> {
        let mut sources = Vec::from_iter(self.sources.values());
        // The first spelling wins, and a continued table's columns are its history's.
        sources.sort_by_key(|source| !self.continued.contains_key(&source.name));
        let columns =
            sources.into_iter().flat_map(|source| source.schema.fields().iter().zip(source.table.schema().fields()));
        columns.map(|(planned, stored)| (planned.name().clone(), stored.name().clone()))
    }

    /// How `table` spells the name of a column, which is given in lower case.
    pub(super) fn spelling(&self, table: &str, column: &str) -> Option<&String> {
        let source = self.sources.get(table)?;
        Some(source.table.schema().fields().get(source.schema.index_of(column).ok()?)?.name())
    }

    /// The names of the tables' columns that `*` leaves out.
    pub(super) fn hidden_columns(&self) -> Vec<&String> {
        let last = self.sources.values().flat_map(|source| source.table.schema().fields().last());
        last.filter(|last| is_hidden(last)).map(|last| last.name()).collect()
    }

    /// Refuses a query that has the word `ID`, if a table has `id` before `ID`. Names have no case, so it would read `id`.
    pub(super) fn refuse_second_spellings(&self, words: &HashSet<String>) -> Result<(), Error> {
        self.sources.values().try_for_each(|source| refuse_second_spellings(source.table.schema().fields(), words))
    }
}

fn refuse_second_spellings(fields: &[FieldRef], words: &HashSet<String>) -> Result<(), Error> {
    let mut first_spellings = HashMap::new();
    for field in fields {
        let name = field.name();
        let (first, seen) = first_spellings.entry(name.to_lowercase()).or_insert((name, 0));
        let earlier = std::mem::replace(seen, *seen + 1);
        if *first != name && words.contains(name) {
            return Err(Error::refusal(format!(
                "{name} would read {first}, since names have no case; write {first} for that, or \"{name}:{earlier}\" for the later column"
            )));
        }
        match field.data_type() {
            DataType::Struct(members) => refuse_second_spellings(members, words)?,
            DataType::List(item)
            | DataType::LargeList(item)
            | DataType::FixedSizeList(item, _)
            | DataType::Map(item, _) => {
                refuse_second_spellings(std::slice::from_ref(item), words)?;
            }
            _ => {}
        }
    }
    Ok(())
}

impl ContextProvider for Catalog {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        if let Some(continued) = self.continued.get(name.table()) {
            return Ok(continued.clone());
        }
        let source =
            self.sources.get(name.table()).ok_or_else(|| plan_datafusion_err!("There is no table named {name}"))?;
        Ok(source.clone())
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        &self.expr_planners
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        &self.relation_planners
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(Arc::new(DuckDbTypes(self.edition)))
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        FUNCTIONS.scalar.get(name).cloned()
    }

    fn get_higher_order_meta(&self, _name: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        FUNCTIONS.aggregate.get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        FUNCTIONS.window.get(name).cloned()
    }

    fn get_variable_type(&self, _names: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        &CONFIG
    }

    fn udf_names(&self) -> Vec<String> {
        FUNCTIONS.scalar.keys().cloned().collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udaf_names(&self) -> Vec<String> {
        FUNCTIONS.aggregate.keys().cloned().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        FUNCTIONS.window.keys().cloned().collect()
    }
}

/// The type names to which DuckDB gives another meaning than DataFusion does.
#[derive(Debug)]
struct DuckDbTypes(SqlEdition);

impl TypePlanner for DuckDbTypes {
    fn plan_type_field(&self, sql_type: &ast::DataType) -> Result<Option<FieldRef>> {
        plan_limits::check_fixed_size(sql_type)?;
        let data_type = match sql_type {
            ast::DataType::Timestamp(None, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone)
            | ast::DataType::Datetime(None) => DataType::Timestamp(TimeUnit::Microsecond, None),
            ast::DataType::Timestamp(None, _) => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
            // Arrow would truncate, where DuckDB and PostgreSQL round.
            ast::DataType::Timestamp(Some(digits @ 0..6), _) => {
                return plan_err!(
                    "Not supported: TIMESTAMP({digits}); cast to TIMESTAMP, and shorten it with date_trunc()"
                );
            }
            ast::DataType::Decimal(ast::ExactNumberInfo::None) | ast::DataType::Numeric(ast::ExactNumberInfo::None) => {
                DataType::Decimal128(18, 3)
            }
            ast::DataType::Time(None, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
                DataType::Time64(TimeUnit::Microsecond)
            }
            ast::DataType::JSON => return Err(plan_datafusion_err!("There is no JSON type; keep JSON as VARCHAR")),
            // The precision is in bits, and a single-precision float has 24.
            ast::DataType::Float(ast::ExactNumberInfo::Precision(25..=53)) => DataType::Float64,
            ast::DataType::Float(
                ast::ExactNumberInfo::Precision(0 | 54..) | ast::ExactNumberInfo::PrecisionAndScale(..),
            ) => return plan_err!("The precision of a FLOAT is one number of bits, from 1 to 53"),
            ast::DataType::Decimal(size) | ast::DataType::Numeric(size)
                if matches!(
                    size,
                    ast::ExactNumberInfo::Precision(38) | ast::ExactNumberInfo::PrecisionAndScale(38, 0)
                ) =>
            {
                return Ok(Some(long_decimals::written_type()));
            }
            ast::DataType::HugeInt => casts::HUGEINT,
            ast::DataType::Array(_) if self.0 >= SqlEdition::Third => {
                return Ok(long_decimals::list_of_hugeints(sql_type));
            }
            _ => return Ok(None),
        };
        Ok(Some(Arc::new(Field::new("", data_type, true))))
    }
}

/// Whether a function, named in lower case, is an aggregate or a macro that stands for one.
pub(super) fn is_aggregate(name: &str) -> bool {
    FUNCTIONS.aggregate.contains_key(name)
        || macros::AGGREGATES.contains(&name)
        || forms::aggregates::NAMES.contains(&name)
}
