#!/usr/bin/env python3
"""VO3: Ctrl-C near the end of `hawser init --edge ...` leaves a folder without its edges, which the same command then refuses.

No relay is started. In the control the signal comes while the nodes' folders are made.
"""
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

HAWSER, broken = Path(sys.argv[1]).resolve() / "hawser", False
EDGES = [f"east-{it}" for it in "abcdef"]
for label, sign in [("", "edges"), ("control: ", "nodes")] * 3:
    with tempfile.TemporaryDirectory() as root:
        folder = Path(root) / "harborline"
        command = [HAWSER, "init", folder, *(f"--node={r}-1,{r},{r}.example.org" for r in ("east", "west", "south")), *(f"--edge={it},east,{it}.example.org" for it in EDGES)]
        first = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while first.poll() is None and not (folder / sign).exists():
            pass
        first.send_signal(signal.SIGINT), first.wait()
        again = subprocess.run(command, capture_output=True, text=True)
        whole = [it for it in EDGES if (folder / "edges" / it / "federation.toml").exists()]
        holds = whole == EDGES
        broken |= not holds
        detail = f"first exit {first.returncode}; again exit {again.returncode} {again.stderr.strip()[-150:]}; {len(whole)} of {len(EDGES)} edges"
        if not holds:
            mend = subprocess.run([HAWSER, "admin", "--federation", folder, "certify-edge", "east-a,east,east-a.example.org"], capture_output=True, text=True)
            detail += f"; certify-edge exit {mend.returncode} {mend.stderr.strip()[-150:]}"
        print("held  " if holds else "BROKEN", f" XU10: {label}repeating an interrupted `init` makes the whole folder [{detail}]")
sys.exit(broken)
