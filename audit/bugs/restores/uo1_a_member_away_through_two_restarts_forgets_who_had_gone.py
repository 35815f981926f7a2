"""UO1: what a device saw or queued in a frozen group holds in its restart, but not if it is away until that has been restarted too."""
from zh_kit import *


def story(make, what, second):
    world, group, ana, ben, cy, eve = crew(make, "ana", "ben", "cy", "eve")
    "remov" in what and ana.must("policy", group, "--promote", "cy")
    connect(cy, ana), back_up(world)
    match what:
        case "saw_a_leave": eve.must("leave", group), connect(cy, cy)
        case "removed": cy.must("remove", group, "eve")
        case "queued_removal": assert offline(cy, "remove", group, "eve").code == 4
        case "left": cy.must("leave", group)
        case "queued_leave": assert offline(cy, "leave", group).code == 4
    lose_and_restore(world)
    new = restart(ana, group)
    if second:
        if second == "new_backup":
            (world.folder / "backup").unlink(), back_up(world)
        lose_and_restore(world)
        new = restart(ana, new)
    connect(cy, cy, ben)
    if what in ("left", "queued_leave"):
        ana.must("send", new, "after")
        expect("R146, P6", "cy, who left, is out and reads nothing", "cy" not in people(ana, new) and not all_texts(cy), all_texts(cy))
    else:
        sent = cy.run("send", "quay", "gate code", timeout=3)
        expect("R145, P6", "eve reads nothing of cy", not all_texts(eve), f"{all_texts(eve)}; send: {sent.code} {sent.error[:60]}")


main(*(case(f"{what}_{second or 'control'}", story, what, second)
       for second in ("new_backup", "same_backup", None) for what in ("saw_a_leave", "removed", "queued_removal", "left", "queued_leave")))
