"""Each request for a restart walks all of a group's witnesses on the node's thread, and anyone can make up 65,536.

One device sends 500 requests of 47 bytes a second, half of its rate. The answers are small. The control has no such witnesses.
"""

from xg_kit import *  # noqa: F403

from kit import THREE, expect, main, note  # isort: skip
from shared.people import gather  # isort: skip

SECONDS = 20


def flood(make, witnesses):
    world = make(THREE).start()
    ana, ben = world.enrol("ana", "ben")
    mallory, silent = enrolled(world, "mallory"), enrolled(world, "silent")
    restored(world)
    quay = gather(ana, "quay", ben)
    ana.say(quay, "before")
    stop, floods = [], []

    def ask(line, frame):
        while not stop:
            line.send_frame(frame * 50)
            line.drain(0.1)

    for home, node in enumerate(world.nodes):
        # A real device that never answers keeps the restart waiting.
        line, group, successor = Line(node, mallory), made_up(home), made_up(home)
        # Every relay counts his report to another against his rate, and each is to have one.
        time.sleep(2)
        line.send_frame(last_known(group, 1, seat(mallory) + NO_ADMINS, mallory.id, silent.id + os.urandom(16 * witnesses), successor=successor))
        try:
            line.wait(FROZEN)
        except Refused as refusal:
            note(refusal)
        floods.append((line, last_known(group, 1, successor=successor)))
    before, began, answers = [cpu_s(it) for it in world.nodes], time.monotonic(), []
    for it in floods:
        background(ask, *it)
    time.sleep(3)
    while time.monotonic() < began + SECONDS:
        answers.append(ana.run("send", quay, f"during {len(answers)}", timeout=10))
        time.sleep(0.5)
    cores = [round((cpu_s(it) - was) / (time.monotonic() - began), 2) for it, was in zip(world.nodes, before)]
    stop.append(True)
    note("cores used by each relay:", cores)
    waits = [(it.code, round(it.seconds, 1)) for it in answers]
    expect("D85", "another person's sends are each confirmed within 2 s", all(code == 0 and seconds < 2 for code, seconds in waits), waits[:12])


def with_made_up_witnesses(make):
    flood(make, 65_000)


def control_without(make):
    flood(make, 0)


main(with_made_up_witnesses, control_without)
