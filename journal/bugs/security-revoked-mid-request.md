# A revoked token can finish a request that it held open, and so make a new token

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 19
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/api/test_overreach.py::test_a_revoked_token_cannot_finish_a_request_that_it_held_open`

**How it showed.** The head of `POST /v1/tokens` was sent, the token revoked, and the body sent 5 s later. It made an
administrator's token.

**Cause.** The token was checked only when the head arrived.

**Fix.** The handler of a request with a body is raced against the revocation, which gives 401.

**Cost.** None.

**Attacked.** By running, with the token revoked at another node: a chunked body, `Expect: 100-continue`, an unfinished head and a pipelined
request, each for a token, a job and a batch of records. All got 401, and none had any effect.
