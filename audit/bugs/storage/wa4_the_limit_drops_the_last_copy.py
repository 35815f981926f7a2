"""The limit drops the last copy of a newer file, and keeps older messages. No gap says so."""
import os
from common import expect, main, pair

def play(make, label, limit):
    world, ana, ben, group = pair(make)
    ben.must("storage", "--limit", limit)
    ana.say(group, *["old " + "x" * 10000] * 250), ben.must("status")
    world.skip_to(2, rest=1)
    path = world.folder / "permit"
    path.write_bytes(os.urandom(800_000))
    record = ana.must("attach", group, path)[0]["record"]
    ben.must("save", group, record, world.folder / "first")
    for day in 20, 40:
        world.skip_to(day), ana.say(group, "hi"), ben.must("status")
    ana.say(group, *["new " + "x" * 10000] * 80), ben.must("status")
    got = ben.run("save", group, record, world.folder / "second")
    old = sum(it.startswith("old") for it in ben.texts(group))
    expect(label, "a fetched file outlasts older messages", got.code == 0, f"{got}; {old} older kept, {len(ben.troubles(group))} gaps")

def control(make): play(make, "control", "none")
def limited(make): play(make, "WA4", "4MB")

main(control, limited)
