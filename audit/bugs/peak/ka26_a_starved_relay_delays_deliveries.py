#!/usr/bin/env python3
"""KA26: one relay of eight runs for 3% of the time. After its first seconds, under 2% of deliveries should be late.

It plays workloads/slow-relay.toml, and takes root, sixteen idle cores and two minutes.
"""

import re
import subprocess
import tempfile

from xp_kit import check, main

RIG = "--workload workloads/slow-relay.toml --packets 1000000 --megabytes 6000 --connections 5000 --slow r0n1 --slow-share 0.03"


def starved(programs):
    with tempfile.TemporaryDirectory(prefix="ka26-") as out:
        table = subprocess.run(["scripts/peak-rig", "--bin", programs, "--out", out, *RIG.split()], stdout=subprocess.PIPE, text=True).stdout
    late = float(re.search(r"Over 100 ms late.* ([\d.]+)%", table)[1])
    check(late <= 2, f"at most 2% of deliveries are over 100 ms late, from the eighth second on [{late}%]")


main(starved)
