"""A month goes by, while a minority of clocks go wrong in turn. Some are away for 29.9 days, some for 31."""

import time

from relays import REGIONS, wait_until

SHOWS = ["gap", "rejoined", "saved"]
LAST_DAY = 31.2


def stored(relays):
    return sum(path.stat().st_size for path in list(relays.federation.glob("nodes/*/data/archive/**/*")) if path.is_file())


def play(port, relays, draw):
    def skip_to(day):
        time.sleep(5)
        relays.set_clocks(day)
        port.clock.set(day)
        time.sleep(5)

    def mislead(day, wrong, days):
        """Rights the other clocks first, so that at no instant is a majority wrong."""
        for relay in sorted(relays.all, key=lambda relay: relay in wrong):
            relay.clock.set(day + days * (relay in wrong))

    def work(rounds):
        with port.working([admin, *crew], port.routine(admin, crew, [quay])):
            relays.torment(draw, rounds)

    relays.mend()
    admin, *crew, late, stranger, unwelcomed, punctual = port.enrol(10, REGIONS)
    quay = port.create(admin, [*crew, late, punctual])
    # Everyone whom the late one knows here leaves while it is away, so that only the commits can vouch for the group.
    shed = port.create(crew[0], [late])
    admin.attach(quay, 6 << 20)
    for _ in range(8):
        admin.send(quay, sizes=[50_000])
    port.settle(port.people)

    admin.must("add", quay, unwelcomed.name)
    crew[0].send(shed)
    crew[0].must("add", shed, stranger.name)
    crew[0].must("leave", shed)
    stranger.send(shed)
    work([["wipe", "kill"]])
    port.settle([admin, *crew, stranger, punctual])

    skip_to(LAST_DAY - 29.9)
    kept_from = time.monotonic()
    admin.attach(quay, 300_000)
    work([["wipe", "pause"]])
    port.settle([admin, *crew, stranger])

    skip_to(20)
    with port.working([admin, *crew], port.routine(admin, crew, [quay])):
        for _ in range(12):
            mislead(20, draw.sample(relays.all, 2), 40)
            time.sleep(draw.choice([0.05, 0.3, 1.5]))
        # Two wrong clocks are now most of those that can be heard.
        order = draw.sample(relays.all, 5)
        mislead(20, order[:2], 40)
        for relay in order[2:4]:
            relay.strike("kill", draw)
        time.sleep(4)
        relays.mend()
        mislead(20, order[2:4], -15)
        time.sleep(3)
        mislead(20, [], 0)
    port.settle([admin, *crew, stranger])
    full = stored(relays)

    skip_to(LAST_DAY)
    wait_until(lambda: stored(relays) < full / 2, f"P11: disk use falls from {full} bytes")
    freed = stored(relays)
    relays.torment(draw, [["kill"] * 5])
    relays.mend()
    for relay in draw.sample(relays.all, 2):
        relay.strike("wipe", draw)

    punctual.note(quay, "absent", days=29.9, kept_from=kept_from)
    for person, group in (late, quay), (late, shed), (unwelcomed, quay):
        person.note(group, "absent", days=LAST_DAY, kept_from=kept_from)
    late.send(shed)
    late.send(quay, timeout="30s")
    stranger.catch_up(shed)
    port.settle(port.people)
    for person in port.people:
        person.send(quay)
    port.settle(port.people)
    return f"archives fell from {full >> 10} to {freed >> 10} KiB"
