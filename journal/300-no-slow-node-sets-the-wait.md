# 300. No slow node sets the wait

## The question

[On 400 machines](212-the-full-load-on-400-machines.md) the p99 wait for a usable estimate was 4.9 to 5.5 s. Which of the remedies below shorten it, each by how much, and
what is the next bottleneck? Does etcd bear the full load on four cores?

One machine cannot say. Its nodes are equally fast, share no saturated store, and pay nothing for a network, and its p99 is 0.2 s. A quarter of the load
[on 100 machines](210-what-a-wide-opening-waits-for.md) gave 1.6 s, and 400 then gave 4.9 s with the same build. So the cluster has 400.
