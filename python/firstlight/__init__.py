"""MapReduce jobs in Python, with early answers. `docs/programs.md` is the guide.

def words(line):
    return ((word, 1) for word in line.split())

def total(word, counts):
    yield word, sum(counts)

if __name__ == "__main__":
    for answer in Cluster().answers(Job(words, total, combine=total), "books"):
        print(answer.coverage, answer.pairs[:3])
"""

from firstlight.cluster import Answer, Cluster, FirstlightError, Table, Window, Windows
from firstlight.job import Job, batches, count

__all__ = ["Answer", "Cluster", "FirstlightError", "Job", "Table", "Window", "Windows", "batches", "count"]
