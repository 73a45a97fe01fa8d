# 193. The page for a working day

**The problem.** An afternoon's use in Chromium found twelve faults. The worst was that Enter turned `AS n` into `AS NOT`. The tests had missed it, since they
pasted their SQL whole. One now types key by key, and waits for the completions to open before each Enter.

| Fault | Options | Chosen, and why |
| --- | --- | --- |
| Enter took a completion | unbind Enter; select nothing when the list opens | The second, so that ↓ and Enter still work. Self-closing brackets went too: `(`, Enter, `)` would leave one too many. |
| A double click left a continuous job running | a delay; disable the button | The same submission is ignored while its job is starting or continuous. One that is replaced before it was seen is stopped. |
| A reload changed the chart | keep the roles in the tab; ask the planner | The planner, so that a colleague's link has the same chart. |
| Exact floats had 17 digits | four digits in each cell; one number of places in a column | The second, since the points line up. Only aggregated floats are rounded: a latitude or a decimal keeps every digit. |
| Late rate by region and day was 17 bars of 240 | | Eight lines in bands. The storm is the first thing that one sees. |

**From screenshots** at 1366 by 650, 1440 by 900 and 390 by 700:

- The chart's height now follows the window's, so the small laptop shows the editor, the chart and three rows.
- Eight bands at an opacity of 0.18 merged into grey. It now falls with the root of their number, and a chosen series dims the rest.
- "Get the exact answer" first appeared just where "Stop and keep" had been, so a double click on Stop would have started the job again. It moved.

**Not mended.**

- A group that was seen in one row still has its count scaled up: 18 ± ? at 5.5% read. That is the estimator's value, in every client.
- Running another query still cancels a job whose link was copied from the address bar. The colleague keeps the last estimate, and one click runs it again.
  Never cancelling would leave abandoned scans running. The cure is a cancel that yields to other followers, which the coordinator would have to count.
- The list of jobs has the coverage of a stopped job's last cut, and not of its answer. The page now says "stopped early" there.
- Saved queries live in one browser. Sharing them should come with views.
