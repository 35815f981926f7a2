"""Files are sent through faults. Nobody fetches one until every first disk and every cache is gone."""

from relays import REGIONS

SHOWS = ["saved"]
PART = (1 << 20) - 16
SIZES = [1, 700, 16 << 10, 90_000, 400_000, PART - 1, PART, PART + 1, 2 * PART + 5]


def play(port, relays, draw):
    relays.mend()
    admin, *crew, sleeper = port.enrol(9, REGIONS)
    groups = [port.create(admin, [sleeper, *crew]) for _ in range(2)]
    routine = port.routine(admin, crew)

    def deed(person):
        if person.draw.random() < 0.06:
            person.attach(person.draw.choice(groups), person.draw.choice(SIZES))
        else:
            routine(person)

    first = draw.sample(relays.all, 5)
    with port.working([admin, *crew], deed):
        relays.torment(draw, [["kill"] * 5, ["pause", "roll back"]])
        for pair in first[:2], first[2:4], first[4:]:
            relays.mend()
            for relay in pair:
                relay.strike("wipe", draw)
        relays.mend()
        relays.torment(draw, [["pause", "pause", "kill"]])

    # The largest file there can be, and two relays lost the moment that it is confirmed.
    admin.attach(port.create(admin, [sleeper, *crew[:2]]), 25 << 20)
    lost = draw.sample(relays.all, 2)
    for relay in lost:
        relay.kill()
    for relay in relays.all:
        relay.strike("wipe" if relay in lost else "kill", draw)
    for relay in set(relays.all) - set(lost):
        relay.start()
    relays.order("declare-dead", *(relay.name for relay in lost))
    relays.forget(lost)
    relays.mend()
    port.settle(port.people)
