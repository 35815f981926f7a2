#!/usr/bin/env python3
"""A restarted group takes over its name, but not its `--once` keys, its readers or its record numbers."""
from kit import expect, main
from shared.backups import back_up, connect, lose_and_restore
from yb_kit import crew, words


def story(make, restarts):
    world, old, ana, ben = crew(make, "ana", "ben")
    position = ben.must("read", "quay")[-1]["position"]
    record = ana.must("send", "--once", "order-17", "quay", "pay 100")[0]["record"]
    ben.must("status")
    if restarts:
        back_up(world), lose_and_restore(world), connect(ana, ben)
        ana.must("restart", "quay"), connect(ben)
    everything = lambda: [text for it in ben.must("groups") for text in words(ben, it["group"])]
    ana.must("send", "quay", "keep this")
    resumed = ben.run("read", "quay", "--after", position)
    read = [it["text"] for it in resumed.lines if it["kind"] == "message"]
    control = "" if restarts else "control: "
    expect("D59", control + "a resumed read by name skips nothing, or warns", "pay 100" in read or resumed.error, read)
    ana.must("send", "--once", "order-17", "quay", "pay 100")
    expect("D59 R146", control + "a repeated send --once delivers one message", everything().count("pay 100") == 1, everything())
    deletion = ana.run("delete", "quay", record)
    expect("D55 D63", control + "delete with the record that send gave deletes no other message", "keep this" in everything(), f"exit {deletion.code}; {everything()}")


def after_a_restart(make):
    story(make, True)


def control(make):
    story(make, False)


main(after_a_restart, control)
