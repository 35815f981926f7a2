"""TH1: a linked or restored device listed the earlier messages of a direct conversation's later group first."""

from kit import expect, main
from shared.people import invite, new_phone
from xd_kit import link, settle, texts, with_passphrase

WORDS = ["first", "second", "third"]


def three_generations(make):
    world = make(["east"]).start()
    ana, ben = world.enrol("ana", "ben")
    for words in WORDS:
        group = ben.must("send", "@ana", words)[0]["group"]
        ana.must("accept", group)
        settle(ana, ben, rounds=1)
        if words != WORDS[-1]:
            ben.must("leave", group)
            settle(ana, ben)
    return world, ana, ben


def check(label, phone):
    found = texts(phone.must("read", "@ben", "--after", "0"))
    expect("TH1", f"{label} has them in their sender's order", found == WORDS, found)


def linked(make):
    _, ana, _ = three_generations(make)
    check("control: the first phone", ana)
    settle(laptop := link(ana, "laptop"))
    check("a linked device", laptop)


def restored(make):
    world, ana, ben = three_generations(make)
    with_passphrase(ana)
    ana.must("backup", file := world.folder / "backup")
    with_passphrase(new := new_phone(world, invite(world, "ana", "--recovery")))
    settle(ben, new)
    new.must("restore", file)
    check("a restored phone", new)


main(linked, restored)
