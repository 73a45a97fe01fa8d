# How far a pause takes a load's watermark

**Problem.** [A pause](105-a-pause-is-not-an-end.md) took the watermark to the last record, so
[one misdated line made the rest of a load late](bugs/streams-misdated-last-record-moves-the-front.md).

| Option | Outcome |
| --- | --- |
| Stay at the front | Not built. A file of sparse records in one batch would keep half of its windows open. |
| The least of the last few records | Not built. It is the safest, but the manual and three tests have an evenly spaced load reach its last record. |
| From there, steps of at most the lateness plus the shortest recent spacing | Failed an existing test: one pair of equal times made the spacing zero. |
| The same, with the lower quartile of the last 15 spacings | Chosen. |

A record that is misdated by less than that step can still make records late that follow it more closely than usual.

**A wrong guess.** The last batch's median seemed safe whenever it was not the last record. In a batch of two misdated records it is the first of them. It now counts only if it is later than the last.
