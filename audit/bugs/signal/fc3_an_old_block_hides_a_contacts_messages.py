"""FC3: after a recovery an old block keeps her in a group unseen, so a contact's addition does nothing."""

from common import THREE, Phone, expect, main, within


def play(make, is_replaced, statement):
    world = make(THREE).start()
    ana, friend, stranger = world.enrol("ana", "friend", "stranger")
    home = friend.create("home", ana)
    ana.must("accept", home), ana.must("block", "stranger")
    crew = stranger.create("crew", friend)
    friend.must("accept", crew)
    friend.online(), stranger.online()
    if is_replaced:
        ana = Phone(world, "new").enrol(world.invite("ana", "--recovery").out.strip())
        within(20, lambda: ana.must("groups"))
    ana.say(home, "hello"), ana.online()
    stranger.must("add", crew, "ana")
    within(15, lambda: "ana" not in stranger.members(crew))
    added = friend.run("add", crew, "ana")
    friend.say(crew, "shift at six")
    arrives = within(15, lambda: "shift at six" in ana.run("read", crew, "--all").out)
    expect("P9", f"{statement}: a contact adds her, and his message arrives", arrives, added)


def replaced(make):
    play(make, True, "on a new phone")


def control(make):
    play(make, False, "control, on the same phone")


main(replaced, control)
