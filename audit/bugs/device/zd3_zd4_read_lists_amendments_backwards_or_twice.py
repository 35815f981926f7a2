"""ZD3: read lists an imported edit before an older one. ZD4: a restore after the limit lists a reaction twice.

Run from the repository's root, with PYTHONPATH=audit/bugs:audit/promises:audit/bugs/device: python3 zd3_zd4_read_lists_amendments_backwards_or_twice.py BIN_DIR [CASE...]
"""

from kit import expect, main
from shared.people import pair
from xd_kit import link, settle, with_passphrase


def backwards(make, is_out=True):
    world, ana, ben, group = pair(make)
    record = ben.say(group, "gate 1")[0]["record"]
    settle(ana)
    laptop = link(ana, "laptop")
    settle(laptop, ana)
    ben.must("edit", group, record, "gate 2")
    settle(ana, laptop)
    if is_out:
        laptop.must("leave", group)
        settle(ben, ana)
    ben.must("edit", group, record, "gate 3")
    settle(ana)
    ana.must("devices", "share", laptop.device)
    settle(laptop, ana)
    edits = [it["text"] for it in laptop.read(group) if it["kind"] == "edit"]
    expect("ZD3", ("" if is_out else "control: ") + "the last edit that `read` lists is the one that stands", edits[-1] == "gate 3", edits)


def control_never_out(make):
    backwards(make, False)


def twice(make, limit="1MB"):
    world, ana, ben, group = pair(make)
    first, second = (it["record"] for it in ben.say(group, "first", "second"))
    ben.say(group, *["x" * 1000] * 1200)
    ben.must("react", group, first, "👍")
    ben.must("edit", group, second, "edited")
    settle(ana)
    with_passphrase(ana)
    ana.must("backup", world.folder / "backup")
    ana.must("storage", "--limit", limit)
    ana.must("storage", "--limit", "none")
    said = ana.must("restore", world.folder / "backup")[0]
    reactions = [it["record"] for it in ana.read(group) if it["kind"] == "reaction"]
    expect("ZD4", ("control: " if limit == "none" else "") + "a reaction is listed once", len(reactions) == 1, f"{said}; records {reactions}")


def control_no_limit(make):
    twice(make, "none")


main(control_never_out, backwards, control_no_limit, twice)
