"""Three relays become seven, one is replaced, and three remain. Every change is interrupted and struck."""

import time
from concurrent.futures import ThreadPoolExecutor

from relays import wait_until

SHOWS = ["saved"]
REGIONS = ["east", "west", "south"]


def play(port, relays, draw):
    def change(words, victims, faults):
        """One relay at a time is a minority of every list."""
        relays.admin(*words, seconds=draw.uniform(0.2, 1.5))
        with ThreadPoolExecutor() as beside:
            order = beside.submit(relays.order, *words)
            for relay, fault in zip(draw.sample(victims, len(faults)), faults):
                time.sleep(draw.uniform(0, 0.7))
                relay.strike(fault, draw)
                time.sleep(draw.uniform(0.5, 2.5))
                relay.mend()
                wait_until(relay.ready, f"{relay.name} is ready")
            order.result()

    def names(some):
        return [relay.name for relay in some]

    relays.mend()
    admin, *crew, sleeper = port.enrol(10, REGIONS)
    groups = [port.create(admin, [sleeper, *crew]) for _ in range(2)]
    for group in groups:
        admin.attach(group, 3 << 20)
    # The sleeper knows only the first three, so the guide says to keep one of their addresses.
    kept, dead, old = draw.sample(relays.all, 3)

    with port.working([admin, *crew], port.routine(admin, crew)):
        time.sleep(5)
        relays.mend()
        new = relays.certify(["east", "east", "west", "south"])
        change(["add", *names(new)], [kept, dead, old], ["kill", "wipe"])
        relays.forget([])
        relays.torment(draw, [["wipe", "wipe", "pause"]])

        relays.mend()
        dead.strike("wipe", draw)
        relays.forget([dead])
        spare = relays.certify(["west"])
        change(["replace", dead.name, *names(spare)], [kept, old, *new], ["pause", "kill"])
        relays.forget([])
        relays.mend()

        staying = [kept, *spare, draw.choice(new)]
        leaving = [relay for relay in relays.all if relay not in staying]
        change(["remove", *names(leaving)], staying, ["wipe", "kill"])
        relays.forget(leaving)
        relays.torment(draw, [["kill"] * 3])
        relays.mend()
        draw.choice(staying[1:]).strike("wipe", draw)
        time.sleep(4)
    port.settle(port.people)
