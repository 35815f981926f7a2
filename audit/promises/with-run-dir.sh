#!/bin/sh
# Runs a command with a /run/hawser of its own, on a tmpfs, in which each relay keeps its witness: with-run-dir.sh COMMAND...
# Relays then keep their votes when they are killed. Their witnesses also outlast old and empty disks, which they must not vouch for.
# This tests restarts that keep their votes. The gain was not measured. It is not the default, so on
# a machine with no /run/hawser the checks treat every restart as a reboot. Use it to check both
# kinds. See journal/bugs/r21-a-restart-stops-a-bare-majority.md.
[ "$(id -u)" = 0 ] || user=--map-root-user
exec unshare $user --mount sh -c 'mount -t tmpfs tmpfs /run && mkdir -m 700 /run/hawser && exec "$@"' sh "$@"
