#!/usr/bin/env python3
"""Lists what broke in a folder of all.sh's logs, and fails unless each is a known issue: verdict.py FOLDER"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent))
from known_issues import open_ids  # noqa: E402

# A pattern for the beginning of each statement that an open bug breaks.
KNOWN = {
    "P2: all 5 lose power and 4 come back:": "R21",
    "P2: 4 of 9 are dead and one other is restarted cleanly:": "R21",
    "P2: writes resume with no operator after one more is restarted": "R21",
    "D192: her new group does not show$": "CD2",
    # The limit is 20 s. A stall of 23 s would be longer than any since that bug was narrowed.
    r"slow-voter: P2: sends stalled for 2[0-2]\.\d+ s while": "N230",
    r"surge: P2: sends stalled for (1[0-5]|\d)\d\.\d+ s while": "PD3",
    r"surge: P14: group \d+: request .* waited for \d\d\.\d+ s with": "PD3",
    r"steady-month: p99 latency has risen from \d+ ms to \d+ ms$": "N631",
}


def main() -> int:
    logs, held, is_sound = Path(sys.argv[1]), 0, True
    known = {statement: bug for statement, bug in KNOWN.items() if bug in open_ids()}
    for log in sorted(logs.glob("*.log")):
        lines = log.read_text(errors="replace").splitlines()
        held += sum(line.startswith("held") for line in lines)
        failures = [line for line in lines if line.startswith(("BROKEN", "FAILED", "Traceback"))]
        if log.with_suffix(".failed").exists() and not failures:
            failures = ["FAILED without saying why"]
        for line in failures:
            statement = line.removeprefix("BROKEN").strip()
            bug = next((bug for start, bug in known.items() if re.match(start, statement)), None)
            print(f"known, {bug}:" if bug else "NEW:", log.stem, line[:200])
            is_sound &= bug is not None
    print(f"{held} statements held. The logs are in {logs}")
    return int(not is_sound)


if __name__ == "__main__":
    sys.exit(main())
