"""VP4: a phone that links a tablet after a restore, before the author connects, gets no corrections until she writes. VP8: the tablet never gets the edit's."""

from kit import expect, main, note
from shared.people import invite, new_phone
from xd_kit import held, link, settle, with_passphrase


def story(make, label, between):
    world = make(["east"]).start()
    ana, ben = world.enrol("ana", "ben")
    group = ana.create("quay", ben)
    ben.must("accept", group)
    ben.say(group, "hello")
    mistake, code, _ = (it["record"] for it in ana.say(group, "mistake", "code 4411", "kept"))
    with_passphrase(ben)
    ben.must("backup", file := world.folder / "backup")
    ana.must("delete", group, mistake)
    ana.must("edit", group, code, "code 9035")
    new = new_phone(world, invite(world, "ben", "--recovery"))
    with_passphrase(new)
    settle(ana, new)
    before = new.say(group, "back")[0]["record"]
    new.must("restore", file)
    tablet = between(new, group)
    note("records", before, new.say(group, "x")[0]["record"])
    phones = [it for it in (new, tablet) if it]
    settle(ana, *phones, rounds=3)
    note("then", new.say(group, "y")[0]["record"])
    for it in phones:
        now = held(it, group)
        expect("VP4", f"{label}: the old words are gone from the {'phone' if it is new else 'tablet'}", not {"mistake", "code 4411"} & set(now), now)
    ana.say(group, "the author writes")
    settle(ana, *phones)
    for it in phones:
        now = held(it, group)
        expect("VP8", f"{label}: once she has written, they are gone from the {'phone' if it is new else 'tablet'}", not {"mistake", "code 4411"} & set(now), now)


def control(make):
    story(make, "control", lambda new, group: None)


def linked(make):
    story(make, "linked", lambda new, group: link(new, "tablet"))


def two_days_later(make):
    story(make, "two days later", lambda new, group: new.world.skip_to(2, rest=1))


main(control, linked, two_days_later)
