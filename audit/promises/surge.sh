#!/usr/bin/env bash
# P17, D110: nine relays on thin links are offered several times what they can log, and a region loses power. It needs root.
set -uo pipefail
here=$(dirname "$0") out=$(mktemp -d -t hawser-surge-XXXX) seed=${SEED:-$((RANDOM * 32768 + RANDOM))}
echo "        seed $seed"
cat >"$out/workload.toml" <<TOML
seed = $seed
duration_s = 100
drain_s = 200
cluster = { nodes = [3, 3, 3], client_rtt_ms = 40 }
population = { devices = 300, groups = 50, size_median = 6, size_max = 20, online = 0.6 }
traffic = { rate = 10, bytes_median = 2000, bytes_sigma = 0.5 }
churn = { join = 12, leave = 6, remove = 30, rotate = 30 }
event = [{ at_s = 5, kind = "send", count = 8000, over_s = 10 }, { at_s = 10, kind = "return", count = 80, over_s = 3 }]
fault = [{ at_s = 20, kind = "power_loss", target = "region:0", for_s = 5 }]
TOML
scripts/thin-links 8mbit "$1/hawser-load" run "$out/workload.toml" --out "$out/run" \
  --relay-toml '[threads]' --relay-toml 'gateways = 1' --relay-toml 'workers = 1' >"$out/log" 2>&1
code=$?
sed 's/^/        /' "$out/log" | tail -40
python3 "$here/violations.py" surge "$out/run/report.json" $code
statement="P17, D110: the backlog clears with no operator, and the audit's checker passes the record"
if "$1/hawser-load" history "$out/run" | python3 -B "$here/judge.py"; then echo "held    $statement"; else echo "BROKEN  $statement"; code=1; fi
if ((code)); then echo "        the evidence is in $out"; else rm -r "$out"; fi
exit $code
