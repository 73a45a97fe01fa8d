# 320. Cuts that can be answered in time

## The problem

[On 400 machines](212-the-full-load-on-400-machines.md), heavy jobs went up to 45 s without a refresh, and top-k jobs 15 s. Heavy jobs also wrote 45 GB of checkpoints in two minutes.
The recorded events and progress show that these jobs had 33 to 84 reducers, each of which received 200 to 350 MB from 400 senders. With the code, they suggest five causes.

| What was recorded | Cause | Change |
| --- | --- | --- |
| An answer on 5% of the table, then one on 99% after 17 s, and the exact one 4 s later | A cut took every offer, and merging its new slices is most of an answer. | A cut adds what would be answered in 4 s at the last one's pace. |
| 12 s for an answer on 1%, with 13 GB shuffled | Storing a page went ahead of every stage and evaluation, and a reducer always had a page to store. | While a job's answer is computed, its shuffle gets a quarter of its time. |
| The same | Each node sends one parcel, all at once, so none is whole until nearly all are. | A dozen tasks first send one chunk. Those parcels stay uncommitted, and a refresh that is 3 s late takes one. |
| The 45 s: a queued job's cut of 40% stood still for over 20 s | After 4 s of the refreshes' time, its merge had only the background's 3%. | After 0.5 s it takes turns with the finishing jobs. |
| A job paused and resumed five times in four seconds | Short jobs overtake it, and many are cancelled a moment later. Each change is a write and 400 messages. | A wide job's turn changes only once its place has stood for 0.3 s. |

A refresh from the reserve adds one chunk, as a queued job's does. It keeps the promise, and does little for the estimate.

A cut may always add an eighth of the scan, or what its reducers would map in 0.5 s. Without those floors, a job whose fixed cost for an answer is near 4 s would shrink its cuts for ever.
So a job pays for at most eight more answers.

## In the simulator

`firstlight-sim load` now reports heavy jobs' refreshes. Its heavy jobs have a reducer for every five nodes, and an evaluation costs eight times more for a new chunk than for an old one,
as the records suggest. Its costs are still a model. Each figure is the longest wait of a heavy job in one run, in seconds.

| Policy | 400 nodes, seed 1 | Seed 2 | 200 nodes, seeds 3 to 6, sorted |
| --- | --- | --- | --- |
| Before | 39.1 | 27.2 | 19.6, 19.7, 28.2, 30.3 |
| Sized cuts alone | 39.1 | | |
| The queued job's turns alone | 39.1 | | |
| The shuffle's share alone | 24.5 | | |
| Those three | 24.4 | 17.4 | |
| And the reserve | 13.8 | 19.2 | |
| And a wide job's large parcels kept out of the refreshes' time until it is overdue | | 20.4 | 9.9, 10.7, 10.7, 12.8 |

**My first guess, that sizing cuts would be enough, was wrong in this model**, where the wait is mostly for any parcel to be whole. A trace showed that, and led to the reserve.
The wait that is left on seed 2 spans three moves of reducers off nodes that are six times slower. The delay before a turn changes is in all but the first five rows of seed 1, and was not measured alone.

The cost: in two of the six seeds the p99 of usable estimates rose, from 1.9 to 3.6 s and from under 1.9 to 4.8 s. Heavy jobs that used to lose their claim now stay overdue, and can take half of a node.
[The cap on refreshes](321-refusing-before-the-collapse.md) is meant to bound that.

Smaller parcels for every task would pipeline the shuffle better, but each round is another 20,000 to 30,000 slices. That was not built.

## Checkpoints

A checkpoint saves only the mapping of what a lost node had itself mapped, since the other nodes retain their parcels. There, that was some 40 to 60 chunks, which several nodes share out.
Yet the budget grew with the cluster's threads and with the clock, also while a job was queued: 4 GB a second on 400 machines.

- In a batch job on over 16 nodes, a reducer now waits until its node has mapped for 4 s since its last checkpoint.
- On an object store only eight threads earn a budget, so the cluster writes about 80 MB a second at most.

The cost is that a short wide job which loses many nodes maps all their chunks again. The writes were already last at the store's gate. Neither rule was measured on many machines.
