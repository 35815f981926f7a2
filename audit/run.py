#!/usr/bin/env python3
"""Plays every audit workload and the black-box run side by side, and checks each. See README.md."""

import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import blackbox
import doctor
from check import check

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
    return f"{verdict.summary()}, {struck} of {len(report['faults'])} faults struck", problems


def play_blackbox(binaries, folder, seed):
    try:
        summary, problems, history = blackbox.play(binaries / "hawser", folder, seed)
    except RuntimeError as error:
        return "did not finish", [str(error)]
    if problems:
        return summary, problems
    caught, missed = doctor.examine(history)
    return f"{summary}; {caught}", missed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the folder with hawser and hawser-load")
    parser.add_argument("only", nargs="*", help="names of runs; all by default")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    args = parser.parse_args()
    runs = {path.stem: (play_workload, path) for path in WORKLOADS} | {"blackbox": (play_blackbox,)}
    runs = {name: runs[name] for name in args.only or runs}
    out = Path(tempfile.mkdtemp(prefix="hawser-audit-"))
    print(f"Seed {args.seed}. This takes a few minutes.", flush=True)

    failed = False
    with ProcessPoolExecutor(len(runs)) as pool:
        results = {
            name: pool.submit(play, args.binaries.resolve(), out / name, args.seed, *more)
            for name, (play, *more) in runs.items()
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
