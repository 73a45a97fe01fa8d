//! The meaning of SQL's tables, aggregates, floats and zones, on which the front end and the operators must agree.
//!
//! Both [`language`](crate::language) and [`operators`](crate::operators) build on this, and it imports neither.

mod aggregates;
pub(crate) mod chains;
mod config;
mod fallible;
pub(crate) mod floats;
pub(crate) mod rewrite;
mod table;
pub(crate) mod zone;

pub(crate) use self::aggregates::{function_of, window_counterpart};
pub(crate) use self::config::CONFIG;
pub(crate) use self::fallible::{can_fail, is_widening};
pub(crate) use self::floats::unguarded;
pub use self::table::Tables;
pub(crate) use self::table::{CatalogTable, distinct_names};

/// A column of a window's input. The columns before it order the rows that the window's `ORDER BY` leaves tied.
pub(crate) const END_OF_PEER_KEYS: &str = "END_OF_PEER_KEYS";
