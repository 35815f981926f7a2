#!/bin/sh
# Two faults of admin rights, with the command line on one real relay.
# Usage: admins.sh FOLDER_OF_BINARIES
hawser=$1/hawser
dir=$(mktemp -d)
cd "$dir" || exit 1
"$hawser" init --name=test . --node=n0,r0,127.0.0.1:7400 >/dev/null
printf '[disk]\nreserve_mib = 6\n' >>nodes/n0/relay.toml
"$hawser" relay --config nodes/n0/relay.toml 2>relay.log &
relay=$!
trap 'kill $relay; rm -rf "$dir"' EXIT
sleep 3
quietly() { who=$1; shift; HAWSER_HOME=$dir/$who HAWSER_KEY_FILE=$dir/key "$hawser" "$@"; }
as() { echo "\$ $*"; quietly "$@"; echo "  (exit $?)"; }
for who in ada bram chidi eve; do quietly $who enrol "$("$hawser" invite $who 2>/dev/null)" >/dev/null; done

echo "== A removed admin is an admin again as soon as any member adds her"
quietly ada create Quay bram chidi eve >/dev/null
for who in bram eve; do quietly $who accept Quay >/dev/null; done
as ada policy Quay --promote=eve
as ada remove Quay eve
sleep 1 # An addition that may have come before a removal is refused.
as bram add Quay eve
quietly eve read Quay >/dev/null
as eve remove Quay ada
as eve policy Quay

echo "== The last admin leaves, and nobody can be removed again"
quietly ada create Yard bram chidi >/dev/null
quietly bram accept Yard >/dev/null
as ada leave Yard
as bram send Yard hello
"$hawser" admin offboard ada >/dev/null
as bram remove Yard chidi
as bram policy Yard --promote=bram
