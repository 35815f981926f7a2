#!/usr/bin/env python3
"""Runs the scripts that show particular bugs, from the repository's root.

A script is named after its bugs' ids. It is expected to fail while README.md lists one of those
under "Known issues", or docs/performance.md under "Missed goals", and must otherwise hold.
"""
import argparse
import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).parent
sys.path.insert(0, str(HERE.parent))
from known_issues import ID, open_ids  # noqa: E402

ENVIRONMENT = os.environ | {"PYTHONPATH": "audit/bugs:audit/promises"}


def ids_of(script: Path) -> set[str]:
    prefix = re.match(rf"({ID}_)*", script.stem.upper())
    return set(re.findall(ID, prefix[0]))


def play(script: Path, binaries: Path, log: Path, limit_s: float) -> str:
    app = ["web/dist"] if script.parent.name == "public" else []
    with log.open("w") as output:
        command = [sys.executable, "-B", script, binaries, *app]
        child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=ENVIRONMENT, start_new_session=True)
        try:
            child.wait(limit_s)
        except subprocess.TimeoutExpired:
            return "did not end"
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
    said = {line.split(" ")[0] for line in log.read_text(errors="replace").splitlines()}
    if "BROKEN" in said:
        return "broken"
    return "held" if "held" in said and child.returncode == 0 else "did not run"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path)
    parser.add_argument("ids", nargs="*", type=str.upper, help="only these bugs")
    parser.add_argument("--jobs", type=int, default=6)
    parser.add_argument("--limit", type=float, default=1200, help="seconds for each script")
    parser.add_argument("--strict", action="store_true", help="fail if an open bug does not show; some are races")
    options = parser.parse_intermixed_args()
    scripts = [it for it in sorted(HERE.glob("*/*.py")) if ids_of(it)]
    if unknown := set(options.ids).difference(*map(ids_of, scripts)):
        parser.error(f"no script shows {', '.join(sorted(unknown))}")
    chosen = [it for it in scripts if not options.ids or ids_of(it) & set(options.ids)]
    known, logs = open_ids(), Path(tempfile.mkdtemp(prefix="hawser-bugs-"))

    def is_as_expected(script: Path) -> bool:
        began = time.monotonic()
        verdict = play(script, options.binaries.resolve(), logs / f"{script.stem}.log", options.limit)
        expected = ["held"] if known.isdisjoint(ids_of(script)) else ["broken"] if options.strict else ["broken", "held"]
        remark = "as expected" if verdict == expected[0] else "though it is open" if verdict in expected else "FAILED"
        print(f"{script.relative_to(HERE)}: {verdict}, {remark} ({time.monotonic() - began:.0f} s)", flush=True)
        return verdict in expected

    with ThreadPoolExecutor(options.jobs) as pool:
        failed = list(pool.map(is_as_expected, chosen)).count(False)
    print(f"bugs: {len(chosen) - failed} passed, {failed} failed")
    if failed:
        print(f"The logs are in {logs}")
    else:
        shutil.rmtree(logs)
    return int(failed > 0)


if __name__ == "__main__":
    sys.exit(main())
