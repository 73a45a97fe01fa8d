# An exact answer has all that came before its submit

## The problem

A table of over 1,000 files was compared with its source each minute. A Delta commit took up to 61 s to appear, and `CREATE TABLE AS` saved the old rows with no notice.

## Options

None was timed.

| Option | Verdict |
| --- | --- |
| Check at every submit | A folder of 250,000 files takes 250 pages to list, before the first estimate. |
| Add the new files to the running job | A plan fixes its blocks, and every label rests on that. |
| **Check beside the scan, and submit again if the table has changed** | Built. It is what a small table in a slow store did already, and every client handles it. |

A log is polled by the job's own node, which writes nothing. A folder is listed by the first member. The jobs of one node share a request, and one listing serves all the requests that came before it.

## What that first design got wrong

- **A check also sees what came after the submit.** A table that changes faster than it is checked would fail each job ten times. After two requested checks in a row have
  found a change, jobs wait for the check before they start, until one finds none.
- **A new coordinator would check again**, and restart an hour's scan for a later load. The job's state now says that the check has passed.
- **An estimate that meets `until_error` would have waited for the listing.** Such a job checks a large table only if it reaches its exact answer.

`--check-every` is the way to accept older answers: whoever gave it has already chosen a period.

## What stands in the way

A job that is submitted again starts from no coverage, under a new id. That also happens if its coordinator dies between the check and the next
write of its state, and the table has changed since. While exact answers are wanted, the first member lists a large folder without a pause.
