"""WO2: in a restarted group the last admin is succeeded by a newcomer, and not by the member of longest standing.

Four groups, each with its own veteran, since a tie may fall on her by chance. In the control no disk is lost.
"""

from kit import expect, main
from shared.backups import back_up, connect, lose_and_restore
from shared.people import gather
from xo_kit import ONE


def story(make, label, loses, leaves=True):
    world = make(ONE).start()
    boss, *crew = world.enrol("boss", "ana", "ben", "cy", "dee")
    veterans = {f"quay-{it.name}": it for it in crew}
    for name, veteran in veterans.items():
        group = gather(boss, name, veteran)
        for it in crew:
            if it is not veteran:
                boss.must("add", group, it.name), it.must("accept", group)
    connect(*crew, boss)
    if loses:
        back_up(world), lose_and_restore(world), connect(*crew, boss)
        [boss.must("restart", name) for name in veterans], connect(*crew, boss)
    [boss.must("leave", name) for name in veterans] if leaves else world.order("offboard", "boss"), connect(*crew, *crew)
    for name, veteran in veterans.items():
        admins = veteran.must("show", name)[0]["policy"]["admins"]
        expect("R141", f"{label}{veteran.name}, of longest standing, succeeds", admins == [veteran.name], admins)


def restarted(make):
    story(make, "", True)


def off_boarded(make):
    story(make, "off-boarded: ", True, False)


def control(make):
    story(make, "control: ", False)


main(restarted, off_boarded, control)
