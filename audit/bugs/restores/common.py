"""What these scripts share. Run them from the project's root: python3 SCRIPT BIN_DIR [CASE...]"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, "audit/promises")
import kit  # noqa: E402
from kit import FIVE, THREE, Phone, call, expect, main, note, offline, within  # noqa: E402,F401

NEW = kit.HAWSER
OLD = Path(os.environ.get("HAWSER_OLD", ".")).resolve() / "hawser"

# The relays get addresses that are not loopback, inside the kit's namespace, so that
# `cluster.list_lifetime_s` has its default of a day.
subprocess.run("ip addr add 10.77.0.254/24 dev lo".split(), check=True)
name_nodes = kit.Relays.name


def name_off_loopback(self, regions):
    self.network = "10.77.0"
    return name_nodes(self, regions)


kit.Relays.name = name_off_loopback
make_relay = kit.audit_relays.Relay.__init__


def make_relay_on_its_host(self, *arguments):
    make_relay(self, *arguments)
    self.configure(lambda text: text.replace('"0.0.0.0:', f'"{self.host}:'))


kit.audit_relays.Relay.__init__ = make_relay_on_its_host


def world_on(make, program=NEW, regions=THREE, is_hurried=False, **options):
    """Unless it is hurried, logs are snapshotted and sealed as the default settings have it."""
    kit.HAWSER = program
    world = make(regions, **options)
    for node in [] if is_hurried else world.nodes:
        unhurry(node)
    world.start().order("wait")
    return world


def unhurry(node):
    node.configure(lambda text: re.sub(r"(?m)^(snapshot_kib|trim_delay_s|seal_kib|seal_age_s) = .*$", "", text))


def stop(*nodes):
    running = [node for node in nodes if node.process]
    for node in running:
        node.process.send_signal(signal.SIGTERM)
    for node in running:
        node.process.wait()
        node.process = None


def upgrade(world):
    stop(*world.nodes)
    kit.HAWSER = world.relays.hawser = NEW
    for node in world.nodes:
        node.hawser = NEW
    for phone in world.phones:
        phone.command[0] = NEW
    world.start().order("wait")


def copy_disks(nodes, name):
    stop(*nodes)
    for node in nodes:
        shutil.copytree(node.data, node.folder / name)


def put_back(nodes, name):
    stop(*nodes)
    for node in nodes:
        shutil.rmtree(node.data)
        shutil.copytree(node.folder / name, node.data)


def link(world, phone, name, timeout=20):
    """The new phone, and the exit code and errors of `devices link`."""
    command = list(map(str, [*phone.command, "--timeout", f"{timeout}s", "devices", "link"]))
    process = subprocess.Popen(command, text=True, env=phone.clock.environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    world.children.append(process)
    linked = Phone(world, name).enrol(process.stdout.readline().strip())
    out, error = process.communicate(timeout=90)
    return linked, process.returncode, " ".join((out + error).split())[-300:]


def group_of(admin, name, *members):
    group = admin.create(name, *members)
    for it in members:
        it.run("accept", group)
    return group
