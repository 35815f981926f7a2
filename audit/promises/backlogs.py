#!/usr/bin/env python3
"""P7, P9, P11, D26, D73, D77: changes by devices that are far behind, and what they save ahead of a backlog.

With RELEASED=FOLDER, the binaries of the last release write the devices, the groups and the backlog first.
`removals` needs `nft`, `tc` and root.
"""

import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import kit
from kit import HAWSER, MIB, THREE, Answer, expect, main, note, within

RELEASED = os.environ.get("RELEASED")


def begin(make):
    kit.HAWSER = Path(RELEASED) / "hawser" if RELEASED else HAWSER
    return make(THREE, settings=dict(cluster=dict(snapshot_kib=4096), archive=dict(seal_kib=1024))).start()


def stop(world):
    for node in world.nodes:
        node.kill()


def upgrade(world):
    if kit.HAWSER != HAWSER:
        stop(world)
        kit.HAWSER = world.relays.hawser = HAWSER
        for node in world.nodes:
            node.hawser = HAWSER
        for phone in world.phones:
            phone.command[0] = HAWSER
        world.start()


def gather(founder, name, *members):
    group = founder.create(name, *members)
    for phone in members:
        phone.must("accept", group)
    return group


def flood(phone, group, thousands):
    for _ in range(thousands // 10):
        phone.say(group, *["old " * 25] * 10_000)


def connect_briefly(phone):
    database = phone.home / "device.db"
    enough, connection = database.stat().st_size + 3 * MIB // 2, phone.online()
    while database.stat().st_size < enough and connection.poll() is None:
        time.sleep(0.002)
    connection.kill()
    connection.wait()


def run_until_reported(phone, *words, timeout):
    """Kills the command once it has answered, as it would otherwise stay for the backlog."""
    command, began = [*phone.command, "--json", "--timeout", f"{timeout}s", *words], time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=phone.clock.environment) as process:
        line = process.stdout.readline()
        process.kill()
    return Answer(0 if '"changed":true' in line else 1, line, "", time.monotonic() - began)


@contextmanager
def slow_download(phone):
    """A backlog of 100,000 then takes over 15 s, however fast the machine. The phone's packets are known by its group id."""
    rules = "meta skgid 60000 ct mark set 1\nct mark 1 th sport 7400 meta priority set 1:1\n"
    table = "table ip slow { chain out { type filter hook output priority 0;\n" + rules + "}\n}\n"
    queues = "qdisc add dev lo root handle 1: htb\nclass add dev lo parent 1: classid 1:1 htb rate 16mbit quantum 65536\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    subprocess.run(["tc", "-batch", "-"], input=queues, text=True, check=True)
    command, phone.command = phone.command, ["setpriv", "--regid=60000", "--keep-groups", *phone.command]
    try:
        yield
    finally:
        phone.command = command
        subprocess.run("tc qdisc del dev lo root && nft delete table ip slow", shell=True, check=True)


def stored_bytes(phone):
    return (phone.home / "device.db").stat().st_size


def copy(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination)


def back_up(world):
    """Returns a function that restores every relay."""
    stop(world)
    for node in world.nodes:
        copy(node.data, world.folder / node.name)
    world.start()

    def restore():
        stop(world)
        for node in world.nodes:
            copy(world.folder / node.name, node.data)
        world.start()

    return restore


def removals(make):
    world = begin(make)
    (ana,) = world.enrol("ana")
    admins = world.enrol("twice", "mixed", "returned", "restored", "crowded", "renamed", "f0", "f1", "f2")
    twice, mixed, returned, restored, crowded, renamed, *failovers = admins
    promoted, invited, paused, mistaken, leaver = world.enrol("promoted", "invited", "paused", "mistaken", "leaver")
    targets, newcomers = world.enrol(*(f"t{n}" for n in range(13))), world.enrol("n0", "n1")
    group = gather(ana, "quay", *admins, promoted, mistaken, leaver, *targets)
    others = [gather(ana, f"other {n}", crowded) for n in range(3)]
    ana.must("policy", group, *(word for it in admins for word in ("--promote", it.name)))
    for phone in admins:
        phone.must("status")
    copy(restored.home, world.folder / "backup")
    ana.must("add", group, "invited", "paused")
    flood(ana, group, 100)
    for other in others:
        flood(ana, other, 10)
    ana.must("remove", group, "returned")
    ana.must("add", group, "returned", *(it.name for it in newcomers))
    ana.must("policy", group, "--promote", "promoted", "--promote", "invited", "--promote", "paused", "--promote", "returned")
    ana.must("rename", group, "north quay")
    upgrade(world)
    ana.must("policy", group, "--remove", "anyone")
    copy(world.folder / "backup", restored.home)
    ana.online()

    def check(what, phone, *words, fault=lambda: None, allowed=2, run=kit.Phone.run):
        gone, stored = words[2:] or [phone.name], stored_bytes(phone)
        with slow_download(phone), ThreadPoolExecutor() as pool:
            command = pool.submit(run, phone, *words, timeout=allowed + 3)
            fault()
            time.sleep(allowed)
            sent = ana.say(group, what)[0]["epoch"]
            shown = ana.must("show", group)[0]
        is_out = shown["epoch"] == sent and not any(it["person"] in gone for it in shown["members"])
        expect("P7", f"{what}: out after {allowed} s", is_out and command.result().code == 0, command.result())
        if run is kit.Phone.run and command.result().code == 0:
            assert stored_bytes(phone) > stored + MIB, "the device was not behind, so this case shows nothing"

    check("a known member", twice, "remove", group, "t0", run=run_until_reported)
    check("a second, with the first still queued", twice, "remove", group, "t1", run=run_until_reported)
    ana.must("add", group, "t0", "t1")
    check("the first again, after it was added again", twice, "remove", group, "t0")
    check("a member and a newcomer", mixed, "remove", group, "t2", "n0")
    check("by an admin that was added again in its backlog", returned, "remove", group, "t3")
    check("by a restored device", restored, "remove", group, "t4")
    check("by a device that is behind in four groups", crowded, "remove", group, "t5")
    check("an admin, by one that was promoted in its backlog", promoted, "remove", group, "crowded")
    check("by a device that has not seen its Welcome", invited, "remove", group, "t6")
    assert within(30, lambda: paused.must("requests")[0]["request"]["paused"])
    check("in a request that has paused", paused, "remove", group, "t12")
    check("a leave", leaver, "leave", group)
    with slow_download(mistaken):
        mistaken.run("remove", group, "ana", timeout=1)
    check("behind a removal that is forbidden", mistaken, "remove", group, "t7")
    check("by a name that the group was given in the backlog", renamed, "remove", "north quay", "t8")
    for node, failover, target in zip(world.nodes, failovers, ["n1", "t9", "t10"]):
        check(f"as {node.name} dies", failover, "remove", group, target, fault=node.kill, allowed=5)
        world.start()
    for phone in twice, mixed, returned:
        ends = [it["kind"] for it in phone.read(group, timeout=120) if it["kind"] in ("failed", "unknown", "alarm")]
        answer = phone.run("send", group, "caught up", timeout=30)
        expect("D73", f"{phone.name}: a confirmed removal does not fail on catching up", not ends and answer.code == 0, f"{ends} {answer}")
    expect("D73", "nor does it undo a later addition", "t1" in ana.members(group))
    expect("P7", "a target reads nothing past its removal", targets[2].texts(group, timeout=120)[-1].startswith("the first again"))


def saved_commits(make):
    world = begin(make)
    ana, sleeper, ousted = world.enrol("ana", "sleeper", "ousted")
    groups = [gather(ana, f"quay {n}", sleeper, ousted) for n in range(4)]
    for group in groups:
        flood(ana, group, 10)
        for _ in range(60):
            ana.must("rotate", group)
    upgrade(world)
    for n, group in enumerate(groups):
        ana.must("rename", group, f"dock {n}")
    world.skip_to(20)
    for group in groups:
        ana.say(group, "day 20")
        ana.must("remove", group, "ousted")
        ana.must("topic", group, "secret")
        ana.say(group, "secret")
    connect_briefly(sleeper), connect_briefly(ousted)
    world.skip_to(40, rest=8)
    for phone, wanted, topic in (sleeper, ["day 20", "secret"], "secret"), (ousted, ["day 20"], ""):
        for n, group in enumerate(groups):
            young = [it for it in phone.texts(group) if not it.startswith("old")]
            troubles, shown = [it["kind"] for it in phone.troubles(group)], phone.must("show", group)[0]
            expect("P11", f"{phone.name} reads just its own share of group {n}, after one gap", (young, troubles) == (wanted, ["gap"]), f"{young} {troubles}")
            expect("D77", "and has the name from a commit that expired", (shown["name"], shown["topic"]) == (f"dock {n}", topic), f"{shown['name']} {shown['topic']}")


def rollback_of_saved_commits(make):
    world = begin(make)
    ana, ben, sleeper = world.enrol("ana", "ben", "sleeper")
    group = gather(ana, "quay", ben, sleeper)
    flood(ana, group, 30)
    upgrade(world)
    restore = back_up(world)
    for name in "lost 1", "lost 2":
        ben.must("rotate", group)
        ben.say(group, name)
    connect_briefly(sleeper)
    restore()
    for name in "kept 1", "kept 2", "kept 3":
        ana.must("rename", group, name)
    world.skip_to(20)
    ana.say(group, "day 20")
    connect_briefly(sleeper)
    world.skip_to(40, rest=8)
    young = [it for it in sleeper.texts(group) if not it.startswith("old")]
    troubles, name = [it["kind"] for it in sleeper.troubles(group)], sleeper.must("show", group)[0]["name"]
    expect("P11", "saved commits that a restore has lost are replaced", (young, troubles, name) == (["day 20"], ["gap"], "kept 3"), f"{young} {troubles} {name}")


def lost_retention(make):
    world = begin(make)
    ana, ben = world.enrol("ana", "ben")
    group = gather(ana, "quay", ben)
    ana.say(group, "seen"), ben.read(group), ana.read(group)
    restore = back_up(world)
    world.order("retention", "180")
    ben.read(group)
    restore()
    upgrade(world)
    ana.say(group, "expires")
    world.skip_to(36, rest=8)
    ana.say(group, "day 36")
    got, troubles = ben.texts(group), ben.troubles(group)
    answer = ben.run("send", group, "back", timeout=20)
    held = got == ["seen", "day 36"] and [it["kind"] for it in troubles] == ["gap"] and answer.code == 0
    expect("D26", "after a restore has lost a longer retention, a device shows a gap and goes on", held, f"{got} {troubles} {answer}")


def sealed_commits(make):
    """The relays restart with commits that the archive has stored, and that no snapshot covers."""
    world = begin(make)
    ana, ben = world.enrol("ana", "ben")
    group = gather(ana, "quay", ben)
    ana.say(group, "before")
    time.sleep(8)
    stop(world)
    upgrade(world)
    world.start()
    ana.say(group, "after")
    expect("P9", "relays derive the same history from their logs again", ben.texts(group) == ["before", "after"])


def queued_renames(make):
    """Each group's queued rename is sent and then replaced, and the device goes back to when it was queued."""
    world = begin(make)
    ana, ben = world.enrol("ana", "ben")
    groups = {phone: gather(ana, f"by {phone.name}", ben) for phone in (ana, ben)}
    ana.must("policy", groups[ben], "--promote", "ben")
    stop(world)
    for group in groups.values():
        note(ana.run("rename", group, "earlier", timeout=0.5))
    copy(ana.home, world.folder / "backup")
    world.start()
    within(30, lambda: not ana.must("status")[0]["queued"])
    for phone, group in groups.items():
        phone.must("rename", group, "later")
    upgrade(world)
    copy(world.folder / "backup", ana.home)
    within(30, lambda: not ana.must("status")[0]["queued"])
    for phone, group in groups.items():
        name = ben.must("show", group)[0]["name"]
        expect("D73", f"a restored rename does not undo a later one by {phone.name}", name == "later", name)


main(removals, saved_commits, rollback_of_saved_commits, lost_retention, sealed_commits, queued_renames)
