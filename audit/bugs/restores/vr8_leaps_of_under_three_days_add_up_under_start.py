"""VR8: under `hawser start`, leaps of under three days add up, so a clock that runs away for seconds ends all invitations for good."""
from zh_kit import *
from xu_kit import Laptop


def story(make, pause, *steps):
    laptop = Laptop(make)
    you, ben = laptop.enrol("you", laptop.start()["code"]), laptop.enrol("ben")
    group = gather(you, "quay", ben)
    for days in *steps, 0:
        laptop.clock.set(days), time.sleep(pause if days == steps[0] else 3)
    you.say(group, "hello")
    ahead = [round((it["time_ms"] / 1000 - time.time()) / 86400) for it in ben.read(group) if it.get("text")]
    expect("R169", "a message is dated at most three days ahead", ahead[0] <= 3, f"{ahead} days ahead")
    answer = Phone(laptop, "dan").run("enrol", laptop.hawser("invite", "dan").out.strip())
    expect("R169", "a new invitation works", answer.code == 0, answer.code and answer)


main(case("steps", story, 3, 2, 4, 6, 8, 10), case("minutes_apart", story, 210, 2, 4), case("control", story, 3, 10))
