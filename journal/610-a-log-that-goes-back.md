# A log that goes back

**Problem.** An offset was taken to name one message for ever. A broker that loses its end gives the same offsets out again, and
[a batch got 200 and was never read](bugs/streams-torn-log-loses-new-batches.md).

| Question | Option | Outcome |
| --- | --- | --- |
| What proves an acknowledgement? | Every batch waits for its decision | Not built. Batches with no key would stop with the shared store or a sequencer, which the manual says they outlast. |
| | A verdict names the batch; one with no key waits only if its offset is below the known head | Chosen. The head was already read, to look for a halt. |
| How is a rewrite noticed? | Replay the last chunk, as existing topics did | It compares only counts, and an own log's last chunks are probes, which have none. |
| | Store Kafka's leader epoch | Not built: the embedded log has none. |
| | A digest of the last message and its timestamp | Chosen. The reader that checks it goes on reading, so no gap lies between the check and the use. |
| How are batches at passed offsets saved? | Move the table's offset back | Not built. Trims and the salvage's notes rely on offsets that only rise. |
| | Append them again at the resumption | Chosen. Every batch has a key in the log, so the sequencer counts each once. |

**A wrong guess.** The salvage seemed safe for chunks that were decided and not yet in the table, since it reads their offsets anyway. But it
admitted whatever lay there, so the resend of a batch that was in the table would have counted twice.

**Left, by reading.** The known head may be a second old. A batch with no key is still acknowledged unseen if the log loses offsets and gives them out again
within that second. The resumption saves it, unless a trim comes before the sequencer opens its next reader. `stream resume` of an existing topic
still goes on at the old offset. The simulator has no log that grows again.
