//! `FETCH FIRST n ROWS ONLY`, the standard's spelling of `LIMIT n`.

use datafusion::sql::sqlparser::ast::{Fetch, LimitClause, Query, Spanned};

use crate::error::{Error, Result};
use crate::language::snippets;

pub(super) fn into_limit(query: &mut Query) -> Result<()> {
    let Some(Fetch { with_ties, percent, quantity }) = query.fetch.take() else { return Ok(()) };
    let place = quantity.as_ref().map_or_else(|| query.span(), Spanned::span);
    let no_limit = LimitClause::LimitOffset { limit: None, offset: None, limit_by: Vec::new() };
    let why = match query.limit_clause.get_or_insert(no_limit) {
        _ if with_ties => "Not supported: FETCH ... WITH TIES. Write QUALIFY rank() OVER (ORDER BY ...) <= n",
        _ if percent => "Not supported: FETCH ... PERCENT. Write QUALIFY cume_dist() OVER (ORDER BY ...) <= 0.1",
        LimitClause::LimitOffset { limit: limit @ None, .. } => {
            *limit = Some(quantity.map_or_else(|| snippets::parse("1"), Ok)?);
            return Ok(());
        }
        _ => "A query may have LIMIT or FETCH, but not both",
    };
    Err(Error::refusal_at(place, why))
}
