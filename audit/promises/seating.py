#!/usr/bin/env python3
"""A message reaches every device whose enrolment had returned when it was written, and waits for no other.

CROWD=N sets the roster's size, and SEED=N repeats a plan of faults. With RELEASED=FOLDER, `upgrade` runs too.
"""

import csv
import json
import os
import pty
import random
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import kit
from kit import FIVE, HAWSER, NINE, THREE, Phone, expect, main, note, offline, within

RULE = "seating"
RELEASED = os.environ.get("RELEASED")


def each(deed, items, threads=8):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(deed, items))


def invite(world, *words):
    answer = world.invite(*words)
    assert answer.code == 0, answer
    return answer.out.strip()


def new_phone(world, code, region="west"):
    phone = Phone(world, f"phone-{random.getrandbits(48):x}")
    phone.must("enrol", "--region", region, code)
    return phone


def recover(world, person, region="west"):
    return new_phone(world, invite(world, person, "--recovery"), region)


def gather(founder, name, *members):
    group = founder.create(name, *members)
    each(lambda it: it.must("accept", group), members)
    return group


def reaches(what, answer, phone, group, *texts):
    got = phone.texts(group)
    return expect(RULE, what, answer.code == 0 and got == list(texts), f"{got}; exit {answer.code} after {answer.seconds:.1f} s {answer.error[-200:]}")


def spawn(phone, *words):
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, bufsize=1)
    phone.world.children.append(subprocess.Popen([*phone.command, "--json", *words], env=phone.clock.environment, **pipes))
    return phone.world.children[-1]


def link(phone):
    """A device that its parent has yet to add to any group."""
    command = spawn(phone, "devices", "link")
    code = json.loads(command.stdout.readline())["code"]
    command.kill()
    return new_phone(phone.world, code)


def feed_line(feed, text):
    feed.stdin.write(text + "\n")
    return json.loads(feed.stdout.readline())


def drain(keyboard):
    while shown := os.read(keyboard, 4096):
        os.write(keyboard, b"\x1b[1;1R" * shown.count(b"\x1b[6n"))


def apply_roster(world, clerk, rows):
    world.order("appoint-clerk", "docks", "--prefix=dock-")
    file = world.folder / "crew.csv"
    file.write_text("handle,groups\n" + "".join(f"{handle},{groups}\n" for handle, groups in rows))
    clerk.must("roster", "apply", file, f"--clerk={world.federation / 'clerks/docks.key'}")
    with open(file.with_suffix(".invitations.csv"), encoding="utf-8-sig") as saved:
        return [row["code"] for row in csv.DictReader(saved)]


def roster(make):
    """Everybody enrols while the clerk is away."""
    world, size = make(FIVE).start(), int(os.environ.get("CROWD", 200))
    (clerk,) = world.enrol("clerk")
    codes = apply_roster(world, clerk, [(f"dock-p{n}", "Safety") for n in range(size)])
    group, began = clerk.must("groups")[0]["group"], time.monotonic()
    workers = each(lambda it: new_phone(world, it, random.choice(THREE)), codes)
    note(f"{size} enrolled in {time.monotonic() - began:.1f} s")
    answer = kit.call([*clerk.command, "send", group, "Crane 4 is unsafe"], clerk.clock.environment)
    note(answer, "epoch", clerk.must("show", group)[0].get("epoch"))
    expect(RULE, "the notice is confirmed, with no --timeout", answer.code == 0, answer)
    got = each(lambda it: it.texts(group) == ["Crane 4 is unsafe"], workers)
    expect(RULE, f"all {size} get the notice", all(got), sum(got))


def bot(make):
    world = make(THREE).start()
    (clerk,) = world.enrol("clerk")
    (code,) = apply_roster(world, clerk, [("dock-bot", ";".join(f"Gang {n}" for n in range(50)))])
    for what in "enrolled", "recovered", "recovered before all relays restarted":
        phone = new_phone(world, code) if what == "enrolled" else recover(world, "dock-bot")
        if "restarted" in what:
            each(lambda it: it.kill(), world.nodes)
            world.start()
        waiting = len(phone.must("status")[0].get("awaited_groups", []))
        answer = clerk.run("status")
        seated = sum(it["status"] == "member" for it in phone.must("groups"))
        expect(RULE, f"a bot that has {what} awaits 50 groups, and one status seats it in all", (waiting, seated) == (50, 50), f"{waiting}, {seated}; {answer.seconds:.1f} s")


def ways_to_write(make):
    world = make(THREE).start()
    ana, ben = world.enrol("ana", "ben")
    group, file = gather(ana, "quay", ben), world.folder / "plan"
    file.write_bytes(os.urandom(3 << 20))

    def queue():
        return [offline(ana, "send", group, it) for it in "abc"] and ana.run("status")

    def restore():
        shutil.copytree(ana.home, copy := world.folder / "copy")
        shutil.rmtree(ana.home)
        shutil.move(copy, ana.home)
        return ana.run("send", group, "a")

    def changes():
        for words in ["rename", group, "pier"], ["policy", group, "--add", "admins"], ["rotate", group], ["topic", group, "t"]:
            offline(ana, *words)
        return ana.run("send", group, "a")

    ways = {
        "a queue written offline": (queue, "abc"),
        "--once": (lambda: ana.run("send", "--once", "k", group, "a"), "a"),
        "--no-wait": (lambda: ana.run("send", "--no-wait", group, "a") and ana.run("status"), "a"),
        "a file": (lambda: ana.run("attach", group, file, "a"), "a"),
        "a restored sender's message": (restore, "a"),
        "a message behind four changes": (changes, "a"),
    }
    for what, (write, texts) in ways.items():
        time.sleep(4)
        ben = recover(world, "ben")
        reaches(f"{what} reaches a recovered phone", write(), ben, group, *texts)
    feed = spawn(ana, "send", group)
    for n in range(3):
        feed_line(feed, "before")
        ben = recover(world, "ben")
        fate = feed_line(feed, "after")
        expect(RULE, "an open feed's next line reaches a recovered phone", ben.texts(group) == ["after"], fate)
    feed.kill()
    keyboard, terminal = pty.openpty()
    world.children.append(subprocess.Popen([*ana.command, "chat", group], stdin=terminal, stdout=terminal, stderr=terminal, env=ana.clock.environment))
    threading.Thread(target=drain, args=[keyboard], daemon=True).start()
    time.sleep(3)
    ben = recover(world, "ben")
    os.write(keyboard, b"typed\r")
    expect(RULE, "so does a line of an open chat", within(20, lambda: ben.texts(group) == ["typed"]))


def linked(make):
    world = make(THREE).start()
    ana, ben = world.enrol("ana", "ben")
    group = gather(ana, "quay", ben)
    laptop = link(ben)
    ana.say(group, "a")
    laptop.must("devices", "revoke", ben.device)
    reaches("a linked device that revoked its parent is seated", ana.run("send", group, "b"), laptop, group, "b")

    (cy,) = world.enrol("cy")
    for what, words in ("only admins add", ["--add", "admins"]), ("anyone adds", ["--add", "anyone"]):
        name = what.split()[0]
        (dan,) = world.enrol(name)
        group = gather(ana, name, cy, dan)
        ana.run("policy", group, *words)
        laptop = link(dan)
        laptop.must("devices", "revoke", dan.device)
        cy.run("send", group, "a")
        answer = ana.run("send", group, "b")
        expect(RULE, f"where {what}, the admin's message reaches it", "b" in laptop.texts(group), laptop.texts(group))

    (eve,) = world.enrol("eve")
    group = gather(ana, "two", eve)
    second = new_phone(world, invite(world, "eve", "--another-device"))
    reaches("a second invited device gets the next message", ana.run("send", group, "a"), second, group, "a")
    codes = [invite(world, "eve", "--another-device") for _ in range(2)]
    later, earlier = [new_phone(world, it) for it in reversed(codes)]
    answer = ana.run("send", group, "b")
    for phone in later, earlier:
        reaches("so do two that enrolled out of order", answer, phone, group, "b")


def rules(make):
    """Recoveries beside policies, blocks, requests and removals."""
    world = make(THREE).start()
    (ana,) = world.enrol("ana")

    def scene(name):
        ben, cy = world.enrol(f"ben-{name}", f"cy-{name}")
        return ben, cy, gather(ana, name, ben, cy)

    ben, cy, group = scene("adding")
    code = invite(world, "late")
    ana.must("add", group, "late")
    ana.must("policy", group, "--add", "admins")
    phones = recover(world, ben.name), new_phone(world, code)
    answer = cy.run("send", group, "a")
    for phone in phones:
        reaches("a member who may not add seats those who are due", answer, phone, group, "a")

    ben, cy, group = scene("posting")
    ana.must("policy", group, "--post", "admins")
    ben = recover(world, ben.name)
    answer = cy.run("send", group, "no")
    expect(RULE, "a message that the policy forbids is refused", answer.code == 3, answer)
    reaches("an announcement reaches a recovered phone", ana.run("send", group, "a"), ben, group, "a")

    ben, cy, group = scene("blocker")
    ben.must("block", cy.name)
    ben = recover(world, ben.name)
    reaches("a sender whom the newcomer has blocked seats him", cy.run("send", group, "a"), ben, group, "a")

    ben, cy, group = scene("blocked")
    cy.must("block", ben.name)
    ben = recover(world, ben.name)
    reaches("a sender seats somebody whom she has blocked", cy.run("send", group, "a"), ben, group, "a")

    ben, cy = world.enrol("ben-request", "cy-request")
    group = ana.create("request", ben, cy)
    ben = recover(world, ben.name)
    cy.must("status")
    reaches("a message written in a request reaches a recovered phone", cy.run("send", group, "a"), ben, group, "a")

    for how in "remove", "queued", "decline", "leave", "offboard":
        ben, cy, group = scene(how)
        if how == "queued":
            offline(ana, "remove", group, ben.name)
        elif how in ("decline", "leave"):
            ben.run(how, group, timeout=2)
        gone, cy = recover(world, ben.name), recover(world, cy.name)
        if how == "remove":
            ana.must("remove", group, ben.name)
        elif how == "offboard":
            world.order("offboard", ben.name)
        reaches(f"beside a departure ({how}), the one who stays gets it", ana.run("send", group, "a"), cy, group, "a")
        expect(RULE, "and the one who goes does not", not gone.texts(group) and ben.name not in ana.members(group), ana.members(group))


def clocks(make):
    """The sender's clock is wrong, or was when it last connected."""
    world = make(THREE).start()
    for days, is_mended in (2, False), (-2, False), (-60, False), (60, False), (60, True):
        (ana,) = world.enrol(f"ana{days}{is_mended}")
        code = invite(world, name := f"ben{days}{is_mended}")
        group = ana.must("create", "quay", name)[0]["group"]
        ben = new_phone(world, code)
        ana.clock.set(days)
        if is_mended:
            ana.run("status")
            ana.clock.set(0)
        answer = ana.run("send", group, "a")
        got = ben.texts(group)
        expect(RULE, f"a clock that {'was' if is_mended else 'is'} {days} days out loses no confirmed message", answer.code != 0 or got == ["a"], f"{got}; {answer}")


def unseatable(make):
    world = make(THREE).start()
    ana, ben, cy = world.enrol("ana", "ben", "cy")
    group = gather(ana, "quay", ben, cy)
    ana.must("policy", group, "--add", "admins")
    laptop = link(ben)
    laptop.must("devices", "revoke", ben.device)
    answers = [cy.run("send", group, lines="a\n" * count) for count in (1, 50)]
    expect(RULE, "a device that the sender may not seat holds nothing up", not any(it.code for it in answers), [it.seconds for it in answers])


def removals(make):
    """Members are off-boarded and removed without a pause, while others enrol and one writes."""
    world = make(THREE).start()
    ana, ben = world.enrol("ana", "ben")
    going = each(lambda it: world.enrol(f"going{it}")[0], range(80))
    codes = {f"new{n}": invite(world, f"new{n}") for n in range(20)}
    group = ana.must("create", "quay", "ben", *codes, *(it.name for it in going))[0]["group"]
    ben.must("accept", group)
    with ThreadPoolExecutor(2) as pool:
        jobs = [pool.submit(each, lambda it: ana.must("remove", group, it.name), going[:30], 1), pool.submit(each, lambda it: world.order("offboard", it.name), going[30:], 1)]
        for code in codes.values():
            phone = new_phone(world, code)
            answer = ben.run("send", group, "a", timeout=30)
            reaches(f"a message reaches a newcomer {'after' if all(it.done() for it in jobs) else 'amid'} removals", answer, phone, group, "a")
        each(lambda it: it.result(), jobs)


def hostile(make):
    """One member recovers again and again. Others connect to take a turn, and freeze."""
    world = make(THREE).start()
    ana, ben, *mutes = world.enrol("ana", "ben", *(f"mute{n}" for n in range(6)))
    group, stop, count = gather(ana, "quay", ben, *mutes), threading.Event(), [0]

    def churn():
        while not stop.is_set():
            recover(world, "ben")
            count[0] += 1

    def freeze(phone):
        while not stop.is_set():
            process = phone.online()
            time.sleep(random.uniform(0.02, 0.3))
            process.send_signal(signal.SIGSTOP)
            stop.wait(random.uniform(1, 4))
            process.kill()

    with ThreadPoolExecutor(8) as pool:
        jobs = [pool.submit(churn), *(pool.submit(freeze, it) for it in mutes)]
        answers, end = [], time.monotonic() + 60
        while time.monotonic() < end:
            answers.append(ana.run("send", group, str(len(answers)), timeout=30))
        stop.set()
        each(lambda it: it.result(), jobs)
    waits = sorted(it.seconds for it in answers)
    detail = f"{len(waits)} sends, {count[0]} recoveries; median {waits[len(waits) // 2]:.1f} s, slowest {waits[-1]:.1f} s"
    expect(RULE, "no send is held for 30 s", all(it.code == 0 for it in answers), detail)
    expect(RULE, "each comes once and in order", mutes[0].texts(group) == list(map(str, range(len(answers)))))


def no_leader(make):
    world = make(THREE).start()
    (ana,) = world.enrol("ana")
    code, ben = invite(world, "ben"), Phone(world, "ben")
    group = ana.must("create", "quay", "ben")[0]["group"]
    for node in world.nodes[1:]:
        node.strike("pause", None)
    answer = ben.run("enrol", code, timeout=5)
    expect(RULE, "with no leader, an enrolment ends and says so", answer.code in (5, 8) and answer.seconds < 8, answer)
    world.start()
    ben.must("enrol", code)
    reaches("repeated, it gets the next message", ana.run("send", group, "a"), ben, group, "a")


def faults(make):
    """Phones enrol and recover, and each time three members write at once through other relays, while relays fail."""
    seed = int(os.environ.get("SEED") or random.randrange(10**9))
    note("seed", seed)
    draw = random.Random(seed)
    world = make(draw.choice([FIVE, NINE])).start()
    senders = [world.enrol(f"sender-{it}", region=it)[0] for it in THREE]
    codes = {f"p{n}": invite(world, f"p{n}") for n in range(120)}
    recoveries = {it: invite(world, it, "--recovery") for it in list(codes)[::3]}
    groups = [senders[0].must("create", f"g{n}", *codes, *(it.name for it in senders[1:]))[0]["group"] for n in range(3)]
    for sender in senders[1:]:
        each(lambda it: sender.must("accept", it), groups, 1)
    plan = [(it, codes[it]) for it in codes]
    for person, code in recoveries.items():
        plan.insert(draw.randrange(plan.index((person, codes[person])) + 1, len(plan) + 1), (person, code))
    stop, phones, written, exits = threading.Event(), {}, {(s, g): [] for s in senders for g in groups}, []

    def torment():
        dice = random.Random(seed + 1)
        while not stop.is_set():
            for node in dice.sample(world.nodes, 2 if (fault := dice.choice(["kill", "pause", "wipe"])) != "wipe" else 1):
                world.wipe(node) if fault == "wipe" else node.strike(fault, dice)
            stop.wait(dice.uniform(1, 3))
            world.start()
            stop.wait(dice.uniform(0.5, 2))

    def write(sender, group, turn):
        texts = [f"{sender.name} {turn} {n}" for n in range(3)]
        written[sender, group] += [(turn, it) for it in texts]
        exits.append(sender.run("send", group, lines="\n".join(texts), timeout=60))

    with ThreadPoolExecutor() as pool:
        job, end = pool.submit(torment), time.monotonic() + 100
        try:
            for turn, (person, code) in enumerate(plan):
                phones[person] = turn, new_phone(world, code, draw.choice(THREE))
                each(lambda it: write(*it, turn), [(it, draw.choice(groups)) for it in senders])
                if time.monotonic() > end:
                    break
        finally:
            stop.set()
        job.result()
    expect(RULE, "every send is confirmed", not any(it.code for it in exits), f"{len(exits)} sends, slowest {max(it.seconds for it in exits):.1f} s {[str(it) for it in exits if it.code][:2]}")

    def check(entry):
        person, (since, phone) = entry
        got = {group: phone.texts(group) for group in groups}
        owed = {key: [text for turn, text in texts if turn >= since] for key, texts in written.items()}
        return [(person, since, sender.name, group, [it for it in texts if it not in got[group]][:3]) for (sender, group), texts in owed.items() if [it for it in got[group] if it.startswith(sender.name)] != texts]

    wrong = sum(each(check, phones.items()), [])
    expect(RULE, "each phone has just what was written after it enrolled, once and in order", not wrong, f"{len(phones)} phones; {wrong[:4]}")


def upgrade(make):
    """People became due, and a message was queued, under the last release."""
    if not RELEASED:
        return
    kit.HAWSER = Path(RELEASED) / "hawser"
    world = make(THREE).start()
    ana, ben = world.enrol("ana", "ben")
    group, code = gather(ana, "quay", ben), invite(world, "cy")
    ana.must("add", group, "cy")
    phones = recover(world, "ben"), new_phone(world, code)
    offline(ana, "send", group, "a")
    late = Phone(world, "dan"), invite(world, "dan")
    kit.HAWSER = world.relays.hawser = HAWSER
    for node in world.nodes:
        node.kill()
        node.hawser = HAWSER
    world.start()
    for answer in ana.run("send", group, "b"), late[0].run("enrol", late[1]):
        expect(RULE, "an old program is told that it is too old", answer.code != 0 and "version" in answer.error, answer)
    for phone in world.phones:
        phone.command[0] = HAWSER
    late[0].must("enrol", late[1])
    answer = ana.run("send", group, "c")
    for phone in phones:
        reaches("upgraded, it sends its queue to those who were due", answer, phone, group, *"abc")


main(roster, bot, ways_to_write, linked, rules, clocks, unseatable, removals, hostile, no_leader, faults, upgrade)
