# Keeping jobs from secrets, and what fuzzing found

## Files

Checking a table's path when it is added is not enough. A file is trusted later if its size and time are unchanged, and
a decoy with a secret's size and time can be swapped for a link to it (`test_containment.py` does so). So the check is
on the open descriptor, by asking `/proc/self/fd` where it is. It is one more system call for each file opened.

## Programs

Commands already had a fresh environment. But they run as the node's user, so `cat /proc/$PPID/environ` and
`cat ../../../../cluster.json` had nothing in their way.

| Option | Why not |
| --- | --- |
| Another user | the node would need root |
| Make the node undumpable | hides its environment, but no file, and not from root |
| Landlock | it lists what is allowed, so hiding one folder denies whatever is made beside it later |
| New namespaces for each task | several more processes for each |
| **Namespaces for each job, which its tasks enter** | two more `exec`s a task: 3.5 ms of CPU against 1.3, over 200 empty commands |

Three details matter. The user's variables are set only inside, or `LD_PRELOAD` would run their code in `nsenter`. The
working folder is entered inside, or `..` would climb the outside's mounts. And a cover over one file falls off when the
file is replaced, which is why `cluster.json` is a link into a folder. It is still the same user, and no sandbox.

## Decoders

Every decoder already checked a checksum before it believed a length, and I expected fuzzing to find nothing. That holds
for damage, but not for a sender who makes the checksum good again. Doing so found five faults:

| Decoder | Seed | What a few kilobytes did | Now |
| --- | --- | --- | --- |
| a page's header | 16 | allocated 4.3 GB | lengths are bounded by what LZ4 and the planes can expand to |
| a stored object's frame | 16 | panicked: capacity overflow | no frame is longer than its object |
| the first piece of a call's message | 126 | allocated 1.07 GB | 2 MiB on trust, and more as bytes arrive |
| Arrow's messages within a page | 1,017 | allocated 67 MB | their lengths are checked first, in logged batches too |
| a batch in a stream's log | 6,686 | panicked: it had too few columns | they are compared with the stream's |

A constant column used to pack to nothing, so a page's expansion had no bound. One plane is now always written, for LZ4
to remove. After the fixes, 5 million trials each of pages, frames and submits passed. I had also wrapped Arrow in
`catch_unwind`; it never panicked in those, so that came out again.

## SQL

The parser limits brackets, but builds `a + a + …` in a loop, to any depth. So text, tokens and then the tree are
bounded, each before the step that would recurse on it. I then tried 28 shapes at up to 8 sizes, to 100,000. None
crashed, but six ran past 8 s. `BETWEEN`, `coalesce` and aliases, which are written out twice at each level, did so at a
depth of 20; the others were a long chain of aliases, a path of 9,900 dots and 4,000 columns. Each now has a bound.
That list is surely not complete, and constants such as `range(500000000)` are still built outside the memory budget.
