# A small node's own code can take it past its memory, just after it has released that code

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** repeated runs of a test on crowded cores
- **Tests:** `tests/faults/test_limits.py::test_an_exact_answer_larger_than_the_memory_is_sent_within_it`

**How it showed.** A node of 128 MiB once peaked at 174, where 160 is promised. In 20 more runs of that query the peak was 130 to 156 MiB, nearly always
in the job's first 0.3 s, and up to 112 MiB of it was pages of the executable. I had first suspected the large answer.

**Cause.** Near its budget, a small node released its code and then slept for 250 ms. Planning a query mapped most of the code again within that time, while the heap grew.

**Fix.** It looks every 10 ms meanwhile, and releases its code again above seven eighths of the budget. The test is unchanged.
On a lightly optimised build, ten runs peaked at 125 to 141 MiB before. After, nine peaked at 121 to 131, and one at 145: code can still come back within a single look.
Those runs used a copy of the executable. On the file that the linker wrote, seven other such tests peaked at 111 to 117 MiB after the fix, probably since its folios are smaller.

**Cost.** More page faults, on a node of under 512 MiB that is nearly full.
