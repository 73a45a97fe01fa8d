"""The two chained jobs of "MapReduce Online" (Condie and others, 2010): word count, and then the most frequent words.

Each early answer has been through both. The plot shows how soon the top 5, 10 and 20 are the final ones.

Usage: top_words.py INPUT PLOT.svg, with the cluster in FIRSTLIGHT_CLUSTER.
"""

import heapq
import sys
from functools import partial
from pathlib import Path

import firstlight

COLOURS = {5: "#0072b2", 10: "#d55e00", 20: "#009e73"}


def words(line):
    return ((word, 1) for word in line.split())


def total(word, counts):
    yield word, sum(counts)


def candidate(pair):
    word, count = pair
    yield "top", (count, word)


def best(key, candidates, k):
    return ((key, winner) for winner in heapq.nlargest(k, candidates))


def share_found(answer, last, k):
    """How much of the final top `k` an answer's top `k` has."""
    found, wanted = ({word for _, (_, word) in each.pairs[:k]} for each in (answer, last))
    return len(found & wanted) / len(wanted)


def settled_at(answers, k):
    """The coverage from which the top `k` words never change."""
    wrong = [place for place, answer in enumerate(answers) if share_found(answer, answers[-1], k) < 1]
    return answers[wrong[-1] + 1 if wrong else 0].coverage


def plot(answers):
    floor = min(0.5, *(share_found(answer, answers[-1], k) for answer in answers for k in COLOURS))

    def point(coverage, share):
        return 60 + 480 * coverage, 40 + 220 * (1 - share) / (1 - floor)

    def text(x, y, words, anchor="middle", colour="#333"):
        return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'

    shapes = ['<rect width="580" height="310" fill="white"/>', '<path d="M60 30V260H540" fill="none" stroke="#999"/>']
    shapes += [text(300, 18, "Share of the final top words found"), text(300, 300, "input read")]
    shapes += [text(point(quarter / 4, 0)[0], 278, f"{quarter / 4:.0%}") for quarter in range(5)]
    shapes += [text(54, point(0, share)[1] + 4, f"{share:.0%}", "end") for share in (floor, (floor + 1) / 2, 1)]
    for row, (k, colour) in enumerate(COLOURS.items()):
        points = [point(answer.coverage, share_found(answer, answers[-1], k)) for answer in answers]
        # Each line is a little below the last, or they would hide each other once they have settled.
        line = " ".join(f"{x:.1f},{y + 3 * row:.1f}" for x, y in points)
        shapes.append(f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2"/>')
        shapes.append(text(540, 200 + 18 * row, f"top {k}: settled at {settled_at(answers, k):.0%}", "end", colour))
    opening = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 580 310" font-family="sans-serif" font-size="13">'
    return "\n".join([opening, *shapes, "</svg>\n"])


if __name__ == "__main__":
    source, picture = sys.argv[1:]
    top = partial(best, k=max(COLOURS))
    job = firstlight.Job(words, total, combine=total).then(firstlight.Job(candidate, top, combine=top))
    answers = list(firstlight.connect().answers(job, source, every="100ms"))

    Path(picture).write_text(plot(answers))
    for _, (count, word) in answers[-1].pairs:
        print(f"{word}\t{count}")
    for k in COLOURS:
        print(f"The top {k} settled at {settled_at(answers, k):.1%} of the input", file=sys.stderr)
