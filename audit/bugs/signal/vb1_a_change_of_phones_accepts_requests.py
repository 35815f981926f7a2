"""VB1: a stranger's unanswered request stays a request on a linked phone, also if the old one is then revoked."""

from kit import Phone, THREE, expect, main


def change_phones(make, revokes):
    world = make(THREE).start()
    ana, ben, sam = world.enrol("ana", "ben", "sam")
    ana.create("quay", ben)
    spam = sam.create("spam", ana)
    assert [it["group"] for it in ana.must("requests")] == [spam]
    new = Phone(world, "new")
    device = new.must("enrol", ana.must("devices", "link", "--no-wait")[0]["code"])[0]["device"]
    ana.must("devices", "share", device)
    if revokes:
        ana.must("devices", "revoke-this")
    requests = [it["name"] for it in new.must("requests")]
    name = "after revoke-this" if revokes else "control, with the old phone still valid"
    expect("D48", f"{name}: the stranger's group is a request on the new phone", requests == ["spam"], requests)
    new.must("block", "sam")
    groups = [it["name"] for it in new.must("groups") if it["status"] == "member"]
    expect("D192", f"{name}: blocking the stranger declines it", groups == ["quay"], groups)


def control(make):
    change_phones(make, False)


def revoked(make):
    change_phones(make, True)


main(control, revoked)
