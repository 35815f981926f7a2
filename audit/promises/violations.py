"""Prints each thing that hawser-load found as a statement of its own, for verdict.py: violations.py NAME REPORT EXIT_CODE"""

import json
import sys
from pathlib import Path

name, report, code = sys.argv[1], json.loads(Path(sys.argv[2]).read_text()), int(sys.argv[3])
counts = {"are owed": report["owed_at_end"], "relays exited": report["relay"]["unplanned_exits"]}
broken = [f"{it['promise']}: {it['detail']}" for it in report["violations"]] + report["still_growing"]
broken += [f"{count} {what}" for what, count in counts.items() if count]
for statement in broken:
    print(f"BROKEN  {name}: {statement}")
if code > bool(broken):
    print("FAILED: hawser-load exited with", code)
