"""YP5: on a device that awaits its seat in a direct conversation, one message and a `leave` end as three failures."""

from kit import expect, main
from shared.people import pair
from xd_kit import link, settle


def leave(make):
    _, ana, ben, _ = pair(make)
    ana.say("@ben", "hello")
    laptop = link(ana, "laptop", share=False)
    laptop.run("send", "@ben", "queued", timeout=2)
    said = laptop.run("leave", "@ben", timeout=2).error
    settle(ana, ben)
    said += "".join(laptop.run("status").error for _ in range(2))
    expect("YP5", "only the message fails", said.count("has failed") == 1, said)


main(leave)
