"""An operator's week: restarts, a drain and new certificates, while two disks rot and one person passes the quota."""

import signal
import time

from relays import REGIONS

SHOWS = ["saved"]
QUOTA = 3 << 20
# These follow the last table, which is [archive]. With tiny caches, history is read from the rotten disks.
SETTINGS = f"recent_mib = 0\ncache_mib = 1\nfile_cache_mib = 2\nperson_mib_per_day = {QUOTA >> 20}\n"


def rot(relay, draw):
    """Flips a bit in half of a relay's files. It would refuse to start on a spoilt mark of its format."""
    relay.kill()
    for path in sorted(relay.data.rglob("*")):
        if path.is_file() and path.name not in ("FORMAT", "mark") and draw.random() < 0.5:
            content = bytearray(path.read_bytes())
            if used := len(content.rstrip(b"\0")):
                content[draw.randrange(used)] ^= 1 << draw.randrange(8)
                path.write_bytes(content)


def play(port, relays, draw):
    for relay in relays.all:
        relay.configure(lambda text: text + SETTINGS)
    relays.mend()
    admin, *crew, sleeper = port.enrol(10, REGIONS)
    groups = [port.create(admin, [sleeper, *crew]) for _ in range(2)]
    for group in groups:
        admin.attach(group, 2 << 20)
    # Its messages of 100 kB must wait once it is over, and then come in order on a later day.
    (hog,) = port.enrol(1, REGIONS)
    sty = port.create(hog, [admin, sleeper])
    rotten = draw.sample(relays.all, 2)

    with port.working([admin, *crew], port.routine(admin, crew, groups)):
        while hog.sent.get(sty, 0) < 50:
            hog.send(sty, sizes=[50_000], timeout="4s" if hog.sent.get(sty, 0) < 36 else "1s")
        taken = sum(entry["kind"] == "message" for entry in admin.must("read", sty, "--all"))
        # The account is kept as the log is applied, so the last command's dozen may all get in.
        if taken > QUOTA // 100_000 + 12:
            raise RuntimeError(f"{taken} messages of 100 kB were taken, against a quota of {QUOTA} bytes")
        drained = draw.choice(relays.all)
        relays.order("drain", drained.name)
        relays.order("renew")
        for relay in relays.all:
            relay.process.send_signal(signal.SIGHUP)
        time.sleep(2)
        relays.order("add", drained.name)
        for relay in draw.sample(relays.all, 5):
            relay.process.terminate()
            if relay.process.wait(60):
                raise RuntimeError(f"relay {relay.name} did not stop cleanly")
            relay.start()
            relays.mend()
        for _ in range(5):
            time.sleep(draw.uniform(2, 4))
            for relay in rotten:
                rot(relay, draw)
            relays.mend()
    relays.set_clocks(2)
    port.clock.set(2)
    port.settle(port.people)
    return f"{taken} of {hog.sent[sty]} large messages were within the quota"
