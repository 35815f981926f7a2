"""EH1, XF4: a phone that restored a backup showed what had been deleted since, and the old words of what had been edited."""

import os
from pathlib import Path

from kit import Phone, expect, main
from shared.people import invite, new_phone, pair
from xd_kit import held, settle, with_passphrase


def story(make, only_admins_post):
    world, ana, ben, group = pair(make)
    old = Phone(world, "cleo")
    old.command[0] = Path(os.environ["HAWSER_LAST"]) / "hawser"
    old.enrol(invite(world, "cleo"))
    ana.must("add", group, "cleo")
    mistake, code, _ = (it["record"] for it in ana.say(group, "mistake", "code 4411", "kept"))
    if only_admins_post:
        ana.must("policy", group, "--post", "admins")
    with_passphrase(ben)
    ben.must("backup", file := world.folder / "ben.backup")
    ana.must("delete", group, mistake)
    ana.must("edit", group, code, "code 9035")
    new = new_phone(world, invite(world, "ben", "--recovery"))
    with_passphrase(new)
    settle(ana, new)
    new.must("restore", file)
    settle(ana, new, rounds=1)
    listed = new.run("read", group, "--all").out
    expect("EH1", "the deleted message is gone", "mistake" not in listed and held(new, group) == ["kept"], held(new, group))
    expect("XF4", "a notice has taken the old words' place", "4411" not in listed and "was edited after your backup" in listed)
    expect("EH1", "the last release takes no notice", not old.troubles(group) and len(old.texts(group)) == 2, old.texts(group))


def anyone_posts(make):
    story(make, False)


def only_admins_post(make):
    story(make, True)


main(anyone_posts, only_admins_post)
