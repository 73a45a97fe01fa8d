"""Whether a job's estimates improve as it reads, and how long its first usable one takes."""

from statistics import median

#: The grouped counts, sums and means of a sampled table, whose intervals are promised to narrow.
NARROWING_QUERIES = ("by_depot", "filtered")
#: By then a job has read all of the audit's samples.
AFTER_SAMPLE = 0.15
#: Intervals narrow with the square root of the unread share, but for their room for unseen rows. So only the largest
#: groups are judged, once this much of what was unread has been read, and they must have narrowed by this much.
LARGEST_GROUPS, UNREAD_RATIO, WIDTH_RATIO_MAX = 5, 0.25, 0.8


def widths(estimate: dict, keys: tuple[str, ...]) -> dict[tuple, float]:
    rows = sorted(zip(estimate["rows"], estimate["intervals"], strict=True), key=lambda it: -it[0]["n"])
    return {
        (*(row[key] for key in keys), name): float(high) - float(low)
        for row, cells in rows[:LARGEST_GROUPS]
        for name, (low, high) in cells.items()
    }


def narrowed_to(estimates: list[dict], keys: tuple[str, ...]) -> float | None:
    """The last estimate's widths against those after the sample, if the job gave two that are far enough apart."""
    later = [it for it in estimates if it["coverage"] >= AFTER_SAMPLE and it["basis"] == "rows" and it.get("intervals")]
    later.sort(key=lambda it: it["coverage"])
    if not later or 1 - later[-1]["coverage"] > UNREAD_RATIO * (1 - later[0]["coverage"]):
        return None
    before, after = widths(later[0], keys), widths(later[-1], keys)
    ratios = [after[cell] / width for cell, width in before.items() if width and cell in after]
    return median(ratios) if ratios else None


def describe_waits(waits: list[float]) -> str:
    waits = sorted(waits)
    quantiles = ", ".join(f"p{share} {waits[(len(waits) - 1) * share // 100]:.1f} s" for share in (50, 90, 99, 100))
    return f"Until a usable estimate, over {len(waits)} jobs that no fault met: {quantiles}"
