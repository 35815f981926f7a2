"""VR4: after a restore, `send @PERSON` goes to her new account with no word, and without the user's `disappear` and `--once` keys."""
from zh_kit import *


def story(make, is_lost):
    world = make(["east"]).start()
    (ana,) = world.enrol("ana")
    is_lost and back_up(world)
    (dot,) = world.enrol("dot")
    ana.must("send", "@dot", "--once", "k", "keyed"), dot.must("accept", "@ana"), ana.must("disappear", "@dot", "1h")
    is_lost or back_up(world)
    lose_and_restore(world), connect(ana)
    if is_lost:
        dot = Phone(world, "dot2").enrol(invite(world, "dot"))
    sent = ana.run("send", "@dot", "secret")
    ana.run("send", "@dot", "--once", "k", "keyed"), connect(dot), dot.run("accept", "@ana")
    got = [(it["text"], it["lifetime_s"]) for it in dot.read("@ana") if it.get("text")]
    after = got[[it[0] for it in got].index("secret"):]
    expect("XO6, D59", "her message disappears and the keyed one is not repeated, or she is warned", after == [("secret", 3600)] or sent.error, f"{after}; exit {sent.code}")


main(case("invited_again", story, True), case("control", story, False))
