"""ZH4: three seconds of a wrong clock, while `hawser start` runs, put the federation's time 100 days ahead for good."""
from zh_kit import *
from xu_kit import Laptop


def story(make, days):
    laptop = Laptop(make)
    you, ben = laptop.enrol("you", laptop.start()["code"]), laptop.enrol("ben")
    group = gather(you, "quay", ben)
    laptop.clock.set(days), time.sleep(3), laptop.clock.set(0), time.sleep(3)
    laptop.stop(), laptop.start()
    you.say(group, "hello")
    ahead = [round((it["time_ms"] / 1000 - time.time()) / 86400) for it in ben.read(group) if it.get("text")]
    said = [it.read_text() for it in laptop.folder.glob("error-*")]
    expect("R169", "a message has the right date", ahead == [0], f"{ahead} days ahead; start said {said}")
    answer = Phone(laptop, "dan").run("enrol", laptop.hawser("invite", "dan").out.strip())
    expect("R169", "a new invitation works", answer.code == 0, answer.code and answer)


main(case("glitch", story, 100), case("control", story, 0))
