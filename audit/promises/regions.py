#!/usr/bin/env python3
"""P1-P12, P14, D2, D119: fifteen relays, which pass the log on inside regions, under a stream of large messages.

SEED=N repeats a plan. It needs `nft`. With RELEASED=FOLDER, the last release's binaries do the first half minute's work.
"""

import ctypes
import os
import random
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import kit
from kit import FIVE, HAWSER, THREE, Phone, expect, main, note, wait_until, within
from port import Port
from search import leaks

RELEASED = os.environ.get("RELEASED")
REGIONS = THREE * 5
# As in workloads/REPORT.md. Each fault that lasts is longer.
STALL_S, FAULT_S = 20, 25
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 17, 0x4206, 0x4207, 0x40000000


class Stream:
    """One device sends bursts of large messages, and another reads them all at the end."""

    def __init__(self, world, name, region):
        self.writer, self.reader = world.enrol(f"{name}-writer", f"{name}-reader", region=region)
        self.group, self.sent, self.longest = self.writer.create(name, self.reader), [], 0
        self.reader.must("accept", self.group)
        self.draw = random.Random(name)

    def send(self):
        sizes = [self.draw.choice([50, 3000, 3000, 20_000]) for _ in range(self.draw.choice([1, 4, 30]))]
        texts = [f"{len(self.sent) + n} {'x' * size}" for n, size in enumerate(sizes)]
        began = time.monotonic()
        self.writer.say(self.group, *texts)
        self.sent += texts
        self.longest = max(self.longest, time.monotonic() - began)

    def take_longest(self):
        longest, self.longest = self.longest, 0
        return longest


class Scene:
    def __init__(self, make, cluster={}, **settings):
        seed = int(os.environ.get("SEED") or random.randrange(10**9))
        note("seed", seed)
        kit.HAWSER = Path(RELEASED) / "hawser" if RELEASED else HAWSER
        archive = dict(presume_lost_s=4, recent_mib=1, seal_kib=256)
        settings.update(archive=archive, cluster=dict(snapshot_kib=512, **cluster))
        self.draw, self.world = random.Random(seed), make(REGIONS, settings)
        self.nodes = self.world.nodes
        # Each pair of nodes has addresses of its own, so that its link can be cut alone.
        for i, node in enumerate(self.nodes):
            dials = "".join(f'"{peer.name}" = "127.77.{i + 1}.{j + 1}:{7500 + j}"\n' for j, peer in enumerate(self.nodes) if i != j)
            node.configure(lambda text: re.sub(r"(?m)^peers = .*", f'peers = "0.0.0.0:{7500 + i}"', text).replace("[dial]\n", "[dial]\n" + dials))
        self.world.start()
        self.port = Port(kit.HAWSER, self.world.folder / "port", self.world.federation, seed)
        self.admin, *self.crew, sleeper = self.port.enrol(7, FIVE)
        for _ in range(2):
            self.port.create(self.admin, [sleeper, *self.crew])
        self.streams = [Stream(self.world, f"stream{n}", region) for n, region in enumerate(THREE * 2)]
        if RELEASED:
            self.upgrade()

    def upgrade(self):
        with self.working():
            time.sleep(30)
        kit.HAWSER = self.world.relays.hawser = HAWSER
        for node in self.nodes:
            node.kill()
            node.hawser = HAWSER
        for device in [*self.world.phones, *self.port.people]:
            device.command[0] = HAWSER
        self.world.start()
        note(f"the last release's longest burst took {max(it.take_longest() for it in self.streams):.1f} s")
        expect("D119", "what was read before is the same afterwards, but for new keys", all([reread(it) for it in self.port.people]))

    @contextmanager
    def working(self):
        port = self.port
        with port.working([self.admin, *self.crew], port.routine(self.admin, self.crew)), port.working(self.streams, Stream.send):
            yield

    def total(self, metric):
        return sum(self.world.metric(node, metric) for node in self.nodes)

    def mend(self, fault):
        self.world.start()
        time.sleep(2)
        longest = max(stream.take_longest() for stream in self.streams)
        expect("D2", f"writes go on while {fault}", longest < STALL_S, f"the longest burst took {longest:.1f} s")

    def judge(self):
        for node in self.draw.sample(self.nodes, len(self.nodes) // 2):
            node.kill()
        self.port.settle(self.port.people)
        summary, problems, _ = self.port.judge()
        expect("P1-P14", "the audit's checker passes the record", not problems, f"{summary}; {problems[:4]}")
        is_whole = all(it.reader.texts(it.group, timeout=120) == it.sent for it in self.streams)
        count = sum(len(it.sent) for it in self.streams)
        expect("P2, P9, P10", "a bare majority yields each stream whole and in order", is_whole, f"{count} messages")
        expect("P8", "no disk holds plaintext", not leaks(self.world.federation))


def reread(person):
    """Replaces what a person has read so far with this version's form of it."""
    is_same = True
    for group, old in person.read.items():
        new = person.read_all([group])[group][: len(old)]
        is_same &= len(new) == len(old) and all(was.items() <= now.items() for was, now in zip(old, new))
        old[:] = new
    return is_same


def drop(pairs):
    links = [*pairs, *((j, i) for i, j in pairs)]
    rules = "".join(f"ip {end} 127.77.{i + 1}.{j + 1} drop\n" for i, j in links for end in ("saddr", "daddr"))
    table = "table ip cuts\nflush table ip cuts\ntable ip cuts { chain in { type filter hook input priority 0;\n" + rules + "}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


@contextmanager
def stuck(node, thread):
    """Stops one thread of a relay, as a debugger would."""
    tasks = Path(f"/proc/{node.process.pid}/task").iterdir()
    (task,) = (int(it.name) for it in tasks if (it / "comm").read_text().strip() == thread)
    libc = ctypes.CDLL(None, use_errno=True)
    for request in PTRACE_SEIZE, PTRACE_INTERRUPT:
        if libc.ptrace(request, task, None, None):
            raise OSError(ctypes.get_errno(), "ptrace")
    os.waitpid(task, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        libc.ptrace(PTRACE_DETACH, task, None, None)


def cut_links(make):
    """Only links of a minority are cut. A forwarder that hears its leader and not its region is the worst."""
    scene = Scene(make)
    draw, everyone = scene.draw, range(len(REGIONS))
    kinds = {
        "six relays are cut off from their own regions": lambda i, j: REGIONS[i] == REGIONS[j],
        "six relays are cut off from the other regions": lambda i, j: REGIONS[i] != REGIONS[j],
        "six relays lose a third of their links": lambda i, j: draw.random() < 1 / 3,
    }
    with scene.working():
        time.sleep(10)
        if not RELEASED:
            crossings = scene.total("wide_area_sent_bytes_total") * len(REGIONS) / scene.total("log_bytes_total")
            expect("D148", "the log crosses to two regions, and not to their ten relays", crossings < 6, f"{crossings:.1f} times")
        for fault, is_cut in kinds.items():
            drop([(i, j) for i in draw.sample(everyone, 6) for j in everyone if i != j and is_cut(i, j)])
            time.sleep(FAULT_S)
            drop([])
            scene.mend(fault)
    scene.judge()


def stuck_threads(make):
    scene = Scene(make)
    with scene.working():
        for thread in "node", "consensus":
            with ExitStack() as stack:
                for node in scene.draw.sample(scene.nodes, 7):
                    stack.enter_context(stuck(node, thread))
                time.sleep(FAULT_S)
            scene.mend(f"seven relays' {thread} threads are stuck")
        for _ in range(20):
            with ExitStack() as stack:
                for node in scene.draw.sample(scene.nodes, 4):
                    stack.enter_context(stuck(node, scene.draw.choice(["node", "consensus", "history"])))
                time.sleep(scene.draw.uniform(0.1, 2.5))
            time.sleep(0.5)
        scene.mend("threads stop and start")
    scene.judge()


def old_disks(make):
    scene = Scene(make)
    with scene.working():
        for faults in [["kill"] * 7, ["kill"] * 4 + ["pause"] * 3, *[["roll back", "wipe", "roll back", "pause", "kill"]] * 3]:
            struck = sorted(scene.draw.sample(scene.nodes, len(faults)), key=lambda it: not it.old_disks)
            for node, fault in zip(struck, faults):
                node.strike("kill" if fault == "roll back" and not node.old_disks else fault, scene.draw)
            time.sleep(scene.draw.uniform(1, 8))
            scene.mend(f"relays are struck: {', '.join(sorted(set(faults)))}")
    scene.judge()


def fetching(make):
    """A region falls behind, so that its relays' nearest sources have uncommitted tails, old disks or none."""
    scene = Scene(make, cluster=dict(trim_delay_s=6))
    draw, nodes, everyone = scene.draw, scene.nodes, range(len(REGIONS))
    with scene.working():
        for region in draw.sample(THREE, 3):
            inside = draw.sample([i for i in everyone if REGIONS[i] == region], 5)
            outside = [i for i in everyone if i not in inside]
            behind, old, emptied, *tailed = (nodes[i] for i in inside)
            old.strike("kill", draw)
            scene.world.start()
            behind.strike("pause", draw)
            time.sleep(draw.uniform(0.5, 3))
            drop([(i, j) for i in inside for j in outside])
            time.sleep(draw.uniform(0.5, 2))
            old.strike("roll back", draw), emptied.strike("wipe", draw), tailed[0].strike("kill", draw)
            for i in inside:
                nodes[i].mend()
            time.sleep(draw.uniform(2, 10))
            drop([])
            # Sources and leaders fail in the middle of the fetches.
            for _ in range(6):
                node = draw.choice([*tailed, behind, nodes[outside[0]], nodes[outside[1]]])
                time.sleep(draw.uniform(0, 0.7))
                node.strike(draw.choice(["kill", "pause"]), draw)
                time.sleep(draw.uniform(0, 1.5))
                node.mend()
            began = time.monotonic()
            scene.mend(f"{region} catches up from stale neighbours")
            note(f"all were ready {time.monotonic() - began - 2:.1f} s after the last fault")
            for i in draw.sample(outside, 7):
                nodes[i].strike("pause", draw)
            time.sleep(FAULT_S)
            scene.mend(f"each write needs all of {region}, which has just fetched")
    scene.judge()


def lagging_revocations(make):
    """A stolen phone reads and writes through a relay that cannot hear of its revocation in time.

    A deaf one is frozen meanwhile, so it ignores that relay's advice to go elsewhere.
    """
    scene = Scene(make)
    world, draw, everyone = scene.world, scene.draw, range(len(REGIONS))
    (ben,) = world.enrol("ben", region="west")
    for lost_links, is_deaf in [(2, False), (7, False), (14, False), *[(7, True)] * 5, (14, True)]:
        (ana,) = world.enrol(f"ana{len(world.phones)}")
        thief = Phone(world, f"thief{len(world.phones)}").enrol(ana.must("devices", "link", "--no-wait")[0]["code"], "south")
        wait_until(lambda: thief.device in ana.run("devices").out, "she knows of her other phone")
        groups = [ben.create(f"quay of {ana.name}", ana), thief.create(f"shed of {ana.name}", ben)]
        for group in groups:
            ben.say(group, "before"), thief.say(group, "mine")
        wait_until(lambda: not any(it.connections() for it in scene.nodes), "nobody is connected")
        connection = thief.online()
        wait_until(lambda: sum(it.connections() for it in scene.nodes) == 1, "the thief is connected")
        time.sleep(1)
        lagging = max(everyone, key=lambda i: scene.nodes[i].connections())
        node = scene.nodes[lagging]
        # Only a relay that is cut off from a majority closes its connections. Any other withholds its answers.
        sign = "readiness changed serving=false" if lost_links > 7 else "stalled"
        log = open(node.folder / "log")
        log.read()
        if is_deaf:
            connection.send_signal(signal.SIGSTOP)
        drop([(lagging, j) for j in draw.sample([j for j in everyone if j != lagging], lost_links)])
        answer, confirmed = ana.run("devices", "revoke", thief.device, timeout=STALL_S), time.monotonic()
        expect("D2", f"a revocation is confirmed while {node.name} lacks {lost_links} links", answer.code == 0, f"in {answer.seconds:.1f} s")
        with log, ThreadPoolExecutor() as pool:
            sends = [pool.submit(ben.say, it, "after") for it in groups]
            stop = pool.submit(lambda: within(15, lambda: sign in log.read() or not node.connections()) and time.monotonic() - confirmed)
            if is_deaf:
                stop.result()
                connection.send_signal(signal.SIGCONT)
            attempts = [pool.submit(thief.run, *words, timeout=20) for it in groups for words in (["send", it, "stolen"], ["remove", it, "ben"])]
        drop([])
        world.start()
        codes = [it.result().code for it in attempts]
        is_out = all(it.result() for it in sends) and set(codes) <= {3, 4, 8}
        is_out &= all(ben.texts(it) == ["mine"] and thief.texts(it, timeout=2) == ["before"] and "ben" in ben.members(it) for it in groups)
        expect("D37", f"a revoked {'deaf ' * is_deaf}phone whose relay lacks {lost_links} links reads and does nothing more", is_out, codes)
        expect("D226", "and that relay stops serving it within 15 s", stop.result(), f"{stop.result():.1f} s")
        connection.kill()


def queued_posts(make):
    """The log has so little room that messages wait at its leaders."""
    scene = Scene(make, cluster=dict(uncommitted_kib=16), limits=dict(flight_messages=8, flight_ms=100))

    def strike_a_holder(fault):
        for node in scene.draw.sample(scene.nodes, len(scene.nodes)):
            if scene.world.metric(node, "messages_in_flight"):
                node.strike(fault, scene.draw)
                return True

    with scene.working():
        for fault in ["kill", "pause", "wipe"] * 3:
            wait_until(lambda: strike_a_holder(fault), "messages wait at a leader")
            time.sleep(scene.draw.uniform(1, 4))
            scene.mend(f"a leader that holds messages is struck: {fault}")
    scene.judge()


def keepers(make):
    scene = Scene(make)
    with scene.working():
        time.sleep(20)
    time.sleep(10)
    kept = scene.total("archive_keeper_bytes")
    for node in scene.nodes:
        node.kill()
    scene.world.start()
    expect("D150", "keepers' copies outlast a restart", within(10, lambda: scene.total("archive_keeper_bytes") >= kept > 0), kept)
    stream = scene.streams.pop()
    is_read = stream.reader.texts(stream.group) == stream.sent
    expect("D150", "a backlog is read from them", is_read and scene.total("archive_keeper_fetches_total") > 0)
    files = list(scene.world.federation.glob("nodes/*/data/**/kept/*"))
    for path in files:
        with suppress(FileNotFoundError), open(path, "r+b") as file:
            file.seek(scene.draw.randrange(path.stat().st_size))
            file.write(b"damage")
    expect("D150", "every copy is now damaged", files, len(files))
    scene.judge()


main(cut_links, stuck_threads, old_disks, fetching, lagging_revocations, queued_posts, keepers)
