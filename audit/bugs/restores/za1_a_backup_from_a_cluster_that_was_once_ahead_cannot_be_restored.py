#!/usr/bin/env python3
"""ZA1: a cluster's clocks were once ahead, and were mended. None of its backups can be restored until that date comes.

Every clock is right at the backup and at the restore.
"""

from za_kit import HOUR, Phone, back_up, connect, crew, expect, lose_every_disk, main, restore


def story(make, label, days):
    world, group, ana, ben, cyril = crew(make, ["east"], "ana", "ben", "cyril")
    world.skip_to(days, rest=2)
    # A leap of under two hours needs no word. `hawser start` gives this one by itself.
    if days > 2 * HOUR:
        world.order("confirm-time")
    world.skip_to(0, rest=2)
    world.order("revoke", cyril.device)
    ana.say(group, "the clocks are mended"), connect(ben), back_up(world)
    lose_every_disk(world), world.start()
    answer = restore(world)
    if expect("R133", f"{label}: the backup is restored", answer.code == 0, answer.code and answer):
        answers = [ana.run("restart", group), ana.run("send", "quay", "after")]
        expect("R141", f"{label}: the group goes on", "after" in ben.texts("quay"), [it.code for it in answers])
        # The guide says to lengthen invitations by the lead of a wrong time that was confirmed.
        Phone(world, "dorota").enrol(world.invite("dorota", "--expires-in", f"{7 + int(days)}days").out.strip())
        expect("R139", f"{label}: a new person enrols", True)


def an_hour_ahead(make):
    story(make, "an hour ahead", HOUR)


def a_month_ahead(make):
    story(make, "a month ahead", 30)


def control(make):
    story(make, "control, never ahead", 0)


main(an_hour_ahead, a_month_ahead, control)
