//! What PostgreSQL's clients say and expect, apart from the connection itself, which is the node's.
//!
//! A query is Firstlight's own SQL, and runs as any other job. Only what drivers add around it is PostgreSQL's.
//!
//! | Module | Role |
//! | --- | --- |
//! | `statement` | splits a message into statements, and puts values in place of their parameters |
//! | `command`, `settings` | the statements that are about the session: transactions, `SET` and `SHOW` |
//! | `supported_settings` | refuses the settings that would be ignored though they change answers |
//! | `types`, `parameters`, `values` | types and values, each way, as text and in binary |
//! | `rows` | takes those values from an answer's Arrow columns |
//! | `catalog` | answers queries about tables and columns |
//! | `error` | SQLSTATEs |

pub mod catalog;
mod command;
mod error;
mod parameters;
mod rows;
mod settings;
mod statement;
mod supported_settings;
mod types;
mod values;

pub use command::Command;
pub use error::{Error, Result, code};
pub use parameters::literal;
pub use rows::Rows;
pub use settings::{Settings, Standing};
pub use statement::{Bound, Kind, Statement};
pub use types::{Field, Format, Type};
pub use values::{Value, put_value};
