"""VP1: her own deletions and edits come back. VP2: so does a deletion whose author has changed phones. VP3: a later edit is never shown."""

from kit import expect, main
from shared.people import invite, new_phone
from xd_kit import held, link, settle, with_passphrase


def start(make, backer, is_direct=False):
    """Ana writes, somebody makes a backup, and Ana deletes one message and edits another."""
    world = make(["east"]).start()
    ana, ben = world.enrol("ana", "ben")
    group = ana.must("send", "@ben", "hi")[0]["group"] if is_direct else ana.create("quay", ben)
    ben.must("accept", group)
    mistake, code, _ = (it["record"] for it in ana.say(group, "mistake", "code 4411", "kept"))
    with_passphrase(ana, ben)
    dict(ana=ana, ben=ben)[backer].must("backup", world.folder / "backup")
    ana.must("delete", group, mistake)
    ana.must("edit", group, code, "code 9035")
    return world, ana, ben, group, code


def restore(world, name, other):
    new = new_phone(world, invite(world, name, "--recovery"))
    with_passphrase(new)
    settle(other, new)
    new.must("restore", world.folder / "backup")
    settle(other, new, rounds=3)
    return new


def check(id, label, phone, group):
    now = held(phone, group)
    expect(id, f"{label}: the old words are gone", not {"mistake", "code 4411"} & set(now), now)


def control(make):
    world, ana, _, group, _ = start(make, "ben")
    check("VP1 VP2", "control, another's backup", restore(world, "ben", ana), group)


def own_in_a_group(make, is_direct=False):
    world, _, ben, group, _ = start(make, "ana", is_direct)
    check("VP1", "her own messages", restore(world, "ana", ben), group)


def own_in_a_direct_conversation(make):
    own_in_a_group(make, True)


def author_has_changed_phones(make):
    world, ana, _, group, _ = start(make, "ben")
    second = link(ana, "second")
    settle(second, ana)
    ana.must("devices", "revoke-this")
    check("VP2", "the author has a new phone", restore(world, "ben", second), group)


def edited_again(make):
    world, ana, _, group, code = start(make, "ben")
    new = restore(world, "ben", ana)
    ana.must("edit", group, code, "code 7777")
    shown = new.run("read", group, "--new").out + new.run("read", group, "--all").out
    expect("VP3", "`read --json` has an edit that was made while it was a member", "7777" in shown)
    expect("VP3", "so has `search`", "code 7777" in held(new, group), held(new, group))


main(control, own_in_a_group, own_in_a_direct_conversation, author_has_changed_phones, edited_again)
