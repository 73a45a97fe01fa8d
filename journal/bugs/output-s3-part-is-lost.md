# An output in S3 can get `_SUCCESS` with a part missing

- **Status:** fixed
- **Class:** 1
- **Reported as:** new
- **Found by:** a review of `0d75ffb4` against outside cases
- **Tests:** `tests/external/test_stores.py::test_a_copy_that_is_confirmed_but_not_made_does_not_complete_an_output`

**How it showed.** A proxy answered one `CopyObject` with 200 and only an XML preamble, as Amazon's S3 can. The job reported its rows and wrote `_SUCCESS`.
The part was absent, and its draft was deleted.

**Cause.** The reply was believed.

**Fix.** After each copy or move, the part must be in place with its draft's size. Otherwise publishing is tried again, and the drafts stay.

The other such calls were read. Completing a multipart upload fails unless the reply has an ETag, and a plain put or a rename on HDFS sends no early status.
On a disk, a hard link that failed was replaced by a copy. NFS can report an error for a link that it has made, and the copy would then have emptied both names.
It now refuses to overwrite, so the folder is assembled again.

**Cost.** One more `HEAD` for each part.
