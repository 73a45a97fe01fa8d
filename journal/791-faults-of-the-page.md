# 791. Faults of the page

| Fault | Mended by |
| --- | --- |
| "Get the exact answer" ran a job of another time zone in UTC | The rerun takes the zone from the job's `started` event, and the card names it. |
| A file with a header alone, or a line of HTML, emptied a table | The node refuses to replace a table with no rows, for every client. |
| "Stop it" seemed to stop a statement that had finished | The notice follows the job, and says how it ended. |
| A line joined days 1, 15 and 29 | The step is the least distance, rounded down to a unit of the calendar, or a window's length. |
| A series vanished when the latest window lacked it | Series are chosen over all the windows. |
| Signing out discarded typed SQL | It asks first. |
| 0.99999995 showed as 1.000, and large rounded floats lost places | Rounding is judged by digits, and not by size. |

**What failed.** The notice first polled `GET /v1/jobs/JOB`. That counts as watching the job, so the costly query that was
left behind regained its share of the threads, and the query that had replaced it took over 120 s in place of 7. It polls the
listing now.

**Not done.** An upload of text does not show its count of rows. A date beside an integer hour is still charted as 24 lines.
