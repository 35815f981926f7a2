#!/usr/bin/env python3
"""D190-D192, D214-D216: replaced phones, people who have yet to enrol, blocking and admins' deletions, while relays fail.

SEED=N repeats a plan. With RELEASED=FOLDER, the last release's binaries enrol the people and make their groups.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import kit
from kit import FIVE, HAWSER, THREE, Phone, expect, main, note, offline, within
from port import together

RELEASED = os.environ.get("RELEASED")


def begin(make, regions=THREE):
    kit.HAWSER = Path(RELEASED) / "hawser" if RELEASED else HAWSER
    return make(regions).start()


def restart_all(world):
    """They come back as this version."""
    kit.HAWSER = world.relays.hawser = HAWSER
    for node in world.nodes:
        node.kill()
        node.hawser = HAWSER
    for phone in world.phones:
        phone.command[0] = HAWSER
    world.start().resume()


def gather(founder, name, *members):
    group = founder.create(name, *members)
    together(members, lambda it: it.must("accept", group))
    return group


def invite(world, *words):
    answer = world.invite(*words)
    assert answer.code == 0, answer
    return answer.out.strip()


def new_phone(world, code):
    return Phone(world, f"phone-{code[-8:].encode().hex()}-{len(world.phones)}").enrol(code)


def seats(phone):
    return {it["group"] for it in phone.must("groups") if it["status"] == "member"}


def messages(phone, group):
    return [(it["epoch"], it["record"], it["text"]) for it in phone.read(group) if it["kind"] == "message"]


def replacements(make):
    """Six people replace their phones three times over, and in each round the admin removes one from one group."""
    seed = int(os.environ.get("SEED") or random.randrange(10**9))
    note("seed", seed)
    draw, world = random.Random(seed), begin(make, FIVE)
    ana, talker, *crew = world.enrol("ana", "talker", *(f"p{n}" for n in range(6)))
    groups = [gather(ana, f"quay {n}", talker, *crew) for n in range(3)]
    ana.must("policy", groups[0], "--promote", "p0")
    restart_all(world)
    phones, ousted, lost, acknowledged = {it.name: it for it in crew}, set(), [], []
    for name in "late", "unwanted":
        phones[name] = invite(world, name)
        for group in groups:
            ana.must("add", group, name)
    ana.online(), talker.online()

    def talk(until):
        while not until.done():
            group, text = random.choices(groups, [8, 2, 1])[0], f"news {len(acknowledged)}"
            (answer,) = talker.say(group, text)
            acknowledged.append((group, (answer["epoch"], answer["record"], text)))

    def replace(name, code, delay):
        time.sleep(delay)
        old, phones[name] = phones[name], new_phone(world, code)
        if isinstance(old, Phone):
            assert within(60, lambda: "revoked" in old.run("status").error), "the old phone still works"
            lost.append((old, len(acknowledged) + 1))

    for target in "unwanted", "p4", "p5":
        codes = {name: it if isinstance(it, str) else invite(world, name, "--recovery") for name, it in phones.items()}
        for phone in draw.sample([it for it in phones.values() if isinstance(it, Phone)], 3):
            phone.online()
        with ThreadPoolExecutor(16) as pool:
            faults = pool.submit(world.relays.torment, random.Random(draw.random()), [["kill", "pause"], ["wipe", "kill"]])
            jobs = [faults, pool.submit(talk, faults), *(pool.submit(replace, *it, draw.uniform(2, 12)) for it in codes.items())]
            time.sleep(draw.uniform(2, 12))
            ana.must("remove", groups[0], target)
            ousted.add((target, groups[0]))
            for job in jobs:
                job.result()
        began = time.monotonic()
        is_wrong = lambda name: seats(phones[name]) != {group for group in groups if (name, group) not in ousted}
        is_right = within(10, lambda: not any(together(phones, is_wrong))) and time.monotonic() - began < 10
        expect("D190, D191", f"each new phone has its owner's groups, but for the one that {target} was removed from", is_right, f"{time.monotonic() - began:.1f} s")
    for group in groups:
        talker.say(group, "the end")
        log = messages(ana, group)
        expect("P9", "the admin has every acknowledged message", all(it in log for at, it in acknowledged if at == group), len(log))
        inside = [it for name, it in phones.items() if (name, group) not in ousted]
        joined = lambda phone: min(it["epoch"] for it in phone.read(group) if it["kind"] == "added")
        is_whole = lambda phone: messages(phone, group) == [it for it in log if it[0] >= joined_at[phone]] and not phone.troubles(group)
        joined_at = dict(zip(inside, together(inside, joined)))
        expect("P4, P9", "each new phone has just what followed its joining", all(together(inside, is_whole)) and not ana.troubles(group))
        codes = {(it["epoch"], it["agreement"]) for phone in (ana, talker, *inside) for it in phone.read(group) if "agreement" in it}
        expect("P5", "all agree on each epoch", len(codes) == len(dict(codes)) > 20, len(codes))
        expect("D190", "no lost phone is left", ana.must("show", group)[0]["devices"] == 2 + len(inside))
    late = [(old.name, text) for old, first in lost for group in groups for *_, text in messages(old, group) if int(text.split()[1]) >= first]
    expect("P6, D190", "no lost phone has anything that was sent after it was cut off", lost and not late, late[:4])
    answer = phones["p0"].run("remove", groups[0], "p1")
    expect("D190", "an admin's fourth phone has her role", answer.code == 0, answer)


def absent_members(make):
    """The only other member is away while the admin loses two phones, and returns behind a backlog."""
    world = begin(make)
    ana, ben, cy = world.enrol("ana", "ben", "cy")
    group = gather(ana, "quay", ben, cy)
    for _ in range(2):
        ana.say(group, *["old"] * 10_000)
    restart_all(world)
    for day in 1, 20:
        world.skip_to(day)
        phone = new_phone(world, invite(world, "ana", "--recovery"))
        world.wipe(world.nodes[day % 3])
        world.start()
        restart_all(world)
    ben.say(group, "back")
    expect("D190", "one visit by a member who is far behind seats the latest phone", within(10, lambda: seats(phone) == {group}))
    ben.online()
    within(30, lambda: seats(phone))
    world.skip_to(40, rest=8)
    phone.say(group, "day 40")
    is_back = within(30, lambda: cy.run("send", group, "--once", "back", "me too", timeout=3).code == 0)
    expect("P11", "a member who was away past retention meanwhile rejoins", is_back, [it["kind"] for it in cy.troubles(group)])
    answer = phone.run("remove", group, "cy")
    expect("D190", "the new phone is the only admin", answer.code == 0 and ben.must("show", group)[0]["policy"]["admins"] == ["ana"], answer)


def unfinished_changes(make):
    """One member reads the loss of an admin's last phone before the restart, and another after. A removal and a leave are under way."""
    world = begin(make)
    ana, sleeper, lost, twice, leaver = world.enrol("ana", "sleeper", "lost", "twice", "leaver")
    tablet = new_phone(world, invite(world, "twice", "--another-device"))
    code = invite(world, "late")
    group = gather(ana, "quay", sleeper, lost, twice, leaver)
    ana.must("policy", group, "--promote", "lost")
    world.order("revoke", lost.device)
    ana.say(group, "one")
    leaver.run("leave", group, timeout=3)
    assert offline(ana, "remove", group, "twice").code == 4
    time.sleep(5)
    restart_all(world)
    ana.say(group, "two")
    ana.must("add", group, "late")
    sleeper.online()
    late, phone = new_phone(world, code), new_phone(world, invite(world, "ana", "--recovery"))
    expect("D190, D191", "a member who was behind seats a newcomer and a replacement", within(20, lambda: seats(late) and seats(phone)))
    phone.say(group, "three")
    removed = new_phone(world, invite(world, "twice", "--another-device"))
    time.sleep(3)
    got = [it.texts(group) for it in (sleeper, late, tablet)]
    troubles = [it for phone in (sleeper, late, phone, tablet) for it in phone.troubles(group)]
    expect("P7, P9", "each reads just its own share", got == [["one", "two", "three"], ["three"], ["one"]] and not troubles and not seats(removed), f"{got} {troubles}")


def blocked_committers(make):
    """The only member who is ever online is one whom Ben has blocked. He must keep the group that they share."""
    world = begin(make)
    eve, ben = world.enrol("eve", "ben")
    group = gather(eve, "quay", ben)
    restart_all(world)
    ben.must("block", "eve")
    eve.online()
    tablet = new_phone(world, invite(world, "ben", "--another-device"))
    expect("D215", "another device of his joins it", within(20, lambda: seats(tablet) == {group}))
    for node in world.nodes:
        world.wipe(node)
        world.start()
    phone = new_phone(world, invite(world, "ben", "--recovery"))
    expect("D215", "and so does a replacement", within(20, lambda: seats(phone) == {group}))
    expect("D192", "which has his list, after every relay has lost its disk in turn", [it["person"] for it in phone.must("blocked")] == ["eve"])
    answer = eve.run("add", eve.create("prizes"), "ben")
    expect("D192", "her addition is refused", answer.code == 3 and seats(phone) == {group}, answer)
    phone = new_phone(world, invite(world, "ben", "--recovery"))
    within(20, lambda: seats(phone))
    time.sleep(3)
    expect("D192", "nor does his next phone have her new group", seats(phone) == {group})
    eve.must("rotate", group)
    world.skip_to(20), eve.say(group, "day 20"), world.skip_to(40, rest=8)
    is_back = within(30, lambda: eve.say(group, "day 40") and "day 40" in phone.texts(group))
    expect("D215", "he rejoins the shared group after an absence", is_back, phone.must("groups"))


def declining(make):
    world = begin(make)
    eve, ben = world.enrol("eve", "ben")
    tablet = new_phone(world, invite(world, "ben", "--another-device"))
    kept, declined = (eve.create(name, ben) for name in ("kept", "declined"))
    ben.must("groups"), tablet.must("accept", kept)
    restart_all(world)
    eve.online()
    for group in kept, declined:
        ben.must("decline", group)
        eve.say(group, "still there?")
    expect("D216", "declining on one device leaves the group on another that has accepted it", tablet.texts(kept) == ["still there?"])


def deletions(make):
    world = begin(make)
    ana, ben, cy, reader, sleeper = world.enrol("ana", "ben", "cy", "reader", "sleeper")
    group = gather(ana, "quay", ben, cy, reader, sleeper)
    ana.must("policy", group, "--promote", "cy")
    rude, fair = (str(it["record"]) for it in ben.say(group, "rude", "fair"))
    reader.read(group), cy.read(group)
    restart_all(world)
    answer = reader.run("delete", group, fair)
    expect("D214", "a member who is no admin cannot delete another's message", answer.code in (2, 3), answer)
    cy.must("delete", group, rude)
    assert offline(cy, "delete", group, fair).code == 4
    ana.must("policy", group, "--demote", "cy")
    cy.say(group, "next")
    for phone in ana, ben, cy, reader, sleeper:
        shown = phone.run("read", group, "--all").out + phone.run("search", group).out
        is_right = '"rude"' not in shown and '"fair"' in shown and '"next"' in shown and '"by_admin":true' in shown
        expect("D214", f"for {phone.name}, an admin's deletion outlasts her role, and one that was still queued does nothing", is_right and not phone.troubles(group))


main(deletions, declining, blocked_committers, absent_members, unfinished_changes, replacements)
