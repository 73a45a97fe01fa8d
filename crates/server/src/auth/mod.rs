//! Authentication by bearer token, and authorisation by role. `docs/security.md` describes both.
//!
//! Invariant: a [`Caller`] is made only by [`Tokens::authenticate`], so code that holds one has seen a valid token.

mod cut_off;
mod tokens;

pub use self::tokens::new_token;
pub(crate) use self::tokens::{Caller, Forbidden, Tokens, Unconfirmed};
