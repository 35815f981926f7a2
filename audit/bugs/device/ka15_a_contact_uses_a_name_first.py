"""KA15: what a script sends to a name goes to a contact's group, if the one that is meant has yet to add the sender."""

from kit import expect, main
from shared.people import pair


def story(make, is_added):
    world, ana, ben, _ = pair(make)
    (cleo,) = world.enrol("cleo")
    cleo.create("Payroll", *[ana][:is_added])
    wrong = ben.create("Payroll", ana)
    answer = ana.run("send", "Payroll", "for cleo")
    label = "control, she is in both: " if is_added else ""
    expect("KA15", f"{label}the contact does not get it", ben.texts(wrong) == [], answer)


def first(make):
    story(make, False)


def control(make):
    story(make, True)


def accepted(make):
    world, ana, ben, _ = pair(make)
    wrong = ben.create("Payroll", ana)
    ana.run("accept", "Payroll")
    answer = ana.run("send", "Payroll", "for cleo")
    expect("KA15", "after `accept NAME`, the contact does not get it", ben.texts(wrong) == [], answer)


def renamed(make):
    world, ana, ben, _ = pair(make)
    wrong = ben.create("Lunch", ana)
    ana.must("accept", wrong)
    ben.must("rename", wrong, "Payroll")
    answer = ana.run("send", "Payroll", "for cleo")
    expect("KA15", "after a renaming, the contact does not get it", ben.texts(wrong) == [], answer)


main(control, first, accepted, renamed)
