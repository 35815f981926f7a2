"""Relays on default settings, far apart and off loopback, with a load of command-line devices and its checker.

Run the scripts from the project's root: python3 SCRIPT BIN_DIR [CASE...]
HAWSER_OLD names a folder with the programs of 0.1.0, and HAWSER_PREVIOUS one with those of 414cbc76.
"""

import importlib.util
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, "audit/promises")
import kit  # noqa: E402
from kit import FIVE, NINE, THREE, Phone, call, expect, main, note, offline, wait_until, within  # noqa: E402,F401

spec = importlib.util.spec_from_file_location("core", "audit/bugs/core/common.py")
core = importlib.util.module_from_spec(spec)
spec.loader.exec_module(core)
log, region = core.log, core.region

NEW = kit.HAWSER
OLD = Path(os.environ.get("HAWSER_OLD", "HAWSER_OLD is not set")) / "hawser"
PREVIOUS = Path(os.environ.get("HAWSER_PREVIOUS", "HAWSER_PREVIOUS is not set")) / "hawser"
BEGAN = time.monotonic()

subprocess.run("ip addr add 10.77.0.254/24 dev lo".split(), check=True)
core.with_run_dir()
name_nodes, make_relay = kit.Relays.name, kit.audit_relays.Relay.__init__
distance = dict(round_trip_ms=0, hosts=[])


def name_off_loopback(self, regions):
    self.network = "10.77.0"
    nodes = name_nodes(self, regions)
    distance["hosts"] += nodes
    return nodes


def make_relay_on_its_host(self, *arguments):
    make_relay(self, *arguments)
    self.configure(lambda text: text.replace('"0.0.0.0:', f'"{self.host}:'))


kit.Relays.name = name_off_loopback
kit.audit_relays.Relay.__init__ = make_relay_on_its_host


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
    world = core.cluster(make, regions, shards, settings, **options)
    for node in world.nodes:
        far_apart(node)
    hosts = [f"10.77.0.{n}" for n in range(1, 21)]
    world.children.append(subprocess.Popen([sys.executable, "-c", core.PROXY, str(round_trip_ms / 2000), *hosts]))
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


def together(function, items):
    results = [None] * len(items)
    threads = [threading.Thread(target=lambda n=n, it=it: results.__setitem__(n, function(it))) for n, it in enumerate(items)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return results


class Load:
    """Each phone sends numbered lines, rotates its keys and attaches files. One more phone stays away until the end."""

    def __init__(self, world, count=5, groups=4, limit_s=900):
        self.world, self.is_on, self.deadline = world, True, time.monotonic() + limit_s
        names = [(f"p{n}", THREE[n % 3]) for n in range(count + 1)]
        self.everyone = together(lambda it: world.enrol(it[0], region=it[1])[0], names)
        self.phones = self.everyone[:-1]
        self.groups = together(lambda n: group_of(self.phones[n], f"g{n}", *(it for it in self.everyone if it is not self.phones[n])), range(groups))
        self.sent, self.files, self.codes, self.confirmed_at = {}, [], {}, [time.monotonic()]
        self.threads = [threading.Thread(target=self.work, args=[it], daemon=True) for it in self.phones]
        for thread in self.threads:
            thread.start()

    def work(self, phone):
        draw, n = random.Random(), 0
        while self.is_on and time.monotonic() < self.deadline:
            group, kind = draw.choice(self.groups), draw.choices(["send", "rotate", "read", "attach"], [10, 2, 2, 1])[0]
            if kind == "send":
                texts = [f"{phone.name} {n + k} " + "x" * draw.choice([5, 200, 900]) for k in range(draw.randint(1, 12))]
                n += len(texts)
                answer = phone.run("send", group, lines="\n".join(texts) + "\n", timeout=6)
                self.sent.setdefault((group, phone.name), []).extend((it, answer.code) for it in texts)
                if answer.code == 0:
                    self.confirmed_at.append(time.monotonic())
            elif kind == "attach":
                n += 1
                path = self.world.folder / f"{phone.name}-{n}.bin"
                path.write_bytes(draw.randbytes(draw.choice([100, 70_000])))
                answer = phone.run("attach", group, path, timeout=6)
                self.files.append((group, path, answer.code))
            else:
                answer = phone.run(kind, group, timeout=6)
            self.codes.setdefault((kind, answer.code), []).append(str(answer))
            time.sleep(draw.uniform(0.1, 0.6))

    def stall(self):
        """The longest time since the last call in which no send was confirmed."""
        times, self.confirmed_at = [*self.confirmed_at, time.monotonic()], [time.monotonic()]
        return f"longest stall {max(b - a for a, b in zip(times, times[1:])):.1f} s"

    def end(self):
        self.is_on = False
        for thread in self.threads:
            thread.join()
        note({key: len(it) for key, it in self.codes.items()})
        for (kind, code), answers in self.codes.items():
            if code not in (0, 4):
                note(kind, answers[0])

    def check(self, is_rolled_back=False):
        self.end()
        for _ in range(2):
            together(lambda it: it.run("status", timeout=60), self.phones)
        faults = []

        def look(phone):
            codes = []
            for group in self.groups:
                lines = phone.read(group, 60)
                faults.extend((phone.name, it) for it in lines if it["kind"] in ("gap", "alarm", "undecryptable", "unconfirmed", "failed") and not (is_rolled_back and it["kind"] == "alarm"))
                texts = [it.get("text") or "" for it in lines if it["kind"] == "message"]
                for sender in self.phones:
                    sent = self.sent.get((group, sender.name), [])
                    got = [it for it in texts if it.startswith(sender.name + " ")]
                    due = [text for text, code in sent if code in (0, 4) or text in got]
                    if got != due:
                        faults.append((phone.name, sender.name, len(got), len(due), [it[:8] for it in due if it not in got][:5]))
                for where, path, code in self.files if phone is self.everyone[-1] else ():
                    if where == group and code in (0, 4):
                        found = [it for it in lines if f'"{path.name}"' in json.dumps(it)]
                        copy = path.with_suffix(".copy")
                        answer = len(found) == 1 and phone.run("save", group, found[0]["record"], copy, timeout=30)
                        if not answer or answer.code or copy.read_bytes() != path.read_bytes():
                            faults.append((path.name, len(found), str(answer)))
                codes.append(phone.run("verify", group).lines[0]["code"])
            return codes

        codes = together(look, self.everyone)
        count = sum(map(len, self.sent.values()))
        expect("P2, P9", f"every phone has all {count} messages, once and in order, and {len(self.files)} files can be fetched", not faults and None not in codes, faults[:6])
        expect("P4", "all agree on the keys", all(it == codes[0] for it in codes), "" if all(it == codes[0] for it in codes) else codes)


def warnings(world):
    counts = {}
    for node in world.nodes:
        for line in log(node).splitlines():
            if found := re.search(r"(WARN|ERROR|panicked).*", line):
                text = re.sub(r"\d+", "N", found[0])[:170]
                counts[text] = counts.get(text, 0) + 1
    for text, count in sorted(counts.items(), key=lambda it: -it[1])[:25]:
        note(count, text)


def bulk(world, program, seconds, devices=1500, rate=300):
    """`hawser-load play`, of the given release, beside the command-line devices."""
    kit.BINARIES = program.parent
    return core.play(world, f"""seed = 3
duration_s = {seconds}
drain_s = 90
[population]
devices = {devices}
groups = {devices // 8}
size_median = 8
size_sigma = 0.8
size_max = 100
online = 0.5
[traffic]
rate = {rate}
[churn]
join = 100
leave = 50
remove = 50
rotate = 200
online_s = 120""", 30, "--transport=both" if program != OLD else "--round-ms=600")


def verdict(world, player):
    code = player.wait(400)
    answer = call([NEW.with_name("hawser-load") if player.args[0].parent == NEW.parent else player.args[0], "merge", world.folder / "part/summary.bin", "--out", world.folder / "report"], os.environ)
    note((world.folder / "play.log").read_text()[-500:])
    expect("P1 to P9", "the load's checker passes", answer.code == 0, (answer.out + answer.error)[-2500:])
