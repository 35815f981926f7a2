#!/usr/bin/env python3
"""Plays the audit's workloads and scenes side by side, and checks each. See README.md."""

import argparse
import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import costs
import doctor
from check import check
from port import Port
from relays import REGIONS, Relays, kept_votes
from scenes import SCENES
from search import blindness, leaks

WORKLOADS = sorted((Path(__file__).parent / "workloads").glob("*.toml"))
# So that faults also meet snapshots, trimmed logs and history that only the archive has.
SETTINGS = ["[cluster]", "snapshot_kib = 256", "trim_delay_s = 2", "[archive]", "seal_kib = 128", "seal_age_s = 10"]


def play_workload(binaries, folder, seed, workload):
    load = binaries / "hawser-load"
    settings = [f"--relay-toml={line}" for line in SETTINGS]
    command = [load, "run", workload, "--set", f"seed={seed}", "--out", folder, *settings]
    run = subprocess.run(command, capture_output=True, text=True)
    if run.returncode not in (0, 1):
        return "did not run", [run.stderr]
    with subprocess.Popen([load, "history", folder], stdout=subprocess.PIPE) as history:
        verdict = check(map(json.loads, history.stdout))
    report = json.loads((folder / "report.json").read_text())
    problems = verdict.problems()
    if history.returncode:
        problems.append("the history is incomplete")
    if run.returncode:
        problems.append(f"hawser-load itself found: {report['violations'][:3]}, {report['owed_at_end']} owed")
    if report["relay"]["unplanned_exits"]:
        problems.append("a relay exited by itself")
    struck = sum(bool(fault["nodes"]) for fault in report["faults"])
    if not struck:
        problems.append("no fault struck")
    summary = f"{verdict.summary()}, {struck} of {len(report['faults'])} faults struck"
    if workload.stem == costs.WORKLOAD:
        remark, more = costs.examine(report)
        return f"{summary}; {remark}", problems + more
    if workload.stem == "restless":
        pages = (page.read_text() for page in folder.rglob("*metrics*"))
        referred = sum(int(count) for page in pages for count in re.findall(r"^hawser_referrals_total (\d+)", page, re.M))
        return f"{summary}; {referred} devices referred", problems + ([] if referred else ["no device was referred"])
    return summary, problems


def play_scene(binaries, folder, seed, name):
    scene, hawser, federation = SCENES[name], binaries / "hawser", folder / "federation"
    port = Port(hawser, folder, federation, seed)
    relays = Relays(hawser, federation, getattr(scene, "REGIONS", REGIONS))
    relays.put_operator_on_call()
    try:
        remark = scene.play(port, relays, random.Random(seed))
        summary, problems, history = port.judge()
    except RuntimeError as error:
        return "did not finish", [str(error), *(it for person in port.people for it in person.problems[:2])]
    finally:
        exited = relays.stop()
    problems += [f"relay {name} exited by itself" for name in exited] + leaks(folder) + blindness(federation)
    problems += relays.needless_waits
    problems += [f"the history has no {kind}" for kind in set(scene.SHOWS) - {it["event"] for it in history}]
    if problems:
        return summary, problems
    resumed = relays.resumptions and f"the operator ended {relays.resumptions} cold starts"
    caught, missed = doctor.examine(name, history)
    return "; ".join(filter(None, [summary, remark, resumed, caught])), missed


def play(how, binaries, folder, *more):
    """Keeps a run's folder only as evidence."""
    began = time.monotonic()
    summary, problems = how(binaries, folder, *more)
    if kept := kept_votes(folder):
        summary += f"; {kept} restarts kept their votes"
    if not problems:
        shutil.rmtree(folder)
    return f"{summary} ({time.monotonic() - began:.0f} s)", problems


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the folder with hawser and hawser-load")
    parser.add_argument("only", nargs="*", help="names of runs; all by default")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    parser.add_argument("--jobs", type=int, default=7, help="how many runs at once")
    args = parser.parse_args()
    runs = {name: (play_scene, name) for name in SCENES} | {path.stem: (play_workload, path) for path in WORKLOADS}
    runs = {name: runs[name] for name in args.only or runs}
    out = Path(tempfile.mkdtemp(prefix="hawser-audit-"))
    print(f"Seed {args.seed}. This takes a few minutes.", flush=True)

    failed = False
    with ProcessPoolExecutor(args.jobs) as pool:
        results = {
            name: pool.submit(play, how, args.binaries.resolve(), out / name, args.seed, what)
            for name, (how, what) in runs.items()
        }
        for name, result in results.items():
            summary, problems = result.result()
            print(f"{'FAILED' if problems else 'held':7}{name:15}{summary}", *problems, sep="\n    ", flush=True)
            failed |= bool(problems)
    if failed:
        sys.exit(f"The evidence is in {out}")
    shutil.rmtree(out)


if __name__ == "__main__":
    main()
