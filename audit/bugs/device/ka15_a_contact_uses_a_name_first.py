"""KA15: what is sent to a name goes to a contact's group, if the one that is meant has yet to add the sender."""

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


main(control, first)
