# A request for an object's size that spans the setting of a node's clock is reported as denied

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a reader of [a related fix](store-stale-signature-is-repeated.md)
- **Tests:** none yet

**How it showed.** By reading.

**Cause.** S3's refusal of a `HEAD` has no body, so `is_refused_for_clock` compares its date with the node's present time. It should use the time of the signature.

**Tried.** Nothing yet.
