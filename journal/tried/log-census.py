#!/usr/bin/env python3
"""Counts the bytes of a relay's untrimmed log by field, from its first message to its last.

Usage: log-census.py DATA_DIR, of a run with --keep-disks and a `cluster.snapshot_kib` that it never reaches.
"""
import sys
from collections import Counter
from pathlib import Path

ACTIONS = {0: "commit", 1: "checkpoint", 2: "list", 5: "stock", 6: "claim", 17: "commit", 20: "list"}


def number(data, at):
    value = shift = 0
    while True:
        value |= (data[at] & 127) << shift
        at, shift = at + 1, shift + 7
        if data[at - 1] < 128:
            return value, at


def entries(folder):
    """The data of each Raft entry in raft-engine's files."""
    for path in sorted(folder.glob("log/log/entries/*.raftlog")):
        data, at = path.read_bytes(), 69
        while at + 16 <= len(data):
            size, end = (int.from_bytes(data[at + i : at + i + 8], "big") for i in (0, 8))
            if size == 0:
                break
            block, i = data[at + 16 : at + max(16, end - 4)], 0
            while i < len(block):
                key, i = number(block, i)
                value, i = number(block, i)
                if key & 7 == 2:
                    if key >> 3 == 4:
                        yield block[i : i + value]
                    i += value
            at += size >> 8


def count(batch):
    fields, at = Counter({"framing": 1}), 1
    if batch[0] not in (4, 5):
        return Counter({"archive": len(batch)})

    def take(name, size=None):
        nonlocal at
        value, end = number(batch, at) if size is None else (size, at + size)
        fields[name] += end - at
        at = end
        return value

    while at < len(batch):
        flags = take("framing")
        end = at + (flags >> 4)
        if flags & 5:
            fields["#messages"] += 1
            if flags & 2:
                take("stamp"), take("stamp", 8)
            take("alert", 6 * (flags >> 3 & 1)), take("group", 16 if flags & 1 else 4)
            if flags & 1:
                take("numbers"), take("sender", 16)
            else:
                take("sender", 4), take("numbers")
            take("numbers"), take("numbers"), take("tag", 8)
            take("sender data", 28), take("ciphertext", end - at)
            continue
        i = number(batch, at + 1)[1]
        i = number(batch, i + 1)[1] if batch[i] else i + 1
        kind = ACTIONS.get(batch[i], f"action {batch[i]}")
        fields["#" + kind] += 1
        if kind == "commit":
            size, i = number(batch, i + 1)
            take("commit: record", size)
            i += size + (batch[i + size] if i + size < end else 0)
            if i + 1 < end:
                size, i = number(batch, i)
                take("commit: GroupInfo", size)
                i += size
                for name in ("Welcome", "tree"):
                    size, i = number(batch, i + 1) if batch[i] else (0, i + 1)
                    take("commit: " + name, size)
                    i += size
        take(kind, end - at)
    return fields


batches = [count(it) for it in entries(Path(sys.argv[1])) if it]
busy = [at for at, it in enumerate(batches) if it["#messages"]]
total = sum(batches[busy[0] : busy[-1] + 1], Counter())
messages = total["#messages"]
for name, value in sorted(total.items()):
    print(f"{name:20}{value:12}{value / messages:9.2f}")
print(f"{'in all':32}{sum(v for k, v in total.items() if k[0] != '#') / messages:9.2f}")
