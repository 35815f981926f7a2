"""WC1: an app that stays open posts a file's message after a rollback has lost the file, and nobody can ever save it.

The controls restart the app after the rollback, or have a power cut in its place.
"""
import os
import shutil
import signal
import time

from kit import THREE, Phone, expect, main, within
from shared.commands import stop
from xc_kit import empty, reboot, wired


def story(make, fault, reopens):
    world = wired(make, THREE, round_trips_ms=(2, 2, 2))
    (ana,) = world.enrol("ana")
    code = world.invite("cal").out.strip()
    ana.run("send", "@cal", "welcome", timeout=4)
    for node in world.nodes:
        node.process.send_signal(signal.SIGSTOP)
    for node in world.nodes:
        node.back_up()
    world.start()
    (path := world.folder / "rota.pdf").write_bytes(data := os.urandom(300_000))
    queued = ana.run("attach", "@cal", path, "the rota", timeout=4)
    assert queued.code == 4, queued
    app = ana.online()
    time.sleep(5)
    fault(world)
    if reopens:
        stop(app)
        ana.online()
    cal = Phone(world, "cal").enrol(code)
    find = lambda: next((it for it in cal.read("@ana", timeout=5) if it.get("file")), None)
    assert within(60, find), "the message never came"
    saved = cal.run("save", "@ana", find()["record"], world.folder / "copy", timeout=40)
    warnings = [it["kind"] for it in ana.troubles("@cal")]
    return saved.code == 0 and (world.folder / "copy").read_bytes() == data, f"save: {saved}; Ana's warnings: {warnings}"


def roll_back(world):
    for node in world.nodes:
        reboot(node)
    for node in world.nodes:
        empty(world, node)
        shutil.copytree(node.old_disks[0], node.data, dirs_exist_ok=True)
    for node in world.nodes:
        node.start()
    world.order("resume", "--keep-invitations")


def power_cut(world):
    for node in world.nodes:
        reboot(node)
    world.start().resume()


def rollback(make):
    expect("D65 P1", "a file whose message is confirmed after the rollback can be saved", *story(make, roll_back, False))


def controls(make):
    expect("D65", "control: the app is reopened after the rollback", *story(make, roll_back, True))
    expect("D65", "control: a power cut", *story(make, power_cut, False))


main(rollback, controls)
