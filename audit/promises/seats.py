#!/usr/bin/env python3
"""D34, D73, D76, D95-D97: who succeeds the last admin, what becomes of queued additions and of leaves, and who gets in."""

import time

from kit import THREE, Phone, expect, main, offline, within


def restart_all(world):
    for node in world.nodes:
        node.kill()
    world.start()


def seniority(make):
    """People join one by one, the highest account id first, and the last takes a blank leaf on the left."""
    world = make(THREE).start()
    ana, early, *people = world.enrol("ana", "early", "ben", "cy", "dan", "eve")
    accounts = {it["person"]: it["account"] for it in ana.must("show", ana.create("all", *people))[0]["members"]}
    people.sort(key=lambda it: accounts[it.name], reverse=True)
    group = ana.create("quay", early)
    for person in people[:-1]:
        ana.must("add", group, person.name)
    ana.must("remove", group, "early")
    ana.must("add", group, people[-1].name)
    people[0].must("rotate", group)
    answer = people[1].run("remove", group, "ana")
    expect("D95", "by default, a member who is no admin removes nobody", answer.code == 3, answer)
    admin = ana
    for how, heir in zip(["leaves", "is off-boarded", "leaves"], people):
        admin.run("leave", group, timeout=3) if how == "leaves" else world.order("offboard", admin.name)
        world.wipe(world.nodes[people.index(heir)])
        restart_all(world)
        people[-1].say(group, "who is in charge?")
        admins = [it.must("show", group)[0]["policy"]["admins"] for it in people[people.index(heir) :]]
        expect("D76", f"the last admin {how}, and all relays restart: the member of longest standing succeeds", all(it == [heir.name] for it in admins), admins)
        admin = heir
    answer = admin.run("remove", group, people[-1].name)
    expect("D76", "and the third successor can remove", answer.code == 0 and admin.members(group) == [admin.name], answer)


def queued_additions(make):
    for days, what in (0, "is right"), (2, "was two days ahead"), (-2, "was two days behind"):
        world = make(THREE).start()
        ana, ben, eve, dan = world.enrol("ana", "ben", "eve", "dan")
        group = ana.create("quay", ben)
        ben.read(group)
        ben.clock.set(days)
        answers = [offline(ben, "add", group, name) for name in ("eve", "dan")]
        ben.clock.set(0)
        ana.must("add", group, "eve")
        ana.must("remove", group, "eve")
        restart_all(world)
        within(60, lambda: not ben.must("status")[0]["queued"])
        ana.say(group, "without her")
        failed = [it["reason"] for it in ben.read(group) if it["kind"] == "failed"]
        holds = [it.code for it in answers] == [4, 4] and ana.members(group) == ["ana", "ben", "dan"] and len(failed) == 1
        statement = f"of two additions queued by a clock that {what}, the one that would undo a removal is refused, and the other made"
        expect("D73", statement, holds and not eve.texts(group), f"{ana.members(group)}; {failed}")


def brief_visitors(make):
    """Nobody stays connected or sends. The leader has long stopped looking for a committer at short intervals."""
    world = make(THREE).start()
    ana, ben, cy, dan = world.enrol("ana", "ben", "cy", "dan")
    groups = {how: ana.create(how, ben, who) for how, who in (("left", cy), ("was off-boarded", dan))}
    for person in ben, cy, dan:
        person.must("groups")
    cy.run("leave", groups["left"], timeout=2)
    world.order("offboard", "dan")
    restart_all(world)
    time.sleep(40)
    for _ in range(2):
        ben.must("groups")
        time.sleep(1)
    for how, group in groups.items():
        members = sorted(it["person"] for it in offline(ben, "show", group).lines[0]["members"])
        expect("D96", f"somebody who {how} is out after two commands that only look", members == ["ana", "ben"], members)
    expect("D96", "and the leaver is told", within(10, lambda: any(it["kind"] == "removed" for it in cy.read(groups["left"]))))


def handles_and_links(make):
    world = make(THREE).start()
    world.enrol("Ian", "Lena")
    taken = [it for it in ("ian", "IAN", "lan", "1an", "lena", "LENA") if world.invite(it).code == 0]
    expect("D34", "no handle differs from another in case alone, or is drawn like one", not taken, taken)
    answer = world.invite("--app", "https://app.example", "ana")
    link, passcode = answer.out.split()[0], answer.out.split("Passcode:")[1].strip()
    codes = [Phone(world, f"thief-{n}").run("enrol", it).code for n, it in enumerate([link, link.split("#")[1]])]
    expect("D97", "a link enrols nobody without its passcode, which is not in it", all(codes) and passcode not in link, codes)


def last_admin_revokes_herself(make):
    world = make(THREE).start()
    ana, ben, cy = world.enrol("ana", "ben", "cy")
    group = ana.create("quay", ben)
    ana.must("add", group, "cy")
    ana.must("policy", group, "--remove", "anyone")
    answer = cy.run("remove", group, "ana", timeout=60)
    expect("D117", "where anyone may remove, a member cannot remove an admin", answer.code == 3 and "ana" in cy.members(group), answer)
    ana.must("devices", "revoke-this")
    restart_all(world)
    answer = ana.run("send", group, "revoked")
    expect("D118", "a device that has revoked itself refuses a message", answer.code == 3, answer)
    cy.say(group, "after")
    expect("D118", "it leaves its groups", ben.members(group) == ["ben", "cy"] and ben.texts(group) == ["after"], ben.members(group))
    answers = [it.run("policy", group, "--add", "admins", timeout=60) for it in (cy, ben)]
    expect("D117", "only the member of longest standing succeeds", [it.code for it in answers] == [3, 0], list(map(str, answers)))


main(seniority, queued_additions, brief_visitors, handles_and_links, last_admin_revokes_herself)
