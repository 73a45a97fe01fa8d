# A stored batch counts twice if its retry meets a proxy that refuses it in JSON

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](clients-halved-for-a-proxy.md)
- **Tests:** `tests/streams/test_senders.py::test_a_proxy_that_refuses_in_json_is_not_taken_for_a_node`, `tests/streams/test_senders.py::test_both_senders_halve_a_batch_with_too_many_lines_for_a_wide_stream`

**How it showed.** A batch was stored, and its retry got 413 from a proxy, with `{"message": "Request size limit
exceeded"}`. Both senders then stored its halves under new keys.

**Cause.** [The earlier fix](clients-halved-for-a-proxy.md) took any such body for a node's, but gateways use that form
too.

**Fix.** A 413 halves a batch only if its message ends as both of a node's do, with "at a time". That of 96875c7 ends so
too.

**Cost.** A send through such a proxy, if its limit is below the size of a batch, now stops as it does at any other
proxy. It can be resumed once the limit is raised.

**Attacked.** By reading every place where a node, of this release or of 96875c7, replies 413: each ends with those
words. The tests of halving were run for both senders and both limits. Only a proxy that ends its own message with the
same words would still be taken for a node.
