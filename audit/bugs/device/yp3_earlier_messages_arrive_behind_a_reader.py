"""YP3: earlier messages are listed before all that a device has read itself, so `read --after` never prints them."""

from kit import expect, main
from shared.people import pair
from xd_kit import link, settle, texts, with_passphrase


def restored_later(make):
    world, ana, ben, group = pair(make)
    ben.say(group, "earlier")
    with_passphrase(ana)
    ana.must("backup", file := world.folder / "ana.backup")
    new = link(ana, "laptop", share=False)
    with_passphrase(new)
    ben.must("add", group, "ana")
    ben.say(group, "later")
    settle(new)
    first = new.must("read", group, "--after", "0")
    assert texts(first) == ["later"], first
    new.must("restore", file)
    rest = new.must("read", group, "--after", first[-1]["position"])
    expect("YP3", "a reader that resumes gets every message once", texts(rest) == ["earlier"], texts(rest))


main(restored_later)
