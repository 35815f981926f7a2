#!/bin/sh
# Runs a command with a /run/hawser of its own, on a tmpfs, in which each relay keeps its witness: with-run-dir.sh COMMAND...
# Relays then keep their votes when they are killed. Their witnesses also outlast old and empty disks, which they must not vouch for.
[ "$(id -u)" = 0 ] || user=--map-root-user
exec unshare $user --mount sh -c 'mount -t tmpfs tmpfs /run && mkdir -m 700 /run/hawser && exec "$@"' sh "$@"
