"""VR2: somebody who once declined or left, and was added again before the loss, is taken out of the restarted group by her own device."""
from zh_kit import *


def story(make, has_restore, how):
    world = make(["east"]).start()
    ana, ben, eve = world.enrol("ana", "ben", "eve")
    group = ana.create("quay", ben, eve)
    ben.must("accept", group)
    how == "leave" and eve.must("accept", group)
    eve.must(how, group), connect(ana, ana)
    assert people(ana, group) == ["ana", "ben"]
    ana.must("add", group, "eve")  # Eve's phone is off.
    if has_restore:
        back_up(world), lose_and_restore(world)
        group = restart(ana, group)
    assert "eve" in people(ana, group)
    ana.must("send", group, "hello"), connect(eve, ana, eve)
    answer = eve.run("accept", group)
    expect("P9, D42", "she can accept, and reads what was confirmed while she was a member", all_texts(eve) == ["hello"], f"accept: {answer.code}; members: {people(ana, group)}")


main(case("declined", story, True, "decline"), case("control_no_restore", story, False, "decline"), case("left", story, True, "leave"), case("control_left_no_restore", story, False, "leave"))
