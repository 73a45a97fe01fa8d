# The jobs and sinks that a revoked token started run on

- **Status:** open
- **Class:** 4
- **Reported as:** new, in `6bb287f8`
- **Found by:** a review of the documents
- **Tests:** none yet

**How it showed.** [The guide to security](../../docs/security.md) admits it. It is what [the fix for reads](security-revocation-has-gaps.md) left.

**Cause.** A job or a sink belongs to its user, and does not record its token.

**Tried.** No code. Ending them with the token would stop a user's continuous queries and alerts at every rotation of tokens, which releases have promised not to do. Ending them
only with the user's last token would miss a stolen one. Pausing just the token's sinks, until their owner puts them again, loses nothing, and seems the best start.
