"""RP2: a group that was once declined never takes a backup. RP3: the storage limit drops a deletion with its message.

Run from the repository's root: python3 rp2_rp3_a_decline_bars_a_backup_and_a_limit_drops_a_deletion.py BIN_DIR [CASE...]
"""

from kit import expect, main
from shared.people import pair
from xd_kit import held, link, settle, with_passphrase


def declined_then_restored(make, declines=True):
    world, old, _, _ = pair(make)
    (cy,) = world.enrol("cy")
    with_passphrase(old)
    group = cy.create("dock", old)
    cy.say(group, "Berth 4")
    settle(old)
    old.must("accept", group)
    old.must("backup", world.folder / "backup")
    old.must("leave", group)
    new = link(old, "new")
    old.must("devices", "revoke-this")
    with_passphrase(new)
    settle(cy, new)
    cy.must("add", group, "ana")
    settle(new)
    new.must("read", group)
    if declines:
        new.must("decline", group)
        settle(cy)
        cy.must("add", group, "ana")
        settle(new)
    new.must("accept", group)
    said = new.must("restore", world.folder / "backup")[0]
    expect("RP2", ("" if declines else "control: ") + "a group that she has accepted takes its backup", held(new, group) == ["Berth 4"], f"restore said {said}")


def control_with_no_decline(make):
    declined_then_restored(make, False)


def trimmed_after_the_deletion(make, limit="1MB"):
    world, old, ben, group = pair(make)
    record = ben.say(group, "Sent by mistake")[0]["record"]
    with_passphrase(old)
    settle(old)
    old.must("backup", world.folder / "backup")
    ben.must("delete", group, record)
    settle(old)
    old.must("storage", "--limit", limit)
    ben.say(group, *["x" * 1000] * 1500)
    settle(old)
    new = link(old, "new")
    with_passphrase(new)
    new.must("restore", world.folder / "backup")
    settle(old, new, rounds=4)
    expect("RP3", ("" if limit != "none" else "control: ") + "a deletion outlasts the storage limit", "Sent by mistake" not in held(new, group), [it[:20] for it in held(new, group)[:2]])


def control_with_no_limit(make):
    trimmed_after_the_deletion(make, "none")


main(control_with_no_decline, declined_then_restored, control_with_no_limit, trimmed_after_the_deletion)
