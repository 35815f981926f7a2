"""Importing this puts all relays off loopback, each with a `run_dir`. They may run an earlier release.

HAWSER_OLD names a folder with the programs of 0.1.0, and HAWSER_PREVIOUS one with those of 414cbc76.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import kit
from kit import wait_until
from kit import THREE, note
from shared.clusters import PROXY, cluster, region, with_run_dir

NEW = kit.HAWSER
OLD = Path(os.environ.get("HAWSER_OLD", "HAWSER_OLD is not set")) / "hawser"
PREVIOUS = Path(os.environ.get("HAWSER_PREVIOUS", "HAWSER_PREVIOUS is not set")) / "hawser"
BEGAN = time.monotonic()

subprocess.run("ip addr add 10.93.0.254/24 dev lo".split(), check=True)
with_run_dir()
name_nodes, make_relay = kit.Relays.name, kit.audit_relays.Relay.__init__
distance = dict(round_trip_ms=0, hosts=[])


def name_off_loopback(self, regions):
    self.network = "10.93.0"
    nodes = name_nodes(self, regions)
    distance["hosts"] += nodes
    return nodes


def make_relay_on_its_host(self, *arguments):
    make_relay(self, *arguments)
    self.configure(lambda text: text.replace('"0.0.0.0:', f'"{self.host}:'))


kit.Relays.name = name_off_loopback
kit.audit_relays.Relay.__init__ = make_relay_on_its_host


def wait_for_operator():
    """Leaves `cluster.list_lifetime_s` unset under earlier releases too, and promises nothing of images."""
    kit.audit_relays.needs_operator = kit.audit_relays.takes_promises = lambda _: False


def step(*words):
    note(f"{time.monotonic() - BEGAN:5.0f} s", *words)


def far_apart(node):
    """Leads a node's links to other regions, to nodes that are certified later too, through the proxy."""
    if distance["round_trip_ms"]:
        dials = "".join(f'"{name}" = "{host}:7403"\n' for name, where, host in distance["hosts"] if where != region(node))
        node.configure(lambda text: re.sub(r'(?m)^"\w+-\d+" = ".*:7403"\n', "", text).replace("[dial]\n", "[dial]\n" + dials))


def world_on(make, program=NEW, regions=THREE, shards=14, round_trip_ms=200, settings={}, **options):
    kit.HAWSER = program
    distance.update(round_trip_ms=round_trip_ms, hosts=[])
    world = cluster(make, regions, shards, settings, **options)
    for node in world.nodes:
        far_apart(node)
    hosts = [f"10.93.0.{n}" for n in range(1, 21)]
    world.children.append(subprocess.Popen([sys.executable, "-c", PROXY, str(round_trip_ms / 2000), *hosts]))
    world.start().order("wait")
    return world


def stop(*nodes):
    running = [node for node in nodes if node.process]
    for node in running:
        node.process.send_signal(signal.SIGTERM)
    for node in running:
        node.process.wait()
        node.process = None


def reboot():
    """What a reboot or `systemctl stop` of every relay does to their `run_dir`."""
    for path in Path("/run/hawser").iterdir():
        path.unlink()


def use(world, program, nodes=(), phones=()):
    kit.HAWSER = world.relays.hawser = program
    for node in nodes:
        node.hawser = program
    for phone in phones:
        phone.command[0] = program


def copy_disks(nodes, name):
    for node in nodes:
        shutil.copytree(node.data, node.folder / name)


def put_back(nodes, name):
    for node in nodes:
        shutil.rmtree(node.data)
        shutil.copytree(node.folder / name, node.data)


def group_of(admin, name, *members):
    group = admin.create(name, *members)
    for it in members:
        it.run("accept", group)
    return group


def snapshot(nodes, name):
    """Copies running relays' disks as of one moment."""
    for node in nodes:
        node.process.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    copy_disks(nodes, name)
    for node in nodes:
        node.process.send_signal(signal.SIGCONT)


def power_cut(world):
    for node in world.nodes:
        node.kill()
    reboot()


def start(*nodes):
    for node in nodes:
        node.start()
    wait_until(lambda: all(it.get("/healthz") is not None for it in nodes), "the relays start")
