#!/usr/bin/env python3
"""`accept NAME --from PERSON` accepts a contact's group of that name, whoever PERSON is. A roster then fills it."""
from kit import THREE, expect, main
from shared.clusters import cluster


def story(make, is_contact):
    world = cluster(make, THREE).start()
    ana, ben, sam, worker = world.enrol("ana", "ben", "sam", "worker")
    if is_contact:
        ana.create("canteen", sam)
    group = sam.create("Stewards", ana)
    sam.must("policy", group, "--promote", "ana")
    (roster := world.folder / "crew.csv").write_text("handle,groups\nworker,Stewards\n")
    control = "" if is_contact else "control, with a stranger: "
    expect("docs/cli.md", "control: before that, a roster does not use Sam's group", ana.run("roster", "apply", roster, "--yes").code == 3)
    answer = ana.run("accept", "Stewards", "--from", "ben")
    expect("R50", control + "accept --from ben does not accept Sam's group", answer.code != 0, f"exit {answer.code}")
    ana.run("roster", "apply", roster, "--yes")
    expect("R50 Q126", control + "her roster puts nobody in Sam's group", "worker" not in sam.members(group), sam.members(group))


def a_contact(make):
    story(make, True)


def control(make):
    story(make, False)


main(a_contact, control)
