# 832: The day on 400 machines, before and after this round

## The question (written before the run)

On 400 one-core machines with 10 million rows each, does this round's build give usable estimates and exact answers
sooner than 3d0ee349: alone, with 80 analysts, with 800, and with 5% of the machines cut off in a rush? Is every answer
right? And what do the slowest asks now wait for?

One machine cannot answer this: the waits in journal 830 grow with the number of nodes, and 400 processes on 32 cores
would measure only the queue for those cores. Both builds run in turn on the same machines and files. A rehearsal on 11
machines comes first, to test the scripts.
