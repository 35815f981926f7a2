"""A restored phone keeps deleted and outdated words for good, though their author, an admin, has connected with this release.
UW2: her storage limit has since taken the message. UW3: she made the change under release 598afa08."""
from uw_kit import *

def scene(make, id, label, limit="none", program=kit.HAWSER):
    w, ana, ben, g = pair(make) if program == kit.HAWSER else old_pair(make, program)
    code, mistake, _ = (it["record"] for it in ana.say(g, "code 4411", "mistake", "kept"))
    settle(ben)
    ben.must("backup", w.folder / "backup")
    ana.must("edit", g, code, "code 9035")
    ana.must("delete", g, mistake)
    ana.command[0] = kit.HAWSER
    ana.must("storage", "--limit", limit)
    ana.say(g, *["x" * 1000] * 1500)
    now = held(recover(w, "ben", ana, rounds=5), g)
    expect(id, f"{label}: the old words are gone", now == ["kept"], now)

def old_pair(make, program):
    w = make(["east"]).start()
    ana, ben = Phone(w, "ana"), Phone(w, "ben")
    for it in ana, ben:
        it.command[0] = program
        it.enrol(invite(w, it.name))
    g = ana.create("quay", ben)
    ben.must("accept", g)
    with_passphrase(ana, ben)
    return w, ana, ben, g

def control(make): scene(make, "UW2 UW3", "control")
def limit(make): scene(make, "UW2", "the author has a storage limit", limit="1MB")
def upgrade(make): scene(make, "UW3", "she has upgraded since", program=last_release())
main(control, limit, upgrade)
