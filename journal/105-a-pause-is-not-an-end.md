# A stream of old records waits as long as they were old

**The problem.** After 5 s of silence the watermark moved to the present. A load of yesterday's records that paused for 8 s had its whole second half
marked late. But silence must still close a live stream's last window, and from the log alone a load that has paused looks just like one that has ended.

The options were judged by argument, and the chosen one was then tested on one and four partitions, on both kinds of log, with and without a takeover.

| Option | A pause | A finished load's last window | Verdict |
| --- | --- | --- | --- |
| A longer `--idle` for all, such as 10 minutes | safe for that long | after 10 minutes, and so is every live stream's | Live alerts come late. |
| Tell the sender that its records were late | still late | after 5 s | No fix, and a topic has no sender to tell. |
| Let event time run on from the last record at the clock's pace | a pause of 12 s makes about 12 s of records late, less the lateness | after one window's length | Smaller, and still wrong. |
| `stream send` says when its input has ended | two sends in a row are a pause | at once | The reported case is two sends. |
| Never follow the clock after old records | safe | never | A cliff: a live feed that runs 2 s beyond its lateness would never close its last window. |
| Wait 5 s, plus the time by which the last record came too late | safe for as long as the records are old | as long again | Chosen. It has no threshold, and a live stream's wait is unchanged. |

A cap of an hour on that wait was considered. A load that is cut short at night and resumed in the morning would then be late, and a late window is
the lesser harm. The open window is shown as `provisional` meanwhile. One record that is dated now closes it, and so does an explicit `--idle`, which means what it did.

## What is stored

Each head has its last on-time record's arrival and event time, and the stream's is the one that arrived last. `heard` could not serve, because an outage
moves it, and a live stream would then seem as old as the outage was long. Nor could `greatest`: one record that is misdated to now would end a load's patience.
Decisions are unchanged, so old ones replay as they did. The earlier format stored the default as `5s`, so a stored `5s` is read as the default.

## What I had wrong

I first meant to leave the watermark where it was during a pause. But a front crosses a gap only on three batches' votes, so for one batch of records a
minute apart it stops at the median. The move to the present had hidden that: without it, half of a file's windows would have stayed open. So 5 s of
silence still move the watermark, as far as the last record.

That trusts one record. If a load pauses right after a record that is misdated ahead, those before that date are late. Asking three records to agree
would mend that, but then a lone live record could not end a load, and its own window would not close.

## What it costs

A program that loads old records and then waits for the last window now needs an explicit `idle`. The example notebook and one test of the Python
client did just that. Two tests of held-up senders needed one too, since the new default would have hidden the faults that they look for.
