"""YP6: a backup has no copies of files, so those that the relays no longer keep go with the phone."""

import time

from kit import expect, main
from shared.people import invite, new_phone, pair
from xd_kit import settle, with_passphrase


def lost_phone(make):
    world, ana, ben, group = pair(make)
    (photo := world.folder / "photo").write_bytes(b"a photograph")
    record = ben.must("attach", group, photo)[0]["record"]
    ana.must("save", group, record, world.folder / "first")
    for day in (20, 40, 60):
        world.skip_to(day)
        settle(ana, ben, rounds=1)
    time.sleep(8)
    ana.must("save", group, record, world.folder / "second")
    with_passphrase(ana)
    ana.must("backup", file := world.folder / "ana.backup")
    new = new_phone(world, invite(world, "ana", "--recovery"))
    with_passphrase(new)
    settle(ben, new)
    new.must("restore", file)
    answer = new.run("save", group, record, world.folder / "third")
    expect("YP6", "a file that the lost phone had is on the one that restores its backup", answer.code == 0, answer)


main(lost_phone)
