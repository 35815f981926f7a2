"""Repair is slow, and two disks at a time are lost. Neither relay may vote or serve until its logs
have caught up, or be ready until it has its share again."""

import json
import time

from relays import REGIONS, wait_until

SHOWS = ["trusted", "saved"]
# This follows the last table, which is [archive].
SETTINGS = "repair_mib_per_s = 1\n"


def pieces(relay):
    """The segments and parts of files that its disk has a fragment of."""
    fragments = (relay.data / "archive" / "fragments").glob("*/*/*")
    return {(path.parts[-3], path.name.split("-")[0]) for path in fragments}


def shards(relay):
    return json.loads(relay.get("/status") or "{}").get("shards", [])


def applied(relay):
    """How far it has applied each shard's log, if it answers."""
    return {it["shard"]: it["applied"] for it in shards(relay)}


def play(port, relays, draw):
    for relay in relays.all:
        relay.configure(lambda text: text + SETTINGS)
    relays.mend()
    admin, prober, *crew, sleeper = port.enrol(9, REGIONS)
    groups = [port.create(admin, [sleeper, *crew]) for _ in range(2)]
    probe = port.create(prober, [sleeper])
    # This leaves each an old disk, from before the file.
    relays.torment(draw, [["kill"] * 5])
    prober.attach(probe, 12 << 20)
    early = 0

    def trust(deed, relay, lacking):
        prober.note(probe, "trusted", relays=[relay.name], deed=deed, lacking=lacking)

    def shortfall(indexes):
        return sum(max(0, logs.get(shard, 0) - index) for logs in committed for shard, index in indexes.items())

    def is_back(relay):
        """Logs and disks are looked at after the deed, which can only favour the relay."""
        if logged := {it["shard"]: it["last_index"] for it in shards(relay) if it["voter"]}:
            trust("voted", relay, shortfall(logged))
        if any(relay.counts("greetings_total", "live_deliveries_total", "history_deliveries_total")) and (now := applied(relay)):
            trust("served", relay, shortfall({shard: now[shard] for logs in committed for shard in logs}))
        if ready := relay.ready():
            trust("ready", relay, len(share - pieces(relay)))
        return ready

    with port.working([admin, *crew], port.routine(admin, crew, groups)):
        for faults in ["wipe", "roll back"], ["wipe", "wipe"]:
            time.sleep(draw.uniform(3, 5))
            share = set.intersection(*map(pieces, relays.all))
            time.sleep(2)
            committed = list(map(applied, relays.all))
            *lost, third = draw.sample(relays.all, 3)
            for relay, fault in zip(lost, faults):
                relay.strike(fault, draw)
            # Repair goes by the clock, so neither a slow copy nor slow answers may lengthen this wait.
            for relay in lost:
                relay.start()
            deadline = time.monotonic() + 3
            while time.monotonic() < deadline:
                time.sleep(0.02)
                [is_back(relay) for relay in lost]
            # With a third frozen, an acknowledgement needs the vote of one of the two.
            third.strike("pause", draw)
            early += all(share - pieces(relay) for relay in lost)
            before = len(prober.events)
            prober.send(probe, timeout="60s")
            if not any(event["event"] == "ack" for event in prober.events[before:]):
                raise RuntimeError("neither emptied relay voted within a minute")
            third.mend()
            wait_until(lambda: all([is_back(relay) for relay in lost]), "both have their share")
            relays.mend()
        for relay in draw.sample([it for it in relays.all if it not in lost], 2):
            relay.strike("wipe", draw)
        time.sleep(5)
    port.settle(port.people)
    if not early:
        raise RuntimeError("repair was over before any vote was needed")
    return f"a share was {len(share)} fragments, and a vote was needed before that {early} times"
