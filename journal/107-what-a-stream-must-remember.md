# A topic's history is surveyed first, and windows' numbers are reserved ahead

Two wrong answers had stayed open because the obvious fix for each cost too much.

## A fast producer in a topic's history

**The problem.** Producers' timestamps limited the watermark while a history was read, so one that was an hour fast made the next hour's records late.

| Option | Verdict |
| --- | --- |
| Trust no timestamp | [Tried before](bugs/streams-fast-producer-in-history.md): a week's history gave no window in seven minutes. |
| Ask Kafka's index of times | It gives the first offset with a timestamp at least so great. We need the least that is still to come, which it cannot tell. |
| Survey in the background, and decide meanwhile | Chunks that are decided before the survey ends have no watermark, for every later query too. |
| Survey first, and keep the least timestamp of each of 512 stretches | Chosen. A week's history has about 20 minutes of windows open at once. |

The survey is stored in the head, at about 4 KB, until the history has been decided. Without that a standby would take a long survey for a stall, and each takeover would begin it again.

Three things that my first design missed:

- An open transaction hides the history's end from a reader of committed messages. After 2 s without progress, the sequencer decides what it can read, with no watermark.
- A first front waits for the other partitions' first records. A small partition would have been read whole, with no watermark, during a large one's survey. Three of its own messages that agree now suffice meanwhile.
- The first offset is the next that retention deletes, and a long survey gives it time to. A partition that has decided nothing starts at the first offset that is left, but never past the history's end.

The first window now waits for one more reading of the history, which parses no record. That wait has not been measured on a large topic.

**What remains.** One timestamp that is far too early, late in the history, holds every window before it open. The survey cannot tell that from all the
others being fast. And it ends at the first timestamp that is a broker's, so that a topic with `LogAppendTime` is read once. If such a topic was
switched to producers' timestamps within its history, those are trusted as before.

## Windows' numbers after a recovery

**The problem.** A name's count was only in etcd. After `stream recover` it began at 1, and a reader that resumed after 5 skipped five new windows.

| Option | Verdict |
| --- | --- |
| Write the count to the stream's folder with each window | One more write on every window's path. |
| Start from the time of day | Readers that count from 1 break. |
| Reserve a thousand numbers at a time | Chosen. One write for each thousand, and numbers skip only at a recovery. |

A reservation is an empty object whose key holds the limit, and the greatest counts. One object that is overwritten would let a deposed coordinator lower it.
The limit is always above the last number used, since a reader that resumes at exactly the number before a job's first is served.
