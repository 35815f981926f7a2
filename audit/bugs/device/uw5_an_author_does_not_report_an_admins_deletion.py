"""UW5: an admin deletes Cy's message after Ben's backup. Cy connects, and Ben's restored phone still shows it."""
from uw_kit import *

def scene(make, deleter):
    w, ana, ben, g = pair(make)
    cy, = w.enrol("cy")
    ana.must("add", g, "cy")
    cy.must("accept", g)
    record = cy.say(g, "abuse", "kept")[0]["record"]
    settle(ben)
    ben.must("backup", w.folder / "backup")
    dict(ana=ana, cy=cy)[deleter].must("delete", g, record)
    assert held(cy, g) == ["kept"]
    now = held(recover(w, "ben", cy, rounds=5), g)
    expect("UW5", f"deleted by {deleter}: it goes once its author has connected", now == ["kept"], now)

def control(make): scene(make, "cy")
def by_an_admin(make): scene(make, "ana")
main(control, by_an_admin)
