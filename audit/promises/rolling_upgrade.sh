#!/usr/bin/env bash
# Runs rolling_upgrade.py, whose next release is a stand-in that only a build with planted bugs has.
# It needs Cargo and the whole repository, and checks the debug build of that, whatever BINARIES are given.
set -uo pipefail
cargo build --workspace --locked --features planted-bugs 2>/dev/null || { echo "FAILED to build"; exit 2; }
exec "$(dirname "$0")/rolling_upgrade.py" "${CARGO_TARGET_DIR:-target}/debug"
