#!/usr/bin/env python3
"""P1-P14, D260: relays are upgraded one at a time under load, to a build with a higher cluster version.

NEXT=FILE names a `hawser` built with `--features next-version`. Without it, the script builds one.
SEED=N repeats a workload, and RATE=N sets its messages a second.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

# This comes before the kit, which leaves the network.
if not os.environ.get("NEXT"):
    build = "cargo build --release --locked -p hawser-cli --features next-version --target-dir target/next"
    subprocess.run(build.split(), check=True)
    os.environ["NEXT"] = "target/next/release/hawser"

from kit import BINARIES, FIVE, HAWSER, THREE, call, expect, main, note, wait_until, within  # noqa: E402
from port import Port  # noqa: E402

NEXT, LOAD = os.path.abspath(os.environ["NEXT"]), BINARIES / "hawser-load"
OUTDATED = "upgraded to version 2, and this release supports only version 1"
SET_UP_S, STEP_S = 15, 6
WORKLOAD = """
seed = {seed}
warmup_s = 2
duration_s = {duration_s}
drain_s = 20
[cluster]
nodes = {nodes}
client_rtt_ms = 30
[population]
devices = 2000
groups = 100
size_median = 15
size_max = 200
online = 0.6
[traffic]
rate = {rate}
[churn]
join = 5
leave = 2
remove = 5
rotate = 10
online_s = 60
"""
# The load generator strikes no fault here. Each only makes its report give that step's stall.
STEP = '[[fault]]\nat_s = {}\nkind = "kill"\ntarget = "any"\nfor_s = 1\n'


class Rollout:
    """Five relays, and steps that are taken on them at fixed times while `hawser-load` plays."""

    NODES = [2, 2, 1]

    def __init__(self, make):
        regions = [region for region, count in zip(THREE, self.NODES) for _ in range(count)]
        self.world = make(regions, dict(cluster=dict(snapshot_kib=128), archive=dict(seal_kib=256))).start()
        self.nodes, self.steps = self.world.nodes, []

    def step(self, name, action, *arguments):
        self.steps.append((name, lambda: action(*arguments)))

    def roll(self, nodes, program):
        for node in nodes:
            self.step(f"{'upgrade' if program == NEXT else 'roll back'} {node.name}", self.restart, node, program)

    def stop(self, node):
        if node.process:
            node.process.terminate()
            node.process.wait()
        node.process = None

    def restart(self, node, program):
        self.stop(node)
        node.hawser = program
        node.start()
        wait_until(node.ready, f"{node.name} is ready")

    def versions(self):
        return {self.world.metric(node, "cluster_version") for node in self.nodes if node.process}

    def snapshot_formats(self):
        """A snapshot's first byte names its format."""
        formats = set()
        for path in self.world.federation.glob("nodes/*/data/log/log/snapshots/*-*[0-9]"):
            with suppress(FileNotFoundError):
                formats.update(path.read_bytes()[:1])
        return formats

    def cannot_finish(self, why):
        answer = self.world.admin("finish-upgrade")
        expect("D260", f"the upgrade cannot be finished: {why}", answer.code and why in answer.error and self.versions() == {1}, answer)

    def finish(self):
        expect("D260", "the version has not risen by itself", self.versions() == {1})
        self.old_formats = self.snapshot_formats()
        expect("D260", "so far, all snapshots have one format", len(self.old_formats) == 1, self.old_formats)
        answer = self.world.admin("finish-upgrade")
        expect("D260", "it rises on every relay at the operator's word", not answer.code and self.versions() == {2}, answer)

    def is_turned_away(self, node):
        answer = call([HAWSER, "relay", "--config", node.folder / "relay.toml"], node.clock.environment, limit=20)
        return answer.code == 1 and OUTDATED in answer.error, f"exit {answer.code} after {answer.seconds:.1f} s"

    def roll_back_too_late(self, node):
        self.stop(node)
        before = contents(node.data)
        expect("D260", "the earlier release refuses an upgraded disk", *self.is_turned_away(node))
        expect("D260", "and changes nothing on it", contents(node.data) == before)
        # Without the marker, and with no peer to warn it, it must still not run.
        copy = shutil.copytree(node.folder, self.world.folder / "copy")
        next(copy.glob("data/**/cluster-version-2")).unlink()
        alone = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
        answer = call([*alone, HAWSER, "relay", "--config", copy / "relay.toml"], None, limit=20)
        expect("D260", "it also stops on a copy that has lost its marker", answer.code == 1, answer.error[-150:])
        self.restart(node, NEXT)

    def replace_disk(self, node, backup):
        self.stop(node)
        shutil.rmtree(node.data)
        if backup:
            shutil.copytree(node.old_disks[0], node.data)
        expect("D260", f"the earlier release cannot join with {'an old' if backup else 'an empty'} disk", *self.is_turned_away(node))
        self.restart(node, NEXT)
        expect("D260", "the later one can, and learns the version", self.versions() == {2})

    def play(self):
        folder, seed = self.world.folder, int(os.environ.get("SEED") or random.randrange(10**9))
        times = [STEP_S * (1 + nth) for nth in range(len(self.steps))]
        workload = WORKLOAD.format(seed=seed, duration_s=times[-1] + STEP_S, nodes=self.NODES, rate=os.environ.get("RATE", 500))
        (folder / "workload.toml").write_text(workload + "".join(map(STEP.format, times)))
        note("seed", seed)
        start = int(time.time()) + SET_UP_S
        options = ["--part", "0/1", "--federation", self.world.federation, "--start", str(start), "--transport", "both"]
        load = subprocess.Popen([LOAD, "play", folder / "workload.toml", *options, "--out", folder / "part"], stderr=subprocess.DEVNULL)
        self.world.children.append(load)
        for at_s, (name, action) in zip(times, self.steps):
            time.sleep(max(0, start + at_s - time.time()))
            if (late_s := time.time() - start - at_s) > 1:
                note(f"{name} began {late_s:.0f} s late")
            action()
        expect("D260", "every step was taken under load", time.time() < start + times[-1] + STEP_S and load.poll() is None)
        load.wait()
        new_formats = self.snapshot_formats() - self.old_formats
        expect("D260", "snapshots have since been written in another format", bool(new_formats), new_formats)
        self.judge()

    def judge(self):
        folder = self.world.folder
        merged = call([LOAD, "merge", folder / "part/summary.bin", "--out", folder / "report"], None)
        report = json.loads((folder / "report/report.json").read_text())
        figures = {key: report[key] for key in ("sends", "deliveries", "owed_at_end")}
        expect("P1-P14", "the load generator's checker passes the run", merged.code == 0, f"{figures} {report['violations'][:3]}")
        judged = call([sys.executable, "-B", "audit/promises/judge.py"], None, call([LOAD, "history", folder / "part"], None).out)
        expect("P1-P14", "and so does the audit's", judged.code == 0, judged)
        note("wait, ms:", report["wait_ms"]["all"], "clients:", report["clients"])
        for (name, _), fault in zip(self.steps, report["faults"]):
            note(f"longest wait for an acknowledgement {fault['stall_ms']:6.4g} ms: {name}")


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def rolled_back_half_way(make):
    rollout = Rollout(make)
    nodes = rollout.nodes

    def back_up(node):
        rollout.stop(node)
        node.back_up()
        rollout.restart(node, HAWSER)

    rollout.step("nothing, as a control", lambda: None)
    rollout.step("restart with no upgrade, as a control", back_up, nodes[2])
    rollout.roll(nodes[:3], NEXT)
    rollout.step("try to finish", rollout.cannot_finish, f"first upgrade {nodes[3].name}, {nodes[4].name}")
    rollout.roll(nodes[:3], HAWSER)
    rollout.roll(nodes, NEXT)
    rollout.step("finish", rollout.finish)
    rollout.step("roll back too late", rollout.roll_back_too_late, nodes[0])
    rollout.step("empty a disk", rollout.replace_disk, nodes[1], False)
    rollout.step("restore a disk from before", rollout.replace_disk, nodes[2], True)
    rollout.step("nothing", lambda: None)
    rollout.play()


def one_is_down_throughout(make):
    rollout = Rollout(make)
    world, (down, *rest) = rollout.world, rollout.nodes

    def add_again():
        down.hawser = NEXT
        down.start()
        wait_until(lambda: down.get("/healthz") is not None, "it starts")
        world.order("add", down.name)
        expect("D260", "once upgraded, it is added again", within(30, down.ready) and rollout.versions() == {2})

    rollout.step(f"kill {down.name}", down.kill)
    rollout.roll(rest, NEXT)
    rollout.step("try to finish", rollout.cannot_finish, f"first start or remove {down.name}")
    rollout.step("remove it", world.order, "remove", down.name)
    rollout.step("nothing", lambda: None)
    rollout.step("finish", rollout.finish)
    rollout.step("start it as it was", lambda: expect("D260", "the relay that was down cannot return as it was", *rollout.is_turned_away(down)))
    rollout.step("upgrade it and add it", add_again)
    rollout.step("nothing", lambda: None)
    rollout.play()


def under_faults(make):
    """Relays fail, and come back as either release. Then the operator's last step races with a rollback and a kill."""
    seed = int(os.environ.get("SEED") or random.randrange(10**9))
    note("seed", seed)
    draw, world = random.Random(seed), make(FIVE).start()
    port = Port(HAWSER, world.folder / "port", world.federation, seed)
    admin, *crew, sleeper = port.enrol(7, FIVE)
    for _ in range(2):
        port.create(admin, [sleeper, *crew])

    def strike(nodes, programs):
        time.sleep(draw.uniform(1, 3))
        for node in nodes:
            node.strike(draw.choice(["kill", "wipe", "roll back" if node.old_disks else "kill"]), draw)
            node.hawser = draw.choice(programs)
        time.sleep(draw.uniform(0, 3))
        world.start()

    with port.working([admin, *crew], port.routine(admin, crew)), ThreadPoolExecutor() as pool:
        for _ in range(6):
            strike(draw.sample(world.nodes, 2), [HAWSER, NEXT])
        for node in world.nodes:
            strike([node], [NEXT])
        world.order("wait")
        finishing, (late, other) = pool.submit(world.admin, "finish-upgrade", limit=20), draw.sample(world.nodes, 2)
        time.sleep(draw.uniform(0, 0.2))
        late.kill(), other.kill()
        late.hawser = HAWSER
        late.start(), other.start()
        answer = finishing.result()
        wait_until(other.ready, "the killed relay is ready")
        has_exited = within(10, lambda: late.process.poll() == 1)
        versions = {world.metric(it, "cluster_version") for it in world.nodes if it is not late}
        is_right = versions == {2} if has_exited else versions == {1} and answer.code and late.ready()
        expect("D260", "either the rollback or the operator's word holds, and not both", is_right, f"{versions}; {answer}")
        strike([late], [NEXT])
        world.order("finish-upgrade")
        for _ in range(3):
            strike(draw.sample(world.nodes, 2), [NEXT])
    for node in draw.sample(world.nodes, 2):
        node.kill()
    port.settle(port.people)
    summary, problems, _ = port.judge()
    expect("P1-P14", "the audit's checker passes the record", not problems, f"{summary}; {problems[:4]}")


main(rolled_back_half_way, one_is_down_throughout, under_faults)
