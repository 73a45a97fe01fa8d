# The shell, and the API's description

**The shell is `firstlight sql` in a loop.** It shares the live view and the handling of Ctrl-C, so an estimate looks the same in
both. The one change was that a second Ctrl-C ends the process, so the count starts again after each entry. The prompt shows
`±2%` while answers will be estimates, since a setting made ten minutes ago is easily forgotten. Fed from a pipe, it stops at
the first error.

**The router is made from the description.** A list of paths beside the router would drift, and axum cannot list its routes for
a test to compare. With `utoipa-axum`, annotating a handler is what routes it. Roles are read from the guard's own table.

What annotations can still get wrong is the shape of a reply: they name a type, and nothing ties that to what the handler sends.
JSON Schema also accepts unknown fields unless told not to, so a plain validation would pass with half the fields missing from
the description. `tests/test_openapi.py` closes every object, uses every operation on a real cluster, and fails if one is left out.
