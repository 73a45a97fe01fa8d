# One outcome for a change to the catalog

**The problem.** Of 75 drops that timed out, 59 had dropped their table. Edits and requests held only names, so late ones hit newer tables.

**A cancel.** The job's stored ending was always the commit point, but the PostgreSQL port answered before it. Letting a cancel veto the directory's
write would make a second commit point. So the port now cancels, reads the ending, and reports that, or `08007` after 30 s. A submit that etcd did not
confirm is settled by a tombstone on its id. Doing that after every transient failure would turn a prompt `57P03` into a long wait, so only a failure
of the plan's own write counts.

**What a statement found.** Each edit carries the id or the absence that it found. A lone `CREATE OR REPLACE` could have stayed a blind write, but one
that reads its own table loses an update, and one in doubt may land after its client's next. So the first of two to end wins, and the other gets `40001`.

**`IF NOT EXISTS`** must not fail when it loses a race, but its report is stored before its change is tried. The directory keeps only 128 outcomes, so
a note beside the result corrects the report.

**Drops and uploads.** An id is enough for a drop. An upload that found its name free needs a key too, or its repeat would bring back a dropped table.
The directory keeps the last 512 keys, in the same write as the change. Clients learn the id from `GET /v1/names/NAME`, since a table's summary needs the
shared store, and is an error for a free name.

**`public.NAME` beside a temporary `NAME`** is refused. A plan has one table for each name, so both could be read only by renaming one in the query's text.

None of this was timed. A drop or an upload takes one more request, and a cancel waits for the job's ending.
