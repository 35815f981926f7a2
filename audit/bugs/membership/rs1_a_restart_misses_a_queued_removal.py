"""RS1: a restart seats somebody whom another admin, who was connected, has asked to remove from the frozen group."""

from kit import expect, main
from shared.backups import all_texts, back_up, connect, crew, lose_and_restore


def story(make, label, connects_again):
    world, group, ana, ben, cy = crew(make, "ana", "ben", "cy")
    ana.must("policy", group, "--promote", "ben")
    connect(ben, cy), back_up(world), lose_and_restore(world), connect(ana, ben, cy)
    answer = ben.run("remove", group, "cy", timeout=4)
    assert answer.code == 4, answer
    if connects_again:
        connect(ben)
    ana.say(ana.must("restart", group)[0]["group"], "the new gate code")
    expect("P14", f"{label}cy reads nothing of the new group", not all_texts(cy), all_texts(cy))


def removal(make):
    story(make, "", False)


def control(make):
    story(make, "control, ben connects again: ", True)


main(removal, control)
