# No circle of waits

**The problem.** Testers found two deadlocks that need no fault, and read both from the threads' stacks:
[in the stores' blocking pool](bugs/hangs-cold-rush-fills-the-blocking-pool.md), and
[among a task's helpers](bugs/hangs-nested-helpers-wait-for-a-permit.md). In each, waiters used up a bound that the awaited work needed.

## The stores' pool

| Option | Verdict |
| --- | --- |
| A larger pool, a longer tail, or a timeout | Only moves the threshold |
| A pool of its own for the cache's writes | Requests also need blocking threads for name lookups, inside libraries |
| Move the waiters to another pool | Ends the circle, but a stall still parks 1,024 threads that no cancel frees |
| That, and wait for a footer as a future | **Chosen.** One thread for each cold file, and none for each block |

The loader must never look at the footer cache. Otherwise a future could hold a footer's slot while it queues behind threads that wait for
that slot. Polls of logs have a third pool, so that stalled footers do not hold up a local lake.

Refusing every wait on the requests' own threads would catch a breach at once. It was not done: Kafka's login may run there and fetch a token.

## The helpers

Not counting a wait for a helper would end this circle. But the count is also what stops a job from starting a task for each chunk while all
wait for one lock, and each new kind of wait would have to be classed rightly. The limit is there to bound what *starts*, and a permit starts
nothing. So permits keep their place in their queue, and pass the limit.

A stage's permits are still held back, since they are offered as chunks. No task of the pool waits for a stage.

## Making the tests certain

The store is held until 60 jobs all prefetch, and is then slow. For the helpers, a short and a long block were meant to fix the order, but the
first two versions passed on the old build. The likely cause is that a helper can take the first item before the task does. So the unit test
uses barriers, and does not care who takes which item. The test of the binary repeats ten times.
