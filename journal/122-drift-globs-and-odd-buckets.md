# Drift between files, globs, and odd buckets

**Problem.** A table now follows its folder with nobody watching, so whatever used to refuse a `table add` now takes a live table down. Outside
cases showed refusals for a struct that gains a member, a widened map, a day with no values in a column, one key with `//`, a bucket in
another region, and one failed renewal of a role's credentials.

| Case | Options | Chosen, and why |
| --- | --- | --- |
| Structs and maps | Arrow's cast; our own recursion | Ours: members go by name in any case, missing ones are NULL, and each leaf passes the strict cast. Two checks that had paired members by position had to change with it. |
| A column of only NULLs | Ignore such files' types always; only in a conflict | Only in a conflict, so that usual tables never pass over their null counts. It needs the footer's count, so a nested column of NULLs still has a say. |
| Globs | `globset`; `glob` | `glob`, which DataFusion already builds. It has no `{a,b}`. The folder above the first wildcard is listed, and is what commands and outputs may not write to. On a disk the walk is pruned. |
| `[` in a real name | Escapes; look first | On a disk, a name that exists wins. In a store that would cost requests at every poll, so a path is a glob only if it has a `*`. |
| Keys with `//` or a leading `/` | Leave out; refuse by name; read | Read, since leaving out loses records. `object_store` cannot name them, so listings are escaped below it, and requests are unescaped and signed again. |
| Another region | Ask Amazon when the client is made; follow the refusal | Follow `x-amz-bucket-region`, with the same signing. It costs one refused request for each bucket and process, and none for other buckets. |
| A failed renewal | Retry more; keep the last credentials | Keep them for four of the five minutes that the library leaves. After that it is an outage, which jobs wait out. |

All of S3's cases ran against a mock that checks signatures, and none against Amazon.

**Left to do.** A glob in a store lists everything below its root, and could add the pattern's literal start to the prefix. Keys with control
characters still fail a listing. `AWS_PROFILE` is ignored, and all buckets share one gate.
