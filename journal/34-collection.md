# Collecting garbage with no locks

**The problem.** Nothing was ever deleted. Worst was etcd's history: 80 jobs that each store a 30 KB ledger every second
fill its usual 2 GB in a quarter of an hour (calculated). And any collector may freeze between deciding and deleting, for
any time, while the shared store has no conditional delete. A lease cannot help, since a frozen holder does not check it.

**The rule that we chose:** a name that has been found to be garbage is never used again. Then a late delete is harmless,
and two collectors need not know of each other. Three things broke that rule.

| Name | How it came back | What could follow | Now |
| --- | --- | --- | --- |
| A job's id | It is a hash of the `Idempotency-Key`. | A frozen reducer of the old job checkpoints into the new one: a wrong answer. | A tombstone keeps the id for a week. |
| An index, or a program's files | They are named by their digest, and the same table is added again. | A live table loses its index. | Each write is a new copy below that name. |
| A hidden output folder with no plan | Its submit was only frozen, and the job then finishes. | The folder goes between the commit and the rename: `final`, and no output. | The collector first takes the job's id. |

All three were found by reading, not by a test.

**Options that lost**, none of them built:

| Option | Why not |
| --- | --- |
| Random job ids, with a record from each key to its id | Exact, but it puts one more write in series before every first estimate. |
| Tombstones for ever | 15 million keys a year at 40,000 jobs a day. So this is the one place where safety rests on time, and `docs/guarantees.md` says so. |
| Counts of references | They need writes to two keys at once, which the metadata store does not have. |
| Trust the stored dates alone | One node whose calendar is a year ahead would delete every result. A collector must also have watched a thing for up to an hour, on its own steady clock. |

**In the embedded store** a dead writer leaves a value that no key names, and it looks just like a frozen writer's, which
may yet be named. Writers now hold a lock on their own new file. The kernel lets go only at death, and nobody waits for it.

**What it costs.** A node that first needs an index makes one more request, to list its copies. A submit with an output
makes one more write. A query's submit makes none.

**Not collected:** the small record of each node's name;
and, in the embedded store, the empty folder of a writer that died while creating a key.

**What we missed.** A job can pin a table of another job's windows, whose files went when that job was collected. A later
reader of the code found it, and `test_collection.py` then showed it. An ended job now stays while a running plan names its table.

**Streams broke the rule too.** A creation leaves the same note as a drop, and was cleared away if it had no name after 45 s.
Had it taken longer, and the sweeper stalled between looking and deleting, a live stream would have gone. Now a creation
first reserves the name with an empty value, and takes the name by a write that expects that version. The sweeper deletes the
reservation before anything else, so exactly one of them wins, and the 45 s decide only when a slow creation must start again.
A mark on the note would not do: the name is another key, so a creation could pass the mark and freeze before the name.
It costs one more write for each creation. One that dies between reserving and leaving its note leaves an empty key, which
the next of that name uses.

**A submit does not own its pin.** A continuous submit that was refused a name, or asked for too old a start, let go of its pin
on the stream. But the pin is held by the job's id, which a repeat shares with the job that is running. Looking for that job
first would still race with a twin that is about to store it. So a submit never unpins, and the sweeper does it after an hour.
That keeps some decisions an hour longer. A submit that freezes for that hour can still lose its pin; if its start is then
forgotten, the query cannot run.

Both were found by reading, and neither has been seen in use.
