# A batch that is stored counts twice if its retry meets a proxy with a smaller limit

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](clients-batch-size.md)
- **Tests:** `tests/streams/test_senders.py::test_a_batch_that_a_node_has_stored_is_not_halved_for_a_proxys_limit`

**How it showed.** A second reader lost the reply to a batch, and had a proxy refuse the retry with 413. Both senders
then sent its halves under new keys. This came with [the halving](clients-batch-size.md), and 96875c7 does not have it.

**Cause.** Any 413 was taken to prove that no attempt had been stored. That holds only of a node's, since all nodes
have the same limits.

**Fix.** Only a 413 with a node's JSON body halves a batch. Any other stops the send, which can be resumed exactly.

**Attacked.** By running: [a proxy that refuses in JSON](clients-halved-for-a-json-proxy.md) broke it.

**Cost.** None.
