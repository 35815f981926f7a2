"""RP5: a backup fails whole above 512 MiB, and its memory grows with the history.

Run from the repository's root: python3 rp5_a_large_history_cannot_be_backed_up.py BIN_DIR [CASE...]
MESSAGES and BYTES set the history's size. The default is 600 MB in few messages, which is quick to send.
"""

import json
import os
import subprocess
import time

from kit import Phone, expect, main, note
from shared.people import invite, pair
from xd_kit import with_passphrase

MESSAGES, BYTES = int(os.environ.get("MESSAGES", 30_000)), int(os.environ.get("BYTES", 20_000))
# Stretching the passphrase takes 64 MiB.
MOST_MIB = 200
UNLIMITED = {"limits": {"requests_per_s": 999_999, "request_kib_per_s": 999_999}}


def measure(phone, *words):
    """What a command prints, and the most memory that it held, in MiB."""
    command, began = map(str, [*phone.command, "--json", "--timeout=30m", *words]), time.monotonic()
    child = subprocess.Popen(command, env=phone.clock.environment, stdout=subprocess.PIPE)
    printed, (_, _, usage) = child.stdout.read(), os.wait4(child.pid, 0)
    note(f"{words[0]}: {time.monotonic() - began:.1f} s, {usage.ru_utime + usage.ru_stime:.1f} s of processor, {usage.ru_maxrss >> 10} MiB")
    return json.loads(printed or "{}"), usage.ru_maxrss >> 10


def large_history(make):
    world, ana, _, group = pair(make, settings=UNLIMITED)
    step, file = max(1, 20_000_000 // BYTES), world.folder / "backup"
    for first in range(0, MESSAGES, step):
        lines = "".join(f"{it} ".ljust(BYTES, "x") + "\n" for it in range(first, min(first + step, MESSAGES)))
        command = map(str, [*ana.command, "--timeout=10m", "send", group])
        subprocess.run(command, input=lines, text=True, env=ana.clock.environment, stdout=subprocess.DEVNULL, check=True)
    with_passphrase(ana)
    saved, memory = measure(ana, "backup", file)
    expect("RP5", "a large history is backed up whole, in little memory", saved.get("messages") == MESSAGES and memory < MOST_MIB, f"{saved}, {memory} MiB")
    new = Phone(world, "new").enrol(invite(world, "ana", "--recovery"))
    with_passphrase(new)
    restored, memory = measure(new, "restore", file)
    expect("RP5", "and restored likewise", restored == {"added": MESSAGES, "left_out": 0} and memory < MOST_MIB, f"{restored}, {memory} MiB")


main(large_history)
