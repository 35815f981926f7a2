"""`hawser-load play` against a cluster that a script runs, and the steps that the script takes meanwhile."""

import json
import os
import subprocess
import sys
import time

from kit import BINARIES, call, expect, note

# The load generator strikes no fault here. Each only makes its report give that step's stall.
STEP = '[[fault]]\nat_s = {}\nkind = "kill"\ntarget = "any"\nfor_s = 1\n'
LONGEST_STALL_MS = 3000


class Load:
    def __init__(self, world, workload, lead_s, *options, parts=1, binaries=BINARIES, federation=None, environment=None):
        """Its traffic begins after `lead_s`."""
        self.folder, self.program, self.start = world.folder, binaries / "hawser-load", int(time.time()) + lead_s
        (self.folder / "workload.toml").write_text(workload)
        words = [self.program, "play", self.folder / "workload.toml", "--federation", federation or world.federation, f"--start={self.start}", *options]
        self.outs = [self.folder / f"part{n}" for n in range(parts)]
        with open(self.folder / "load.log", "w") as log:
            streams = dict(stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            self.parts = [subprocess.Popen([*words, f"--part={n}/{parts}", "--out", out], env=environment, **streams) for n, out in enumerate(self.outs)]
        world.children += self.parts

    def wait_for(self, seconds):
        time.sleep(max(0, self.start + seconds - time.time()))

    def merge(self, limit_s=None):
        """Waits for every part to end, and returns the report."""
        for part in self.parts:
            part.wait(limit_s)
        self.merged = call([self.program, "merge", *(it / "summary.bin" for it in self.outs), "--out", self.folder / "report"], None)
        return json.loads((self.folder / "report/report.json").read_text())

    def judge(self):
        """Has both checkers judge the run, and returns the report."""
        report = self.merge()
        figures = {key: report[key] for key in ("sends", "deliveries", "owed_at_end")}
        expect("P1-P14", "the load generator's checker passes the run", self.merged.code == 0, f"{figures} {report['violations'][:3]}")
        history = "".join(call([self.program, "history", it], None).out for it in self.outs)
        judged = call([sys.executable, "-B", "audit/promises/judge.py"], None, history)
        expect("P1-P14", "and so does the audit's", judged.code == 0, judged)
        return report


class Steps:
    """Named actions that are taken at fixed times under a load, none of which may stall a send for long."""

    def __init__(self, every_s):
        self.every_s, self.steps, self.current = every_s, [], "set-up"

    def add(self, name, action=lambda: None, *arguments):
        self.steps.append((name, lambda: action(*arguments)))

    def times(self):
        return [1 + self.every_s * nth for nth in range(len(self.steps))]

    def faults(self):
        """To be appended to the workload."""
        return "".join(map(STEP.format, self.times()))

    def take(self, load, duration_s):
        for at_s, (self.current, action) in zip(self.times(), self.steps):
            load.wait_for(at_s)
            if (late_s := time.time() - load.start - at_s) > 1:
                note(f"{self.current} began {late_s:.0f} s late")
            action()
        expect("D120", "every step was taken under load", time.time() < load.start + duration_s and all(it.poll() is None for it in load.parts))

    def judge(self, report):
        stalls = [(fault["stall_ms"], name) for (name, _), fault in zip(self.steps, report["faults"], strict=True)]
        for stall_ms, name in stalls:
            note(f"{stall_ms:6.0f} ms: {name}")
        note("load average", round(os.getloadavg()[1]), "; clients:", report["clients"])
        longest_ms, name = max(stalls)
        expect("D120", "no send stalls for over 3 s", longest_ms <= LONGEST_STALL_MS, f"longest stall {longest_ms:.0f} ms: {name}")
