# Resends across new columns

**Problem.** A batch's size limit, its digest and Python's text for it all depended on the stream's columns, so
[a resend after `--add-columns` counted twice or got 409](bugs/streams-resend-after-new-columns.md).

| Question | Option | Outcome |
| --- | --- | --- |
| When is a 413 true? | Keep the first revision's limit | Not built: the limit is what bounds a parser's memory. |
| | Look the key up, and then refuse | Not built: a try that a frozen node holds could land after the look. |
| | Append a placeholder under the key | Chosen. It uses the key up, so it is done only if the stream has gained columns, and its first ones allowed that many lines. |
| The digest | Leave the unit out | A batch that was rejected for lack of `--epoch` would be called accepted once that is set. |
| | Ask whether the columns from when the unit was set use it | Chosen. It needs a parser of its own, since a new column can reject a line before its time is read. |
| Python's text | Have nodes take `2.0` as an integer | Not built: it changes what every sender may store, and leaves NaN. |
| | After a 409, try the text for fewer columns | Chosen. Columns are only appended, and a key that is taken stores nothing more. |

**A wrong guess.** That was expected to be enough. But the reply to the earlier text was made by the present columns, and called stored records rejected, which
invites a second copy. A repeat that has rejected lines is now answered by the revision that decided its first try.
