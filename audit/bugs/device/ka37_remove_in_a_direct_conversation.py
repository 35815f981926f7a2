"""KA37: `remove` ended a direct conversation."""

from kit import expect, main
from shared.people import pair
from zc_kit import directs


def remove(make):
    _, ana, ben, _ = pair(make)
    ana.say("@ben", "hello")
    answer = ana.run("remove", "@ben", "ben")
    states = [it[1] for it in directs(ben)]
    expect("KA37", "`remove` is refused, and the conversation goes on", (answer.code, states) == (3, ["open"]), answer)


main(remove)
