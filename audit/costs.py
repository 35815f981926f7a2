"""Holds `crowd.toml`'s report against P13 and P14. The counts are `hawser-load`'s; the judgement is not."""

from copy import deepcopy
from math import ceil, log2
from statistics import median

WORKLOAD = "crowd"
# What that workload does, and when.
SIZE, ROTATIONS, STORM_AT, DECAY_AT, SETTLED_AT = 2000, 450, 10, 45, 85
DEPTH = ceil(log2(SIZE))
# An encrypted path secret is at least a key, a secret and a tag.
LEAST_BYTES = 32 + 32 + 16


def phases(report):
    commits = report["commits"]["hall"]
    spans = (0, STORM_AT), (DECAY_AT, SETTLED_AT), (SETTLED_AT, 1e9)
    return [[it["encryptions"] for it in commits if start <= it["at_s"] < end] for start, end in spans]


def judge(report):
    full, decayed, settled = phases(report)
    rotations = report["change_wait_ms"]["rotate"]
    if min(map(len, (full, decayed, settled))) < 5 or max(decayed) <= 3 * DEPTH:
        return ["P13: too few commits to judge, or the tree never decayed"]
    tests = {
        "P13: a full tree cost more than its depth": max(full) <= DEPTH,
        # docs/operations.md: above three times a full tree's cost, the relay has members repair it.
        "P13: the cost did not come back after decay": median(settled) <= 3 * DEPTH,
        "P13: a commit's size does not bear out its count": all(
            it["encryptions"] * LEAST_BYTES <= it["bytes"] for it in report["commits"]["hall"]
        ),
        "P14: rotations went unanswered": rotations["n"] >= 0.95 * ROTATIONS,
        "P14: a request starved": all(wait["max"] < 60_000 for wait in report["change_wait_ms"].values()),
        "P14: a stampede of retries": report["uploads_per_rotation"] <= 3,
    }
    return [problem for problem, held in tests.items() if not held]


def doctorings(report):
    def commits(start, end, **change):
        return lambda it: [each.update(change) for each in it["commits"]["hall"] if start <= each["at_s"] < end]

    for spoil in (
        commits(0, STORM_AT, encryptions=DEPTH + 1, bytes=10**6),
        commits(SETTLED_AT, 1e9, encryptions=3 * DEPTH + 1, bytes=10**6),
        commits(DECAY_AT, SETTLED_AT, bytes=100),
        lambda it: it["change_wait_ms"]["rotate"].update(n=ROTATIONS // 2),
        lambda it: it["change_wait_ms"]["remove"].update(max=1e99),
        lambda it: it.update(uploads_per_rotation=3.1),
    ):
        doctored = deepcopy(report)
        spoil(doctored)
        yield doctored


def examine(report):
    """Returns a summary, and the problems."""
    full, decayed, settled = (phase or [0] for phase in phases(report))
    problems, caught = judge(report), [bool(judge(it)) for it in doctorings(report)]
    summary = (
        f"encryptions: at most {max(full)} when full, {max(decayed)} in decay, then a median of {median(settled):g}; "
        f"{report['uploads_per_rotation']:.2f} uploads a rotation, the slowest in "
        f"{report['change_wait_ms']['rotate']['max'] / 1000:.1f} s; {sum(caught)} of {len(caught)} doctored reports caught"
    )
    return summary, problems + ["a doctored report went unnoticed"] * caught.count(False)
