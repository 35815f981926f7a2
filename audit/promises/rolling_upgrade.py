#!/usr/bin/env python3
"""P1-P14, D120: nine relays are upgraded, rolled back and upgraded for good under load. Prints the longest stall.

The next release is the stand-in, which only a build with `--features planted-bugs` has:

    cargo build --workspace --features planted-bugs && audit/promises/rolling_upgrade.py target/debug

The devices keep this release throughout. SEED=N repeats a workload, and RATE=N sets its messages a second.
"""

import os
import random

from kit import THREE, expect, main, note, wait_until
from load_in_parts import Load, Steps

SET_UP_S, STEP_S = 20, 6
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


class Rollout(Steps):
    def __init__(self, make):
        super().__init__(STEP_S)
        settings = dict(cluster=dict(snapshot_kib=128), archive=dict(seal_kib=128))
        self.world = make([region for region in THREE for _ in range(3)], settings).start()
        self.nodes = self.world.nodes
        (self.version,) = self.metrics("cluster_version")

    def roll(self, nodes, release):
        for node in nodes:
            self.add(f"{'upgrade' if release == NEXT else 'roll back'} {node.name}", self.restart, node, release)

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
        self.add("kill the busiest leader", lambda: killed.append(self.kill_leader()))
        self.add("try to finish", self.cannot_finish)
        self.add("start it again", lambda: self.restart(killed[0], killed[0].clock.environment.get("HAWSER_PLANT", THIS)))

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
        seed, duration_s = int(os.environ.get("SEED") or random.randrange(10**9)), self.times()[-1] + 2 * STEP_S
        workload = WORKLOAD.format(seed=seed, duration_s=duration_s, rate=os.environ.get("RATE", 500))
        note("seed", seed)
        load = Load(self.world, workload + self.faults(), SET_UP_S, "--transport=both")
        self.take(load, duration_s)
        report = load.judge()
        expect("D120", "history has since been stored in the later format", self.later_fragments(), self.later_fragments())
        self.judge(report)


def there_and_back_and_there(make):
    rollout = Rollout(make)
    nodes = rollout.nodes
    rollout.add("nothing, as a control")
    rollout.roll(nodes[:5], NEXT)
    rollout.kill_in_the_middle()
    rollout.roll(nodes[5:], NEXT)
    rollout.roll(nodes, THIS)
    rollout.roll(nodes, NEXT)
    rollout.add("finish", rollout.finish)
    rollout.add("nothing")
    rollout.add("restart on the later formats", rollout.restart, nodes[0], NEXT)
    rollout.play()


main(there_and_back_and_there)
