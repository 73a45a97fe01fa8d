# 352. Rows until usable: still unmeasured

The goal is a p99 of 60 million rows until usable, over `bench/questions.py`, on tables of 0.6 and 2.4 billion rows. `make bench NAME=usable-rows` is to measure that.

Both runs on 32 cores were lost to time limits that I had guessed too short: 170 s for the samples and 200 questions at 0.6 billion, and 480 s for the data, the samples and 120 questions at 2.4 billion.
The larger had built its samples and was answering questions. The benchmark prints only at its end, and has not yet been run that far.

The only figures are an earlier study's, calculated for a sample of up to 1/2: 35 million rows at 0.6 billion, and 61 million at 2.5 billion. [The default is 1/4](171-a-deeper-sample.md), so the true ones may be higher.
