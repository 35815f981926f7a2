#!/usr/bin/env python3
"""A `decline --from` that exits with 4 declines only the 8 requests that the device had joined."""
from kit import THREE, expect, main, offline
from shared.clusters import cluster
from yb_kit import settle


def requests(phone):
    settle(phone)
    return {it["group"] for it in phone.must("requests")}


def story(make, count, run):
    ana, sam = cluster(make, THREE).start().enrol("ana", "sam")
    for n in range(count):
        sam.create(f"offer {n}", ana)
    shown = requests(ana)
    answer = run(ana, "decline", "--from", "sam")
    left = requests(ana)
    return not left or answer.code not in (0, 4), f"{len(shown)} of {count} shown; exit {answer.code}; then {len(left & shown)} of those are listed, and {len(left - shown)} others"


def queued(make):
    expect("R81 D56", "a queued decline --from declines all that `requests` had listed", *story(make, 12, offline))
    expect("R81 D56", "and those that the relays had held back", *story(make, 40, offline))


def controls(make):
    expect("R81", "control: online", *story(make, 40, lambda phone, *words: phone.run(*words)))
    expect("R81 D56", "control: queued, with no request paused", *story(make, 8, offline))


main(queued, controls)
