#!/usr/bin/env bash
# P9, D111: a commit is spoilt for half of a group, most of which is offline. Seconds later, over half of its members are removed.
set -uo pipefail
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --map-root-user --net "$0" "$@"
ip link set lo up
out=$(mktemp -d -t hawser-removed-XXXX) seed=${SEED:-$RANDOM}
# KEEP=1 leaves the run's files to be examined. It is off because they take disk space. Set it to
# trace a failure. The gain was not measured, and no journal entry covers it.
trap '[[ ${KEEP:-} ]] && echo "        $out" || rm -r "$out"' EXIT
echo "        seed $seed"
cat >"$out/workload.toml" <<TOML
seed = $seed
duration_s = 20
cluster = { nodes = [1, 1, 1], client_rtt_ms = 40 }
population = { devices = 60, groups = 1, size_median = 3, size_max = 3, online = 0.4 }
traffic.rate = 1
group = [{ name = "hall", size = 40, rate = 400 }]
event = [{ at_s = 6, kind = "rotate", count = 1, group = "hall" }, { at_s = 12, kind = "remove", count = 24, over_s = 5, group = "hall" }]
TOML
"$1/hawser-load" run "$out/workload.toml" --poison 5 --spoil path-secrets --out "$out/run" >"$out/log" 2>&1
(($? <= 1)) || { tail "$out/log"; exit 2; }
"$1/hawser-load" history "$out/run" >"$out/history"
python3 -B - "$out/history" <<'PY'
import json
import sys
from collections import Counter

sys.path.insert(0, "audit")
from check import check

history = [json.loads(line) for line in open(sys.argv[1])]
hall = [it for it in history if it.get("name") == "hall"]
removed = {it["device"]: it["epoch"] for it in hall if it["event"] == "removed"}
victims = {it["device"] for it in hall if it["event"] == "cut_off"}
sent = {(it["device"], it["n"]): it["epoch"] for it in hall if it["event"] == "ack"}
read = {device: set() for device in {it["device"] for it in hall if it["event"] == "epoch"}}
for it in hall:
    if it["event"] == "decrypt":
        read[it["device"]].add((it["sender"], it["n"]))
late = [it for it in hall if it["event"] == "decrypt" and it["epoch"] >= removed.get(it["device"], 1 << 62)]
holes = [(device, key[0]) for device in read for key, epoch in sent.items() if key[0] != device and epoch < removed.get(device, 1 << 62) and key not in read[device]]
missed = Counter(device for device, _ in holes)
# What waited behind a lost message is shown when that is given up, which may be after later removals.
behind = set(holes)
rest = (it for it in history if not (it["event"] == "decrypt" and it.get("name") == "hall" and (it["device"], it["sender"]) in behind))
others = [it for it in check(rest).problems() if not it.startswith(("broken", "P9"))]
statements = [
    ("P6, D111: no removed device reads anything from its removal on", late[:3]),
    ("P3, P4, P7, P10: the audit's checker finds nothing but missed messages", others),
    ("P9: every member that stays reads every message", {it: n for it, n in missed.items() if it not in removed}),
    ("P9, D94: every removed member reads all that was sent while it was one", {it: n for it, n in missed.items() if it in removed}),
]
print(f"        {len(sent)} acknowledged; {len(victims)} victims, of which {len(victims & removed.keys())} were removed")
for statement, problems in statements:
    print("BROKEN " if problems else "held   ", statement, f"[{problems}]" if problems else "")
sys.exit(any(problems for _, problems in statements))
PY
