#!/usr/bin/env python3
"""WC4: a device that awaits its seat in a direct conversation links another, and both say for ever that history is on its way.

The control has written nothing to that person.
"""
from wc_kit import crew, link, settle, words
from kit import Phone, expect, main, note


def story(make, writes):
    world, _, ana, ben = crew(make, "ana", "ben")
    ana.say("@ben", "hello")
    laptop = Phone(world, "laptop")
    laptop.device = laptop.must("enrol", ana.must("devices", "link", "--no-wait")[0]["code"])[0]["device"]
    laptop.say(laptop.create("notes", ben), "one")
    if writes:
        assert laptop.run("send", "@ben", "from the laptop", timeout=3).code == 4
    tablet = link(laptop, "tablet")
    is_owed = lambda: settle(ana, ben, laptop, tablet) or [it.name for it in (laptop, tablet) if "on their way" in it.run("status", timeout=5).error]
    owed = is_owed()
    note("the tablet has, of the other group:", words(tablet, "notes"))
    if owed:
        ana.run("devices", "share", laptop.device)
        note("once the first phone has shared with the laptop:", is_owed())
    return not owed and tablet.shared.code in (0, 10), f"share: {tablet.shared}; still said on {owed}"


def unseated(make):
    expect("Q116 R88", "the exchange of history ends", *story(make, True))


def control(make):
    expect("Q116 R88", "control: the giver awaits no seat", *story(make, False))


main(unseated, control)
