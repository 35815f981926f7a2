#!/usr/bin/env python3
"""P1-P14, D120: nine relays are upgraded, rolled back and upgraded for good under load. Prints the longest stall.

The next release is the stand-in, which only a build with `--features planted-bugs` has:

    cargo build --workspace --features planted-bugs && audit/promises/rolling_upgrade.py target/debug

The devices keep this release throughout. SEED=N repeats a workload, and RATE=N sets its messages a second.
"""

import json
import os
import random
import subprocess
import sys
import time

from kit import BINARIES, THREE, call, expect, main, note, wait_until

LOAD = BINARIES / "hawser-load"
SET_UP_S, STEP_S, LONGEST_STALL_MS = 20, 6, 3000
THIS, NEXT = "", "next_release"
WORKLOAD = """
seed = {seed}
warmup_s = 2
duration_s = {duration_s}
drain_s = 30
[cluster]
nodes = [3, 3, 3]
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
    """Steps that are taken on the relays at fixed times while `hawser-load` plays."""

    def __init__(self, make):
        settings = dict(cluster=dict(snapshot_kib=128), archive=dict(seal_kib=128))
        self.world = make([region for region in THREE for _ in range(3)], settings).start()
        self.nodes, self.steps = self.world.nodes, []
        (self.version,) = self.metrics("cluster_version")

    def step(self, name, action, *arguments):
        self.steps.append((name, lambda: action(*arguments)))

    def roll(self, nodes, release):
        for node in nodes:
            self.step(f"{'upgrade' if release == NEXT else 'roll back'} {node.name}", self.restart, node, release)

    def restart(self, node, release):
        if node.process:
            node.process.terminate()
            node.process.wait()
        node.clock.environment = {**node.clock.environment, "HAWSER_PLANT": release}
        node.start()
        wait_until(node.ready, f"{node.name} is ready")
        if self.world.metric(node, "newest_version") != self.version + (release == NEXT):
            raise RuntimeError("this build has no stand-in for the next release")

    def kill_leader(self):
        """Kills the node that leads the most shards, and returns it."""
        victim = max(self.nodes, key=lambda node: self.world.metric(node, "led_shards"))
        victim.kill()
        return victim

    def kill_in_the_middle(self):
        killed = []
        self.step("kill the busiest leader", lambda: killed.append(self.kill_leader()))
        self.step("try to finish", self.cannot_finish)
        self.step("start it again", lambda: self.restart(killed[0], killed[0].clock.environment.get("HAWSER_PLANT", THIS)))

    def metrics(self, name):
        return {self.world.metric(node, name) for node in self.nodes if node.process}

    def later_fragments(self):
        return len(list(self.world.federation.glob("nodes/*/data/archive/fragments/**/*.next")))

    def cannot_finish(self):
        answer = self.world.admin("finish-upgrade")
        is_refused = answer.code and "start or remove" in answer.error
        expect("D120", "the upgrade cannot be finished meanwhile", is_refused and self.metrics("cluster_version") == {self.version}, answer)

    def finish(self):
        expect("D120", "the formats have not changed by themselves", self.metrics("cluster_version") == {self.version} and not self.later_fragments())
        answer = self.world.admin("finish-upgrade")
        expect("D120", "they change at the operator's word", not answer.code and self.metrics("cluster_version") == {self.version + 1}, answer)

    def play(self):
        folder, seed = self.world.folder, int(os.environ.get("SEED") or random.randrange(10**9))
        times = [1 + STEP_S * nth for nth in range(len(self.steps))]
        duration_s = times[-1] + 2 * STEP_S
        workload = WORKLOAD.format(seed=seed, duration_s=duration_s, rate=os.environ.get("RATE", 500))
        (folder / "workload.toml").write_text(workload + "".join(map(STEP.format, times)))
        note("seed", seed)
        start = int(time.time()) + SET_UP_S
        options = ["--part", "0/1", "--federation", self.world.federation, "--start", str(start), "--transport", "both"]
        load = subprocess.Popen([LOAD, "play", folder / "workload.toml", *options, "--out", folder / "part"])
        self.world.children.append(load)
        for at_s, (name, action) in zip(times, self.steps):
            time.sleep(max(0, start + at_s - time.time()))
            if (late_s := time.time() - start - at_s) > 1:
                note(f"{name} began {late_s:.0f} s late")
            action()
        expect("D120", "every step was taken under load", time.time() < start + duration_s and load.poll() is None)
        load.wait()
        expect("D120", "history has since been stored in the later format", self.later_fragments(), self.later_fragments())
        self.judge()

    def judge(self):
        folder = self.world.folder
        merged = call([LOAD, "merge", folder / "part/summary.bin", "--out", folder / "report"], None)
        report = json.loads((folder / "report/report.json").read_text())
        figures = {key: report[key] for key in ("sends", "deliveries", "owed_at_end")}
        expect("P1-P14", "the load generator's checker passes the run", merged.code == 0, f"{figures} {report['violations'][:3]}")
        judged = call([sys.executable, "-B", "audit/promises/judge.py"], None, call([LOAD, "history", folder / "part"], None).out)
        expect("P1-P14", "and so does the audit's", judged.code == 0, judged)
        stalls = [(fault["stall_ms"], name) for (name, _), fault in zip(self.steps, report["faults"], strict=True)]
        for stall_ms, name in stalls:
            note(f"{stall_ms:6.0f} ms: {name}")
        note("load average", round(os.getloadavg()[1]), "; clients:", report["clients"])
        longest_ms, name = max(stalls)
        expect("D120", "no send stalls for over 3 s", longest_ms <= LONGEST_STALL_MS, f"longest stall {longest_ms:.0f} ms: {name}")


def there_and_back_and_there(make):
    rollout = Rollout(make)
    nodes = rollout.nodes
    rollout.step("nothing, as a control", lambda: None)
    rollout.roll(nodes[:5], NEXT)
    rollout.kill_in_the_middle()
    rollout.roll(nodes[5:], NEXT)
    rollout.roll(nodes, THIS)
    rollout.roll(nodes, NEXT)
    rollout.step("finish", rollout.finish)
    rollout.step("nothing", lambda: None)
    rollout.step("restart on the later formats", rollout.restart, nodes[0], NEXT)
    rollout.play()


main(there_and_back_and_there)
