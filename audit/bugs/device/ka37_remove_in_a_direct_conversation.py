"""KA37: `remove` ended a direct conversation, and one `leave` printed three failures."""

from kit import expect, main
from shared.people import pair
from xd_kit import link, settle
from zc_kit import directs


def remove(make):
    _, ana, ben, _ = pair(make)
    ana.say("@ben", "hello")
    answer = ana.run("remove", "@ben", "ben")
    states = [it[1] for it in directs(ben)]
    expect("KA37", "`remove` is refused, and the conversation goes on", (answer.code, states) == (3, ["open"]), answer)


def leave(make):
    _, ana, ben, _ = pair(make)
    ana.say("@ben", "hello")
    laptop = link(ana, "laptop", share=False)
    laptop.run("send", "@ben", "queued", timeout=2)
    said = laptop.run("leave", "@ben", timeout=2).error
    settle(ana, ben)
    said += "".join(laptop.run("status").error for _ in range(2))
    expect("KA37", "one message fails once", said.count("a message that was queued") == 1 and "declined" not in said, said)


main(remove, leave)
