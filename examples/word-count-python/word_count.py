"""Counts words. Usage: word_count.py INPUT OUTPUT, with the cluster in FIRSTLIGHT_CLUSTER."""

import sys

import firstlight


def words(line):
    firstlight.count("text", "lines")
    for word in line.split():
        yield word, 1


def total(word, counts):
    yield word, sum(counts)


if __name__ == "__main__":
    source, output = sys.argv[1:]
    job = firstlight.Job(map=words, combine=total, reduce=total)
    for answer in firstlight.connect().answers(job, source, output=output):
        print(f"{answer.coverage:4.0%} read: {answer.counters['text']['lines']} lines, {answer.row_count} words")
