#!/usr/bin/env python3
"""A newcomer whose adder runs 414cbc76 must look up all 4,000 members in one process. Short commands never get there."""
from common import *


def big(make):
    world = world_on(make, shards=2, round_trip_ms=200)
    player = core.play(world, "seed=3\nduration_s=2\n[population]\ndevices=4000\ngroups=1\nsize_median=3\nsize_max=3\nonline=0.01\n[traffic]\nrate=1", 300)
    bo, cy, di = world.enrol("bo", "cy", "di", region="west")
    ana = Phone(world, "ana")
    ana.command[0] = PREVIOUS
    ana.enrol(world.invite("ana").out.strip())
    wait_until(lambda: "Creating groups" in (world.folder / "play.log").read_text(), "all have enrolled", 200)
    player.kill()
    names = {json.loads(it)["person"] for it in world.order("people", "--json").splitlines()} - {"ana", "bo", "cy", "di"}

    def scene(pair):
        adder, newcomer, label = pair
        group = adder.run("create", "big", newcomer.name, *names, timeout=150).lines[0]["group"]
        newcomer.must("accept", group)
        answer = newcomer.run("send", group, "hello", timeout=8)
        note(label, answer)
        for _ in range(10):
            status = call([*newcomer.command, "--json", "status"], os.environ)
        expect("P14, D56", f"{label}: the message has gone after ten runs of `hawser status`", not status.lines[0]["queued"], status)
        answer = newcomer.run("send", group, "again", timeout=120)
        expect("P14", f"{label}: control: one long command sends it", answer.code == 0, answer)

    together(scene, [(ana, bo, "older adder"), (di, cy, "control: new adder")])


main(big)
