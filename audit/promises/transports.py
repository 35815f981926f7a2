#!/usr/bin/env python3
"""P1-P14, D200-D204, D223, D224: QUIC and WebSocket while devices, relays and the network between them fail.

SEED=N repeats a plan. It needs `nft`.
"""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from kit import FIVE, HAWSER, THREE, expect, main, note, wait_until, within
from port import Port, together
from search import leaks

# As in workloads/REPORT.md. Each fault that lasts is longer.
STALL_S, FAULT_S = 20, 22
TRANSPORTS = ["", "quic", "websocket"]
EITHER = "meta l4proto { tcp, udp } th"


def firewall(*rules):
    table = "table ip wall\nflush table ip wall\ntable ip wall { chain in { type filter hook input priority 0;\n"
    subprocess.run(["nft", "-f", "-"], input=table + "\n".join(rules) + "\n}\n}\n", text=True, check=True)


def counted():
    """The packets that each of the firewall's counters has seen."""
    listing = subprocess.run(["nft", "list table ip wall"], capture_output=True, text=True).stdout
    return [int(it) for it in re.findall(r"counter packets (\d+)", listing)]


def unplug(*nodes):
    return [f"ip {end}addr {node.host} {kind} {end}port 7400 counter drop" for node in nodes for end in "ds" for kind in ("udp", "tcp")]


def restrict(phone, transport):
    phone.clock.environment = phone.clock.environment | dict(HAWSER_TRANSPORT=transport)
    return phone


def seeded():
    seed = int(os.environ.get("SEED") or random.randrange(10**9))
    note("seed", seed)
    return seed, random.Random(seed)


def total(world, metric):
    return sum(world.metric(node, metric) for node in world.nodes if node.process)


def gather(founder, *members):
    group = founder.create(f"quay of {members[0].name}", *members)
    together(members, lambda it: it.must("accept", group))
    return group


def bad_networks(make):
    """A third of the people are held to each transport. The two whose waits are judged choose for themselves."""
    seed, draw = seeded()
    world = make(FIVE).start()
    port = Port(HAWSER, world.folder / "port", world.federation, seed)
    admin, *crew, sleeper = port.enrol(10, FIVE)
    for n, person in enumerate(port.people):
        person.environment = person.environment | dict(HAWSER_TRANSPORT=TRANSPORTS[n % 3])
    groups = [port.create(admin, [sleeper, *crew]) for _ in range(2)]
    together(crew, lambda it: it.settle(groups))
    writer, reader = world.enrol("writer", "reader")
    group, sent, sent_at, waits, confirmations = gather(reader, writer), [], [], [], []
    command = [*reader.command, "--json", "read", group, "--follow"]
    follower = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=reader.clock.environment)
    world.children.append(follower)

    def send(phone):
        texts = [f"{len(sent) + n} {'x' * phone.draw.choice([9, 900, 17_000])}" for n in range(phone.draw.choice([1, 1, 5]))]
        sent.extend(texts)
        sent_at.extend(time.monotonic() for _ in texts)
        began = time.monotonic()
        phone.say(group, *texts)
        confirmations.append(time.monotonic() - began)

    def follow():
        for entry in map(json.loads, follower.stdout):
            if entry["kind"] == "message":
                waits.append(time.monotonic() - sent_at[len(waits)])

    writer.draw = random.Random(seed + 1)
    threading.Thread(target=follow, daemon=True).start()
    faults = {
        "UDP is dropped": ["udp dport 7400 counter drop"],
        "UDP is rejected": ["udp dport 7400 counter reject"],
        "only the relays' UDP is dropped": ["udp sport 7400 counter drop"],
        "TCP is dropped": ["tcp dport 7400 counter drop"],
        "large UDP packets are dropped": [f"udp {end}port 7400 meta length > 1000 counter drop" for end in "ds"],
        "a twentieth of packets is lost": [f"{EITHER} {end}port 7400 numgen random mod 20 0 counter drop" for end in "ds"],
        "no device reaches the nearest two relays": unplug(*world.nodes[:2]),
    }
    with port.working([admin, *crew], port.routine(admin, crew, groups[:1] * 4 + groups)), port.working([writer], send):
        for fault in draw.sample(list(faults), len(faults)):
            firewall(*faults[fault])
            ends, first = time.monotonic() + FAULT_S, len(waits)
            for node in draw.sample(world.nodes, 2):
                time.sleep(draw.uniform(0, 3))
                node.strike(draw.choice(["kill", "pause", "wipe", "roll back" if node.old_disks else "kill"]), draw)
            time.sleep(draw.uniform(1, 5))
            world.start()
            time.sleep(max(0, ends - time.monotonic()))
            dropped = sum(counted())
            firewall()
            count = len(sent)
            wait_until(lambda: len(waits) >= count, "the follower has caught up")
            longest = max(waits[first:])
            expect("D200", f"messages arrive while {fault}", dropped and longest < STALL_S, f"in {longest:.1f} s at most, with {dropped} packets dropped")
    expect("D200", "each send is confirmed in that time too", max(confirmations) < STALL_S, f"in {max(confirmations):.1f} s at most")
    port.settle(port.people)
    summary, problems, _ = port.judge()
    expect("P1-P14", "the audit's checker passes the record", not problems, f"{summary}; {problems[:4]}")
    texts = reader.texts(group, timeout=120)
    expect("P9, P10", "the stream is whole", texts == sent, len(texts))
    expect("P8", "no disk holds plaintext", not leaks(world.federation))


def choices(make):
    """The relays listen on every address, so each must answer from the one that was dialled."""
    world = make(["east"])
    world.nodes[0].configure(lambda text: re.sub(r"(?m)^devices = .*", 'devices = "0.0.0.0:7400"', text))
    (ana,) = world.start().enrol("ana")
    group = ana.create("quay")
    for transport, rule, wanted in [("", "accept", 1), ("quic", "accept", 1), ("websocket", "accept", 0), ("", "drop", 0), ("", "reject", 0)]:
        firewall(f"udp dport 7400 {rule}")
        wait_until(lambda: not total(world, "connections"), "nobody is connected")
        connection = restrict(ana, transport).online()
        ana.say(group, "hello")
        is_right = within(5, lambda: (total(world, "connections"), total(world, "quic_connections")) == (1, wanted))
        expect("D201", f"HAWSER_TRANSPORT={transport} and a firewall that would {rule} UDP give {wanted} QUIC connections", is_right)
        connection.kill()
        world.nodes[0].kill()
        world.start()
    firewall()


def dead_devices(make):
    """No kernel closes a killed process's QUIC connection, so its relay may take it for online."""
    for transport in TRANSPORTS[1:]:
        world = make(THREE).start()
        ana, ben, *others = (restrict(it, transport) for it in world.enrol("ana", "ben", *(f"p{n}" for n in range(12))))
        group = gather(ana, ben, *others)
        ana.online()
        connections = [it.online() for it in others]
        for phone in others:
            phone.say(group, "here")
        time.sleep(2)
        for connection in connections:
            connection.kill()
        answer = ben.run("leave", group, timeout=60)
        sent = ana.run("send", group, "after", timeout=60)
        is_prompt = answer.code == sent.code == 0 and answer.seconds + sent.seconds < 5
        expect("D203", f"{transport}: twelve killed members hold up a leave for under 5 s", is_prompt, f"{answer}; {sent}")
        for _ in range(40):
            connection = others[0].online()
            time.sleep(0.2)
            connection.kill()
        answer = others[0].run("send", group, "back")
        expect("D203", f"{transport}: a device that was killed forty times connects", answer.code == 0, f"{answer}; {total(world, 'connections')} connections")


def dead_relays(make):
    for transport in TRANSPORTS[1:]:
        world = make(THREE).start()
        idle = [restrict(it, transport) for it in world.enrol(*(f"p{n}" for n in range(4)))]
        for fault, allowed in (signal.SIGKILL, 2), (signal.SIGTERM, 5), (signal.SIGSTOP, 10):
            connections, home = [it.online() for it in idle], world.nodes[0]
            wait_until(lambda: home.connections() == 4, "all are at home")
            time.sleep(2)
            began = time.monotonic()
            home.process.send_signal(fault)
            has_moved = within(allowed, lambda: sum(it.connections() for it in world.nodes[1:]) >= 4)
            expect("D202", f"{transport}: idle devices move within {allowed} s of {fault.name}", has_moved, f"{time.monotonic() - began:.1f} s")
            for it in [*connections, *world.nodes]:
                it.kill()
            world.start()


def lose_echoes(world, draw, ben, transport, fault):
    """Returns how many posts were logged before the sender came back."""
    ana = restrict(*world.enrol(f"ana{len(world.phones)}"), transport)
    group, home = gather(ana, ben), world.nodes[0]
    texts = [f"{n} " + "é" * draw.choice([0, 60, 600, 8000 + draw.randrange(200)][: max(1, n)]) + "." for n in range(8)]
    command = [*ana.command, "--timeout", "60s", "send", group, "--once", "burst"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True, env=ana.clock.environment) as sender:
        print(texts[0], file=sender.stdin, flush=True)
        wait_until(lambda: ben.texts(group), "she is connected")
        firewall(f"{EITHER} sport 7400 drop")
        before = [world.metric(node, "records_total") for node in world.nodes]
        sender.stdin.write("\n".join(texts[1:]) + "\n")
        sender.stdin.close()
        within(10, lambda: all(world.metric(node, "records_total") > it for node, it in zip(world.nodes, before)))
        time.sleep(1)
        if fault == "changes relay":
            firewall(*unplug(home))
            sender.wait()
        sender.kill()
    firewall()
    within(5, lambda: len(ben.texts(group)) > 1)
    logged = len(ben.texts(group)) - 1
    if fault == "loses its relay's disk":
        world.wipe(home)
    world.start()
    if fault == "misses a commit":
        ben.must("rotate", group)
    if fault == "is restored":
        backup = shutil.copytree(ana.home, world.folder / ana.name, ignore=shutil.ignore_patterns("*.sock"))
        shutil.rmtree(ana.home)
        shutil.copytree(backup, ana.home)
    answers = ana.must("send", group, "--once", "burst", lines="\n".join(texts) + "\n")
    ana.say(group, "last")
    hers, his = ([(it["record"], it["text"]) for it in phone.read(group) if it["kind"] == "message"] for phone in (ana, ben))
    is_same = hers == his and his[:-1] == [(it.get("record"), text) for it, text in zip(answers, texts, strict=True)]
    troubles = ana.troubles(group) + ben.troubles(group)
    expect("D204", f"{transport}: a sender that {fault} before its echoes has each message once", is_same and not troubles, f"{logged} were logged; {troubles}")
    return logged


def lost_echoes(make):
    """The sender's posts are logged, and it dies, loses its relay or is restored before it hears of that."""
    _, draw = seeded()
    world = make(THREE).start()
    (ben,) = world.enrol("ben", region="west")
    for transport in TRANSPORTS[1:]:
        for fault in "restarts", "changes relay", "loses its relay's disk", "misses a commit", "is restored":
            # A slow sender may give up its deaf connection before it posts. Such a try is judged too, but does not count.
            is_shown = any(lose_echoes(world, draw, ben, transport, fault) for _ in range(5))
            assert is_shown, "no post was logged, without which this case shows nothing"


def chunked_commits(make):
    """A reader's link stops in the middle of a large commit. Meanwhile somebody is removed, and the reader's relay fails."""
    _, draw = seeded()
    world = make(THREE).start()
    (ana,) = world.enrol("ana")
    crowd = [it for part in together(range(8), lambda n: world.enrol(*(f"p{n}-{m}" for m in range(30)))) for it in part]
    home = world.nodes[2]
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    for transport in TRANSPORTS[1:]:
        for fault, is_removed in (None, True), ("kill", True), ("wipe", False), ("pause", False):
            reader = restrict(*world.enrol(f"reader{len(world.phones)}", region="south"), transport)
            group, connection = gather(ana, reader), reader.online()
            ana.say(group, "before")
            wait_until(lambda: reader.texts(group) and home.connections(), "the reader is connected")
            firewall(f"ip saddr {home.host} {EITHER} sport 7400 quota over 30 kbytes counter drop", f"{EITHER} dport 7400 quota over 100 kbytes counter")
            ana.must("add", group, *(it.name for it in crowd))
            wait_until(lambda: all(counted()), "a large commit is cut short, without which this case shows nothing", 10)
            ana.say(group, "between")
            target = reader if is_removed else draw.choice(crowd)
            removal = ana.run("remove", group, target.name)
            ana.say(group, "after")
            if fault:
                home.strike(fault, draw)
            firewall()
            began, wanted = time.monotonic(), ["before", "between", "after"][: 2 if is_removed else 3]
            is_right = within(STALL_S, lambda: reader.texts(group) == wanted) and not reader.troubles(group)
            seconds = time.monotonic() - began
            is_out = removal.code == 0 and "after" not in target.texts(group) and target.run("send", group, "me").code in (2, 3)
            statement = f"{transport}, fault {fault}: a reader who {'is removed' if is_removed else 'stays'} has just her share"
            expect("D223", statement, is_right and is_out and seconds < STALL_S, f"in {seconds:.1f} s; the removal took {removal.seconds:.1f} s")
            connection.kill()
            world.start()
    subprocess.run(["ip", "link", "set", "lo", "mtu", "65536", "gso_max_segs", "65535"], check=True)


def fast_senders(make):
    """A sender on each transport keeps its flight full, while relays fail and keys change."""
    _, draw = seeded()
    world = make(FIVE).start()
    (reader,) = world.enrol("reader", region="south")
    senders = [restrict(*world.enrol(it), it) for it in TRANSPORTS[1:]]
    groups, sent = {it: gather(reader, it) for it in senders}, {it: [] for it in senders}
    reader.online()
    with ThreadPoolExecutor() as pool:
        faults = pool.submit(world.relays.torment, draw, [["kill", "pause"], ["wipe", "kill"], ["pause", "pause"]] * 2)

        def send(phone):
            while not faults.done():
                texts = [str(len(sent[phone]) + n) for n in range(5000)]
                sent[phone] += [(it["record"], text) for it, text in zip(phone.say(groups[phone], *texts), texts, strict=True)]

        jobs = [faults, *(pool.submit(send, it) for it in senders)]
        while not faults.done():
            together(groups.values(), lambda group: reader.must("rotate", group))
            time.sleep(2)
        for job in jobs:
            job.result()
    for phone, group in groups.items():
        got = [(it["record"], it["text"]) for it in reader.read(group) if it["kind"] == "message"]
        expect("D224", f"{phone.name}: the stream is whole", got == sent[phone] and not reader.troubles(group), len(got))


main(choices, dead_devices, dead_relays, lost_echoes, chunked_commits, fast_senders, bad_networks)
