#!/usr/bin/env bash
# P16, D85: one member with 33 devices attacks a group of 2,000 in each way (or in those named), while others talk.
#   attacks.sh BINARIES [KIND...]        SEED=N repeats a seed. Run it from the repository's root.
set -uo pipefail
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --map-root-user --net "$0" "$@"
ip link set lo up
bin=$1 failed=0
shift
for kind in ${@:-padded-removals unenrolled-adds rejoins rotations wasted-leases churn large-commits large-messages}; do
  seed=${SEED:-$RANDOM} out=$(mktemp -d -t "hawser-$kind-XXXX")
  if "$bin/hawser-load" run workloads/siege.toml --scale 4 --set "seed=$seed" --attack "$kind" --out "$out" >"$out.log" 2>&1; then
    echo "held    P16, D85: every promise holds beside $kind [seed $seed]"
    grep -i '^attack' "$out.log" | sed 's/^/        /'
    rm -r "$out" "$out.log"
  else
    echo "BROKEN  P16, D85: every promise holds beside $kind [seed $seed; the evidence is in $out and $out.log]"
    failed=1
  fi
done
exit $failed
