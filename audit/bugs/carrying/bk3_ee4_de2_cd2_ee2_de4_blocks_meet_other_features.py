"""BK3: `decline --from` ends another's addition. And blocks and declines where they meet several devices, recoveries, rosters, failovers and floods."""

import time

from kit import THREE, Phone, expect, main, offline, within
from shared.commands import together
from shared.people import Office, gather, invite, link, seats

SIX = "shift at six"


def listed(phone, group):
    return [(it["status"], it["request"] and it["request"]["adder"]["person"]) for it in phone.must("groups") if it["group"] == group]


def recover(world, phone):
    return Phone(world, f"{phone.name}-new").enrol(invite(world, phone.name, "--recovery"))


def a_contact_adds_her_after_him(make):
    world = make(THREE).start()
    for n, case in enumerate(["EE4", "EE4, after a decline", "DE2, the phone is revoked", "DE2, the phone is replaced", "DE4", "EE2"]):
        ana, sam, ben = world.enrol(f"ana{n}", f"sam{n}", f"ben{n}")
        laptop = link(ana, f"laptop{n}")
        gather(ben, "home", ana), laptop.must("status")
        group = gather(ben, "crew", sam)
        if n == 1:
            sam.must("add", group, ana.name), ana.must("decline", group), sam.must("status"), sam.must("add", group, ana.name)
        else:
            ana.must("block", sam.name)
            answers = [sam.run("add", group, ana.name, timeout=60) for _ in range(2)]
            expect("D192", f"{case}: he is refused", all(it.code == 3 and "blocked" in it.error for it in answers), answers[0])
            sam.say(group, "abuse")
        n == 3 and link(ana, f"new{n}").must("devices", "revoke", ana.device)
        n == 5 and world.order("revoke", ana.device)
        ben.must("add", group, ana.name), ben.say(group, SIX)
        n == 2 and world.order("revoke", ana.device)
        found = [it.texts(group) for it in ([laptop] if n in (2, 3, 5) else [laptop, ana])]
        expect("P9", f"{case}: each device has her contact's message alone", all(it == [SIX] for it in found), found)


def a_blocked_member_seats_her_new_phone(make):
    world = make(THREE).start()
    for n, case in enumerate(["he is online", "he only sends", "she was between phones", "his other device sends"]):
        ana, sam = world.enrol(f"ana{n}", f"sam{n}")
        sender = link(sam, f"laptop{n}") if n == 3 else sam
        group = gather(sam, "crew", ana)
        ana.must("block", sam.name), sender.must("status")
        n == 0 and sam.online()
        if n == 2:
            world.order("revoke", ana.device), sam.say(group, "nobody hears")
        new = recover(world, ana)
        sent = sender.run("send", group, SIX, timeout=60)
        expect("P9", f"{case}: he sends and she reads", sent.code == 0 and new.texts(group) == [SIX], (str(sent), listed(new, group)))
        other = sam.must("create", "other")[0]["group"]
        refused = sam.run("add", other, ana.name, timeout=60)
        new.must("unblock", sam.name), sam.must("add", other, ana.name), sam.say(other, SIX)
        expect("P9", f"{case}: CD2, the old phone's block refuses until it is lifted", refused.code == 3 and new.texts(other) == [SIX], refused)


def he_goes_round(make):
    world = make(THREE).start()
    ana, sam, cy, di = world.enrol("ana", "sam", "cy", "di")
    group, old = gather(sam, "crew", cy), sam.must("create", "old")[0]["group"]
    expect("set-up", "an addition is queued", offline(sam, "add", old, "ana").code == 4)
    offline(sam, "send", old, "behind it")
    ana.must("block", "sam")
    answer = sam.run("status", timeout=60)
    expect("D192", "what he queued before the block is refused, and he is told", sam.members(old) == ["sam"] and "blocked" in answer.error, answer)
    expect("D192", "his second device is refused", link(sam, "laptop").run("add", group, "ana", timeout=60).code == 3)
    made = sam.run("create", "new", "ana", "di", timeout=60)
    expect("D192", "`create` seats the rest, and exits with 10", made.code == 10 and len(di.must("requests")) == 1, made)
    world.order("revoke", ana.device)
    code = invite(world, "ana", "--recovery")
    invite(world, "hire")
    added = sam.run("add", group, "ana", "di", "hire", timeout=60)
    shown = sam.must("show", group)[0]
    expect("D192", "her reservation is refused, and the others are made", added.code == 10 and "ana" not in str(shown) and "hire" in str(shown["awaited"]) and "di" in sam.members(group), added)
    alone = sam.run("add", group, "ana", timeout=60)
    expect("D192", "so it is by itself", alone.code == 3 and "blocked" in alone.error, alone)
    again = [sam.run("add", group, "ana", timeout=60) for _ in range(3)] + [sam.run("rotate", group, timeout=60)]
    expect("D192", "repeats are refused, and he can still commit", [it.code for it in again] == [3, 3, 3, 0], list(map(str, again)))
    new = Phone(world, "ana-new").enrol(code)
    cy.online()
    sam_new = recover(world, sam)
    assert within(60, lambda: group in seats(sam_new))
    expect("D192", "his recovered phone is refused", sam_new.run("add", group, "ana", timeout=60).code == 3)
    expect("D192", "she is in none of his groups", not new.must("groups"), new.must("groups"))
    cy.must("add", group, "ana"), cy.say(group, SIX)
    expect("P9", "an accomplice's addition is his own request", new.texts(group) == [SIX] and listed(new, group) == [("member", "cy")], listed(new, group))


def a_roster(make):
    world = make(THREE).start()
    clerk, *people = world.enrol("clerk", *(f"p{n}" for n in range(6)))
    link(people[0], "laptop"), people[0].must("block", "clerk"), people[1].must("block", "clerk")
    world.order("revoke", people[1].device), invite(world, "p1", "--recovery")
    office = Office(world)
    office.write({it: "Night; Day" for it in [*(it.name for it in people), "hire0", "hire1"]})
    for run in ("first", "second"):
        answer = office.apply(clerk, "--yes")
        rows = {it["person"]: it for it in answer.lines[1:]}
        troubled = sorted(name for name, it in rows.items() if it["problems"])
        is_true = all(not rows[it]["added"] and "blocked" in str(rows[it]["problems"]) for it in troubled)
        expect("D192", f"{run} run: only the blockers' rows fail, and say why", troubled == ["p0", "p1"] and is_true and answer.code in ((10,) if run == "first" else (3, 10)), (answer.code, rows["p0"], rows["p1"]))
    shown = [clerk.must("show", it)[0] for it in seats(clerk)]
    expect("D192", "the others are in both groups", [(len(it["members"]), len(it["awaited"])) for it in shown] == [(5, 2)] * 2)


def races(make):
    world = make(THREE).start()
    sam, = world.enrol("sam", region="west")
    ana, = world.enrol("ana")
    laptop = link(ana, "laptop")
    for n in range(18):
        group, order = sam.must("create", f"g{n}")[0]["group"], "unblock" if n % 2 else "block"
        node = world.nodes[n // 3 % 3]
        steps = [lambda: sam.run("add", group, "ana", timeout=90), lambda: ana.run(order, "sam", timeout=90), lambda: n % 3 == 0 and node.kill()]
        delays = [n % 4 * 0.03, n % 5 * 0.03, 0.1]
        added, ordered, _ = together(lambda it: (time.sleep(it[0]), it[1]())[1], zip(delays, steps))
        world.start(), sam.say(group, SIX)
        count = sam.members(group).count("ana")
        found = [it.texts(group) for it in (ana, laptop)]
        is_true = added.code == {0: 3, 1: 10, 2: 0}[count] and found.count([SIX]) == count and ordered.code == 0
        expect("P9", f"race {n} with `{order}`: the answer is true, and each seat is shown", is_true, (str(added), count, found))
        count and ana.run("decline", group, timeout=60), count and laptop.run("decline", group, timeout=60)
        if order == "block":
            expect("D192", f"race {n}: afterwards he is refused", sam.run("create", f"h{n}", "ana", timeout=60).code in (3, 10))


def declines(make):
    world = make(THREE).start()
    cases = ["the laptop sleeps", "it has accepted", "it has written", "queued, and the laptop accepts", "queued, and a contact adds her again", "queued, and she links a tablet", "the laptop's decline is older", "a contact adds her at once", "she recovers"]
    for n, case in enumerate(cases):
        ana, sam, ben = world.enrol(f"ana{n}", f"sam{n}", f"ben{n}")
        laptop = link(ana, f"laptop{n}")
        gather(ben, "home", ana), laptop.must("status")
        group = gather(sam, "crew", ben)
        sam.must("add", group, ana.name), sam.say(group, "first"), ana.must("status")
        n == 1 and laptop.must("accept", group)
        n == 2 and laptop.say(group, "hello")
        n == 6 and (laptop.must("status"), offline(laptop, "decline", group))
        if n in (3, 4, 5):
            assert offline(ana, "decline", group).code == 4
            n == 3 and laptop.must("accept", group)
            n == 4 and (sam.must("remove", group, ana.name), ben.must("add", group, ana.name))
            n == 5 and link(laptop, f"tablet{n}").must("status")
            ana.must("status")
        else:
            ana.must("decline", group)
        if n == 8:
            ana = laptop = recover(world, ana)
        n in (6, 7) and ben.must("add", group, ana.name)
        laptop.must("status"), ben.say(group, SIX)
        found = [SIX in it.texts(group) for it in (ana, laptop)]
        wanted = [n in (4, 6, 7), n in (1, 2, 3, 4, 6, 7)]
        detail = found, [listed(it, group) for it in (ana, laptop)], ben.members(group)
        expect("P9", f"{case}: the right devices stay", found == wanted, detail)
        n not in (6, 8) and expect("P9", f"{case}: the laptop keeps what it was sent", "first" in laptop.texts(group))
        if not all(wanted):
            ben.must("add", group, f"ana{n}"), ben.say(group, "again")
            expect("P9", f"{case}: a later addition reaches both", all("again" in it.texts(group) for it in (ana, laptop)), [listed(it, group) for it in (ana, laptop)])


def a_flood(make):
    world = make(THREE).start()
    ana, sam, cy = world.enrol("ana", "sam", "cy")
    laptop = link(ana, "laptop")
    kept = sam.create("kept", ana)
    laptop.must("accept", kept)
    junk = [cy.create(f"junk {n}", ana) for n in range(45)]
    wanted = gather(cy, "wanted")
    dot, = world.enrol("dot")
    cy.must("add", wanted, "dot"), dot.must("accept", wanted), dot.must("add", wanted, "ana"), dot.say(wanted, SIX)
    ana.must("block", "cy")
    answer = ana.run("decline", "--from", "cy", timeout=60)
    expect("D192", "all of his are declined, and no other", answer.code == 0 and sorted(it["group"] for it in answer.lines) == sorted(junk), (len(answer.lines), answer.code, answer.seconds))
    cy.online()
    expect("D192", "none of her devices is left in them", within(90, lambda: all(cy.members(it) == ["cy"] for it in junk[::4])))
    for name, it in dict(phone=ana, laptop=laptop).items():
        expect("P9", f"the {name} has the others", it.texts(wanted) == [SIX] and {kept, wanted} <= seats(it), it.texts(wanted))
    answer = laptop.run("decline", "--from", "cy", timeout=60)
    expect("D192", "the laptop clears its list", answer.code == 0 and len(laptop.must("requests")) == 1, (len(answer.lines), answer.seconds, len(laptop.must("requests"))))


def a_contact_adds_her_behind_a_paused_request(make):
    world = make(THREE).start()
    for n, case in enumerate(["she had joined it", "she had not opened it"]):
        ana, sam, ben = world.enrol(f"ana{n}", f"sam{n}", f"ben{n}")
        gather(ben, "home", ana)
        group = gather(sam, "crew", ben)
        heavy = sam.create("heavy", ana) if n else (sam.must("add", group, ana.name), group)[1]
        sam.say(heavy, *["x" * 60000] * 170), ana.must("status")
        n and (sam.must("add", group, ana.name), sam.say(group, "abuse"))
        sam.must("remove", group, ana.name), ben.must("add", group, ana.name), ben.say(group, SIX)
        ana.must("status")
        before = listed(ana, group)
        ana.must("decline", "--from", sam.name), ben.say(group, "later")
        expect("P9", f"{case}: declining all of his leaves her contact's addition", ana.texts(group)[-2:] == [SIX, "later"], (before, ben.members(group)))


def places(make):
    world = make(THREE).start()
    sam, ana, bea, clerk = world.enrol("sam", "ana", "bea", "clerk")
    code, group = invite(world, "hire"), sam.must("create", "crew")[0]["group"]
    sam.must("add", group, "hire")
    hire = Phone(world, "hire").enrol(code)
    hire.must("block", "sam")
    sent = sam.run("send", group, SIX, timeout=60)
    expect("P9", "a place that he reserved before the block is his request", sent.code == 0 and hire.texts(group) == [SIX] and listed(hire, group) == [("member", "sam")], sent)

    laptop, tablet = link(ana, "laptop"), link(ana, "tablet")
    group = sam.create("second", ana)
    [it.must("status") for it in (ana, laptop, tablet)]
    offline(ana, "decline", group), offline(tablet, "decline", group), laptop.must("accept", group)
    ana.must("status"), tablet.must("status"), sam.say(group, SIX)
    expect("P9", "two declines leave the device that accepted", laptop.texts(group) == [SIX], sam.members(group))
    ana.must("block", "sam")
    new = recover(world, ana)
    sam.say(group, "later")
    expect("P9", "and its replacement has the group", new.texts(group) == ["later"], listed(new, group))

    office = Office(world)
    office.write(dict(bea="Night"))
    office.apply(clerk, "--yes"), bea.must("block", "clerk")
    link(bea, "bea-laptop")
    answer = office.apply(clerk, "--yes")
    expect("D192", "a roster has no problem with a blocker who is in already", answer.code == 0, answer)


main(places, a_contact_adds_her_behind_a_paused_request, a_contact_adds_her_after_him, a_blocked_member_seats_her_new_phone, he_goes_round, a_roster, races, declines, a_flood)
