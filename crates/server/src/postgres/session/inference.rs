//! Gives each parameter of no stated type the type of its place in the query.
//!
//! Invariant: a parameter is text only if its place takes text, and never because the statement could not be planned.
//! Some statements cannot be planned without a value, such as the unit in `date_part($1, t)`. Those are typed when they are bound.

use std::collections::HashMap;

use firstlight_model::Failure;
use firstlight_node::api::JobsApi;
use firstlight_sql::UNDECIDED_TYPE;

use crate::postgres::error::{Error, Result, code};
use crate::postgres::parameters::{literal, null};
use crate::postgres::statement::{Statement, StatementKind};
use crate::postgres::types::{Scalar, Type, WireFormat};

/// The most times that one Bind may plan its statement.
const PLANS_MAX: usize = 256;

/// The engine's type for each parameter, by its name.
type Planned = HashMap<String, String>;

pub(super) struct Inference<'a> {
    pub(super) statement: &'a Statement,
    pub(super) jobs: JobsApi,
    pub(super) user: String,
}

impl Inference<'_> {
    /// Infers the `untyped` among `types`, and returns those that must wait for the values.
    pub(super) async fn without_values(&self, types: &mut [Type], mut untyped: Vec<usize>) -> Result<Vec<usize>> {
        let kind =
            if let StatementKind::Declare(_, query) = &self.statement.kind { query } else { &self.statement.kind };
        if untyped.is_empty() || *kind == StatementKind::Catalog {
            return Ok(Vec::new());
        }
        let nulls = Vec::from_iter(types.iter().copied().map(null));
        if let Some(planned) = self.plan(nulls, &untyped).await? {
            untyped.retain(|&index| !adopt(&planned, index, types));
        }
        Ok(untyped)
    }

    /// The literal for each value.
    pub(super) async fn literals(
        &self,
        values: &[(Option<&[u8]>, WireFormat)],
        types: &[Type],
        undecided: &[usize],
    ) -> Result<Vec<String>> {
        let mut types = types.to_vec();
        // A group that cannot be left open is halved, down to the parameters whose places need constants.
        let (mut groups, mut plans) = (vec![undecided.to_vec()], 0);
        while let Some(mut open) = groups.pop().filter(|open| !open.is_empty()) {
            plans += 1;
            if plans > PLANS_MAX {
                let why = "cannot infer the types of so many parameters in this statement; cast each, as in $1::text";
                return Err(Error::new(code::CONFIGURATION_LIMIT_EXCEEDED, why));
            }
            let count = open.len();
            if let Some(planned) = self.plan(literals(values, &types)?, &open).await? {
                open.retain(|&index| !adopt(&planned, index, &mut types));
            }
            if count > 1 {
                groups.extend(open.chunks(count.div_ceil(2)).map(<[_]>::to_vec));
            }
        }
        literals(values, &types)
    }

    /// Plans the statement with `literals` for all but the `open` parameters. `None` if it is not valid so. If it is not
    /// valid with all its values either, that is reported when it runs.
    async fn plan(&self, mut literals: Vec<String>, open: &[usize]) -> Result<Option<Planned>> {
        for &index in open {
            literals[index] = name_of(index);
        }
        let sql = self.statement.bind(&literals)?.sql;
        let sql = tokio::task::spawn_blocking(|| firstlight_sql::query_within(sql)).await.unwrap_or_default();
        let planned = self.jobs.parameter_types(&self.user, sql).await;
        match planned.map_err(|failure: Failure| (failure.is_retryable(), Error::from(failure))) {
            Err((is_retryable, error)) if is_retryable || error.code == code::UNDEFINED_TABLE => Err(error),
            planned => Ok(planned.ok()),
        }
    }
}

fn name_of(index: usize) -> String {
    format!("${}", index + 1)
}

fn literals(values: &[(Option<&[u8]>, WireFormat)], types: &[Type]) -> Result<Vec<String>> {
    values.iter().zip(types).map(|(&(value, format), &pg_type)| literal(value, pg_type, format)).collect()
}

/// Gives a parameter its planned type, if it has one. Returns whether its type is now decided.
fn adopt(planned: &Planned, index: usize, types: &mut [Type]) -> bool {
    let own = &mut types[index];
    match planned.get(&name_of(index)).map(|name| (name, Type::of(name))) {
        Some((name, _)) if name == UNDECIDED_TYPE => return false,
        // The engine cannot look for a decimal among decimals of another scale, but it can among their texts.
        Some((_, found)) if own.is_array && found.entry.scalar == Scalar::Numeric => {}
        Some((_, found)) => *own = Type { is_array: found.is_array || own.is_array, ..found },
        None => {}
    }
    true
}
