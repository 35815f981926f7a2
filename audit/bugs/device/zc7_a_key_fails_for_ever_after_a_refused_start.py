"""ZC7: a refused start leaves a dead generation on the device. Once that generation really begins, its `--once` key is stuck."""

from kit import expect, main
from shared.people import pair
from zc_kit import heard, link, settle


def story(make, label, begins_on_laptop):
    _, ana, ben, _ = pair(make)
    ana.say("@ben", "hello"), ben.say("@ana", "hello")
    laptop = link(ana, "laptop", share=False)
    laptop.must("direct", "ben")
    laptop.run("leave", "@ben", timeout=2)
    first = laptop.run("send", "--once", "k", "@ben", "report")
    for it in ana, laptop, ben:
        it.run("status", timeout=5)
    if not begins_on_laptop:
        ben.say("@ana", "again")
        settle(laptop)
        laptop.say("@ben", "other words")
    codes = [laptop.run("send", "--once", "k", "@ben", "report") for _ in range(3)]
    got = heard(ben, "ana").count("report")
    expect("ZC7", f"{label}a repeat delivers what was refused (exit {first.code})", got == 1, f"he has it {got} times; {codes[-1]}")


def he_begins_it(make):
    story(make, "", False)


def control(make):
    story(make, "control, the repeat begins the next: ", True)


main(control, he_begins_it)
