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

**Still resting on time:** a stream's creation leaves the same note as its drop, and is cleared away if it has no name after 45 s.
If the creation takes longer than that, and the sweeper also stalls between looking for the name and deleting, a live stream
is deleted. Reserving the name first would close this. It was found by reading, and has not been seen.
