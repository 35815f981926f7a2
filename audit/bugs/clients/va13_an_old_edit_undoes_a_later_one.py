"""An edit that was queued offline undoes a later, confirmed edit from its author's other device, and nobody is told."""

from common import Phone, expect, main, offline, pair


def two_devices(make):
    world, ana, ben, group = pair(make)
    laptop = Phone(world, "laptop").enrol(ana.must("devices", "link", "--no-wait")[0]["code"])
    ana.must("devices", "share", laptop.device)
    laptop.must("status")
    for label, run in [("control: after an edit that was saved", lambda *it: ana.must(*it)), ("after one that was queued", lambda *it: offline(ana, *it))]:
        record = ana.say(group, "berth 4")[0]["record"]
        run("edit", group, record, "berth 5")
        laptop.must("edit", group, record, "berth 9")
        warning = ana.run("status").error
        text = ben.must("search", group, "berth")[-1]["text"]
        expect("VA13", f"{label}, the later edit stands, or its author is told", text == "berth 9" or warning, text)


main(two_devices)
