"""ZG1: history that is passed on for a group which the third device has left is owed for ever, and every `share` from there exits with 4."""
import time
from kit import expect, main
from shared.people import gather
from xd_kit import settle
from zg_kit import link, start

def scene(make, leaves):
    _, ana, ben, _ = start(make)
    laptop = link(ana, "laptop"); tablet = link(laptop, "tablet"); settle(ana, laptop, tablet)
    crane = gather(ben, "crane", ana); settle(ana, laptop, tablet)
    for it in [laptop, tablet][: 1 + leaves]: it.must("leave", crane)
    settle(ben, ana); ben.say(crane, "x")
    ana.must("devices", "share", laptop.device)
    settle(ana, laptop, tablet, rounds=3)
    for it in (ana, ben, laptop, tablet): it.run("status")
    which = "" if leaves else "control: "
    said = [it.run("status").error for it in (laptop, tablet)]
    expect("R88", which + "with every device online in turn, nothing is still on its way", not any("on their way" in it for it in said), said)
    shared = tablet.run("devices", "share", link(tablet, "fourth", share=False).device)
    expect("R83", which + "the tablet can link another device", shared.code == 0, shared)
def control(make): scene(make, False)
def left(make): scene(make, True)
main(control, left)
