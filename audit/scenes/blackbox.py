"""At most two disks are damaged at once, and in the end two relays are destroyed for good."""

import time

from relays import REGIONS

SHOWS = ["wish"]
ROUNDS = [
    ["pause", "wipe"],
    ["roll back", "roll back"],
    ["pause", "pause", "pause"],
    ["wipe", "wipe"],
    ["kill", "kill", "kill", "roll back", "wipe"],
    ["pause", "roll back"],
    ["kill", "kill"],
]


def play(port, relays, draw):
    relays.mend()
    # The sleeper is added while offline, and first connects when two relays are gone for good.
    admin, *crew, sleeper = port.enrol(14, REGIONS)
    for _ in range(2):
        port.create(admin, [sleeper, *crew])
    with port.working([admin, *crew], port.routine(admin, crew)):
        relays.torment(draw, [["kill"] * 5, *draw.sample(ROUNDS, len(ROUNDS))])
        # A second disk is damaged while the first is being repaired, which is still a minority.
        for fault in "wipe", "roll back":
            first, second = draw.sample(relays.all, 2)
            relays.mend()
            first.strike("wipe", draw)
            relays.mend()
            second.strike(fault, draw)
            relays.mend()
        relays.mend()
        for relay in draw.sample(relays.all, 2):
            relay.strike("wipe", draw)
        time.sleep(8)
    port.settle(port.people)
