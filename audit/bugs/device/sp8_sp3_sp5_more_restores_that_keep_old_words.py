"""SP8: her edit that waited offline did not correct her restored phone. SP3: a question went with the device that was to ask it. SP5: she could not change an outdated message."""

from kit import expect, main, offline
from uw_kit import pair, recover
from xd_kit import held, link, settle


def edited_offline(make):
    world, ana, ben, group = pair(make)
    laptop = link(ana, "laptop")
    record = ana.say(group, "code 1")[0]["record"]
    settle(laptop, ana)
    ana.must("edit", group, record, "code 2")
    ana.must("backup", world.folder / "backup")
    offline(laptop, "edit", group, record, "code 3")
    settle(laptop, ben)
    now = held(recover(world, "ana", ben), group)
    expect("SP8", "the old words are gone", held(ben, group) == ["code 3"] and now == [], now)


def restored_on_a_stopgap(make):
    world, ana, ben, group = pair(make)
    code, mistake, _ = (it["record"] for it in ana.say(group, "code 4411", "mistake", "kept"))
    ben.must("backup", world.folder / "backup")
    ana.must("edit", group, code, "code 9035")
    ana.must("delete", group, mistake)
    stopgap = recover(world, "ben")
    phone = link(stopgap, "phone", share=False)
    stopgap.run("devices", "share", phone.device)
    settle(phone, stopgap)
    stopgap.run("devices", "revoke-this")
    settle(ana, phone, rounds=4)
    expect("SP3", "the old words are gone", held(phone, group) == ["kept"], held(phone, group))


def changed_again(make):
    world, ana, ben, group = pair(make)
    first, second = (it["record"] for it in ben.say(group, "one", "two"))
    ben.must("backup", world.folder / "backup")
    for record in first, second:
        ben.must("edit", group, record, "new")
    new = recover(world, "ben", ana)
    for words in ("delete", group, first), ("react", group, second, "+"), ("edit", group, second, "again"):
        answer = new.run(*words)
        expect("SP5", f"he can {words[0]}", answer.code == 0, answer)
    expect("SP5", "both read alike", held(new, group) == held(ana, group) == ["again"], held(new, group))


main(edited_offline, restored_on_a_stopgap, changed_again)
