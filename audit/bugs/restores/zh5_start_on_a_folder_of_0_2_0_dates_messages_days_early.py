"""ZH5: `hawser start` on a folder that 598afa08 made dates messages days early after any stop of over a day."""
from zh_kit import *
import xu_kit


def story(make, is_old, hours=64):
    laptop, new = xu_kit.Laptop(make), kit.HAWSER
    xu_kit.HAWSER = kit.HAWSER = OLD if is_old else new
    you, ben = laptop.enrol("you", laptop.start()["code"]), laptop.enrol("ben")
    group = gather(you, "quay", ben)
    you.say(group, "friday"), laptop.stop()
    xu_kit.HAWSER = kit.HAWSER = you.command[0] = ben.command[0] = new
    laptop.start(), time.sleep(3), note("first start says", repr(laptop.error.read_text())), laptop.stop()
    for _ in range(2):
        laptop.set_clock(hours), laptop.start(), time.sleep(3), laptop.stop()
    laptop.start(), time.sleep(2), you.say(group, "monday")
    read = [it for it in ben.read(group) if it.get("text")]
    expect("P9", "nothing expires by that clock", [it["text"] for it in read] == ["friday", "monday"], read)
    early = [round(hours + (time.time() - it["time_ms"] / 1000) / 3600) for it in read[-1:]]
    expect("R169", "after a weekend a message has the right time", early == [0], f"{early} h early; {laptop.error.read_text()[-190:]!r}")


main(case("upgraded", story, True), case("forty_days", story, True, 960), case("control", story, False))
