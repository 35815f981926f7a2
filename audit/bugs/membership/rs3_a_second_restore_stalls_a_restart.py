"""RS3: after a second restore of one backup, a restart waits for a device that connects, and never answers."""

from kit import expect, main
from shared.backups import back_up, connect, crew, lose_and_restore


def story(make, label, has_restarted):
    world, group, ana, ben = crew(make, "ana", "ben")
    ana.must("policy", group, "--promote", "ben")
    connect(ben), back_up(world), lose_and_restore(world), connect(ben)
    if has_restarted:
        ana.must("restart", group)
    lose_and_restore(world), ben.run("restart", group, timeout=4), connect(ana, ana)
    answer = ben.run("restart", group)
    expect("P14", f"{label}the restart does not wait for ana, who has connected", answer.code != 4, answer)


def twice(make):
    story(make, "", True)


def control(make):
    story(make, "control, nobody had restarted it: ", False)


main(twice, control)
