"""Devices are put back from backups, some with messages queued in them, while relays fail."""

import shutil

from relays import REGIONS

SHOWS = ["restored", "rejoined"]


def relive(person, groups):
    """Backs up, lives on for a while, and then loses all of that."""
    draw, backup = person.draw, person.home.with_suffix(".backup")
    for group in draw.sample(groups, draw.randrange(3)):
        person.send(group, "--no-wait")
    shutil.copytree(person.home, backup)
    read, sent = {group: list(entries) for group, entries in person.read.items()}, dict(person.sent)
    rotations, rotating = person.rotations.copy(), set(person.rotating)
    # A copy changes its keys before it first sends.
    last = {it["group"]: it["event"] for it in person.events if it["event"] in ("restored", "ack")}

    for _ in range(draw.choice([0, 1, 3, 6])):
        person.act(groups)
    for group in groups:
        for n in range(sent.get(group, 0) + 1, person.sent.get(group, 0) + 1):
            person.note(group, "abandoned", n=n)
        has_asked = group in rotating or person.rotations[group] > rotations[group]
        person.note(group, "restored", rotating=has_asked or last.get(group) == "restored" and person.sent.get(group, 0) > 0)

    # Half of the time, the old bytes are written into the very files that were in use.
    if draw.random() < 0.5:
        shutil.rmtree(person.home)
    for path in list(person.home.rglob("*")):
        if path.is_file() and not (backup / path.relative_to(person.home)).exists():
            path.unlink()
    shutil.copytree(backup, person.home, dirs_exist_ok=True)
    shutil.rmtree(backup)
    person.read, person.rotating = read, rotating
    # What is new must not be taken for what was queued, even before the copy has seen the log.
    person.send(draw.choice(groups), *draw.choice([[], ["--no-wait"]]))


def play(port, relays, draw):
    relays.mend()
    admin, *crew, sleeper = port.enrol(11, REGIONS)
    groups = [port.create(admin, [sleeper, *crew]) for _ in range(2)]
    port.settle([admin, *crew])
    routine = port.routine(admin, crew)

    def deed(person):
        if person in crew[:6] and person.draw.random() < 0.12:
            relive(person, groups)
        else:
            routine(person)

    rounds = [["kill"] * 5, ["pause", "wipe"], ["pause"] * 3, ["roll back", "kill"], ["kill"] * 2, ["pause"]]
    with port.working([admin, *crew], deed):
        relays.torment(draw, rounds)
    port.settle(port.people)
