"""ZH5: `hawser start` on a folder that 598afa08 made dates messages days early after any stop of over a day."""
from zh_kit import *
import xu_kit


def story(make, is_old):
    laptop, new = xu_kit.Laptop(make), kit.HAWSER
    xu_kit.HAWSER = kit.HAWSER = OLD if is_old else new
    you, ben = laptop.enrol("you", laptop.start()["code"]), laptop.enrol("ben")
    group = gather(you, "quay", ben)
    laptop.stop()
    xu_kit.HAWSER = kit.HAWSER = you.command[0] = ben.command[0] = new
    laptop.start(), time.sleep(3), note("first start says", repr(laptop.error.read_text())), laptop.stop()
    laptop.set_clock(64), laptop.start(), time.sleep(2), you.say(group, "monday")
    early = [round(64 + (time.time() - it["time_ms"] / 1000) / 3600) for it in ben.read(group) if it.get("text")]
    expect("R169", "after a weekend a message has the right time", early == [0], f"{early} h early; {laptop.error.read_text()[-190:]!r}")


main(case("upgraded", story, True), case("control", story, False))
