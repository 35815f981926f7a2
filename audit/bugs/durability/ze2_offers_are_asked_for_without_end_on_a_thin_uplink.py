#!/usr/bin/env python3
"""ZE2: until version 7 is in force, a new device in many groups never settles on a thin uplink, and uploads its cursors for ever.

HAWSER_LAST names the folder of 598afa08's programs, which the relays run. Run from the project's root with PYTHONPATH=audit/bugs:audit/promises.
"""
import os, time
from pathlib import Path

os.environ.setdefault("HAWSER_FOLLOW_CLOCK_LEAPS", "no")
import kit
from kit import THREE, expect, main, note
from shared.clusters import cluster
from shared.commands import plainly
from shared.links import Link

NEW, OLD = kit.HAWSER, Path(os.environ["HAWSER_LAST"]).resolve() / "hawser"
GROUPS, UP_KBIT, LIMIT_S = (int(os.environ.get(*it)) for it in [("GROUPS_", 1000), ("UP", 44), ("LIMIT", 40)])


def scene(make, relays, devices):
    kit.HAWSER = relays
    world = cluster(make, THREE, 1).start()
    ada, _ = world.enrol("ada", "bram")
    (sheet := world.folder / "crew.csv").write_text("handle,name,groups\nbram,Bram," + ";".join(f"crew {n}" for n in range(GROUPS)) + "\n")
    note(str(ada.run("roster", "apply", "--yes", sheet, timeout=120))[:100])
    note(len(ada.must("groups")), "groups")
    link = Link(ada, 300, 1000, UP_KBIT, queue_ms=2000)
    ada.clock.environment = ada.clock.environment | dict(HAWSER_TRANSPORT="websocket")
    for name, program, kbit in devices:
        ada.command[-5], link.kbit[1], before = program, kbit, link.bytes[1]
        answer = ada.run("status", timeout=LIMIT_S, limit=LIMIT_S + 10)
        detail = f"exit {answer.code} after {answer.seconds:.1f} s, {(link.bytes[1] - before) // 1000} kB up; {answer.error[-200:]}"
        expect("ZE2", f"{name}: `status` settles on an uplink of {kbit} kbit/s", answer.code == 0 and answer.seconds < LIMIT_S - 5, detail)
    answer = plainly(ada, "status", limit=LIMIT_S)
    note(f"with no --timeout: exit {answer.code} after {answer.seconds:.1f} s; {answer.error[-200:]}")


def old_relays(make):
    scene(make, OLD, [("control: an old device", OLD, UP_KBIT), ("control: a new device", NEW, 256), ("a new device, with old relays", NEW, UP_KBIT)])


def control_new_relays(make):
    scene(make, NEW, [("control: a new device, with new relays", NEW, UP_KBIT)])


main(old_relays, control_new_relays)
