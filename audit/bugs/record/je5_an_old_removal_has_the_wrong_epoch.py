#!/usr/bin/env python3
"""JE5: a device that learns of its removal over 30 days later is told a wrong epoch for it."""
import kit
from shared.people import gather


def removal(make):
    w = make(kit.THREE).start()
    ana, sooner, late = w.enrol("ana", "sooner", "late")
    g = gather(ana, "quay", sooner, late)
    for _ in range(3):
        ana.must("rotate", g), ana.say(g, "x" * 20_000)
    epoch = ana.must("remove", g, "sooner", "late")[0]["epoch"]
    for promise, phone, day in ("control", sooner, 28), ("P4 Q36", late, 33):
        w.skip_to(day, rest=8), phone.must("status")
        told = [it["epoch"] for it in phone.read(g) if it["kind"] == "removed"]
        kit.expect(promise, f"back on day {day}: removed at epoch {epoch}, or at none that it knows", told in ([epoch], [None]), f"{told} {phone.run('read', g, plain=True).out[-120:]!r}")


kit.main(removal)
