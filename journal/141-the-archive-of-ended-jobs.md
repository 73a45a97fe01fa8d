# 141. The archive of ended jobs

## The problem

etcd kept about 30 KB for each job for a day, so 800 analysts would fill 8 GiB in three hours. And all ended jobs were listed
within one deadline of 2 s, by the collector and by each poll of the Jobs page. At 40,000 jobs a call cost 27 MB, and the
collector's pass failed, after which the list could only grow.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Write the records to the shared store as a job ends | A small answer would need that store, and listing would be a request for each job. |
| Move them later, and delete the job's keys | An idempotency key could start its job again. A coordinator that froze before its first write could store a new first state. |
| One object for a whole batch | Reading one job would fetch hundreds. |
| **Move them later, and leave both keys nearly empty** | Chosen. Readers follow a stub to the job's object, so a running job costs no further read. |

Every three minutes, the jobs that ended over three minutes ago move in batches of up to 512. A batch has one object of lines for
listings, one of what its jobs pin, and one small key that gives its range of times. So a page reads only the batches that it
needs, a cluster with no archive lists without the shared store, and the collector reads one object for a batch. The listings
that can still be long have a deadline for each page.

In `tests/api/test_job_list.py`, a job's values in etcd fall to under 64 bytes. The list of 40,000 was not measured again.

`GET /v1/jobs` with no `limit` still lists everything, since released clients expect that.

## Left to do

- A tombstone stays in etcd for a week after the retention, and each pass lists them all. At 800 analysts that is millions of keys.
  A job with no idempotency key could have a far shorter one.
- Continuous jobs, and jobs with an output, are not archived.
- Collecting a job lists eight prefixes of the shared store, though most jobs have nothing there.
