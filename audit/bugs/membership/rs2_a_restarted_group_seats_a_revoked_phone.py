"""RS2: a member seats a phone that its owner revoked after the backup, though the admin who restarted the group left it out."""

from kit import Phone, expect, main
from shared.backups import all_texts, back_up, connect, crew, lose_and_restore
from shared.people import invite


def story(make, label, owner_connects):
    world, group, ana, ben, cy = crew(make, "ana", "ben", "cy")
    stolen = Phone(world, "stolen").enrol(invite(world, "ben", "--another-device"))
    connect(ana, ben, stolen, ana, cy), back_up(world)
    ben.must("devices", "revoke", stolen.device)
    connect(ben), ana.say(group, "ana has read the revocation"), lose_and_restore(world)
    if owner_connects:
        connect(ben)
    connect(stolen)
    successor = ana.must("restart", group)[0]["group"]
    connect(stolen, cy, stolen, cy)
    cy.run("send", successor, "the new gate code")
    expect("P15", f"{label}the revoked phone reads nothing", not all_texts(stolen), all_texts(stolen))
    answer = ana.run("send", successor, "hello")
    expect("P14", f"{label}ana can send", answer.code == 0, answer)


def revocation(make):
    story(make, "", False)


def control(make):
    story(make, "control, its owner connects first: ", True)


main(revocation, control)
