"""ZD1: declining an addition erases the restored history of an earlier membership, and a restore then refuses it.

Run from the repository's root, with PYTHONPATH=audit/bugs:audit/promises:audit/bugs/device: python3 zd1_a_decline_erases_restored_history.py BIN_DIR [CASE...]
"""

from kit import Phone, expect, main
from shared.people import invite, pair
from xd_kit import held, settle, with_passphrase


def declined(make, replaces_phone=True):
    world, ana, ben, group = pair(make)
    ben.say(group, "one", "two")
    settle(ana)
    ana.must("leave", group)
    settle(ben)
    with_passphrase(ana)
    ana.must("backup", world.folder / "backup")
    if replaces_phone:
        old, ana = ana, Phone(world, "new").enrol(invite(world, "ana", "--another-device"))
        old.must("devices", "revoke-this")
        with_passphrase(ana)
        ana.must("restore", world.folder / "backup")
    assert held(ana, group) == ["one", "two"]
    ben.must("add", group, "ana")
    settle(ana)
    ana.must("decline", group)
    kept = lambda: [it["text"] for it in ana.run("search", group).lines if "text" in it] == ["one", "two"]
    which = "" if replaces_phone else "control: "
    expect("ZD1", f"{which}declining keeps the history of an earlier membership", kept())
    answer = ana.run("restore", world.folder / "backup")
    expect("ZD1", f"{which}it is there after another restore", kept(), answer)


def control(make):
    declined(make, False)


main(control, declined)
