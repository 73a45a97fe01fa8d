//! `ROLLUP` and `CUBE` of rows of keys, as in `ROLLUP ((a, b), c)`, spelled out as grouping sets. DataFusion takes only
//! single keys.

use datafusion::sql::sqlparser::ast::Expr;

use crate::error::Result;

/// The most rows that are spelled out, as many as a `CUBE` may have keys.
const ROWS_MAX: usize = 8;

pub(super) fn spell_out(expr: &Expr) -> Result<Option<Expr>> {
    let sets = match expr {
        Expr::Rollup(rows) | Expr::Cube(rows) if rows.iter().all(|row| row.len() == 1) => return Ok(None),
        Expr::Rollup(rows) if rows.len() <= ROWS_MAX => (0..=rows.len()).map(|end| rows[..end].concat()).collect(),
        Expr::Cube(rows) if rows.len() <= ROWS_MAX => rows.iter().fold(vec![Vec::new()], |sets, row| {
            sets.into_iter().flat_map(|set| [[&set[..], row].concat(), set]).collect()
        }),
        _ => return Ok(None),
    };
    Ok(Some(Expr::GroupingSets(sets)))
}
