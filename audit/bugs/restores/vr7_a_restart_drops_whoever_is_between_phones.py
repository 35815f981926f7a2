"""VR7: somebody whose only phone was revoked before the loss loses her place at a restart, though the guide says that she keeps it."""
from zh_kit import *


def story(make, when):
    world, group, ana, ben, eve = crew(make, "ana", "ben", "eve")
    when == "before" and world.order("revoke", eve.device)
    ana.must("send", group, "x"), back_up(world), lose_and_restore(world)
    when == "frozen" and world.order("revoke", eve.device)
    assert "eve" in people(ana, group)
    answer = ana.run("restart", group, plain=True)
    phone = Phone(world, "eve2").enrol(invite(world, "eve", "--another-device"))
    ana.must("send", "quay", "hello"), connect(phone)
    expect("YR3, R3", "her next phone gets the group's messages", all_texts(phone) == ["hello"], f"exit {answer.code}: {answer.out[:140]!r}")


main(case("revoked_before_the_backup", story, "before"), case("control", story, "frozen"))
