"""One person uses up the day's quota, and keeps trying while every relay restarts and every disk is emptied."""

from relays import REGIONS

SHOWS = ["rationed"]
QUOTA, SIZE = 3 << 20, 100_000
# This follows the last table, which is [archive].
SETTINGS = f"person_mib_per_day = {QUOTA >> 20}\n"
# A restart may forgive an hour's worth, and a backlog starts with 16 in flight. To forget all would let in 31.
SLACK = QUOTA // 24 // SIZE + 1 + 16


def play(port, relays, draw):
    for relay in relays.all:
        relay.configure(lambda text: text + SETTINGS)
    relays.mend()
    admin, hog, *crew, sleeper = port.enrol(8, REGIONS)
    groups = [port.create(admin, [sleeper, *crew]) for _ in range(2)]
    sty = port.create(hog, [sleeper])
    routine = port.routine(admin, crew, groups)

    def taken():
        return sum(entry.get("record") is not None for entry in hog.must("read", sty, "--all") if entry.get("own"))

    with port.working([admin, *crew], routine):
        while hog.sent.get(sty, 0) < 90:
            hog.send(sty, sizes=[SIZE // 2], timeout="4s" if hog.sent.get(sty, 0) < 36 else "200ms")
        before = taken()
        with port.working([hog], lambda _: hog.catch_up(sty)):
            relays.torment(draw, [["kill"] * 5, ["roll back", "kill"]])
            order = draw.sample(relays.all, 5)
            for pair in order[:2], order[2:4], order[4:]:
                for relay in pair:
                    relay.strike("wipe", draw)
                relays.mend()
            relays.torment(draw, [["kill"] * 5])
        hog.catch_up(sty)
        after = taken()
        hog.note(sty, "rationed", taken=after - before, due=SLACK)
    if before + SLACK >= hog.sent[sty]:
        raise RuntimeError(f"{before} of {hog.sent[sty]} were taken at once, which leaves too few to show anything")
    for days in 2, 4, 6:
        relays.set_clocks(days)
        port.clock.set(days)
        for _ in range(2):
            hog.catch_up(sty)
    port.settle(port.people)
    return f"{before} of {hog.sent[sty]} large messages were taken before the restarts, and {after - before} more through them"
