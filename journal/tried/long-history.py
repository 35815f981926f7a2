"""Times the restore and the backup of one group's messages, and gives each command's peak memory.

The relays would take over half an hour over 2 million, so the first backup is made up from a real one.
From the root: MESSAGES=2000000 PYTHONPATH=audit/bugs:audit/promises:audit/bugs/device python3 THIS BINARIES
"""

import filecmp
import os
import random
import subprocess

from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.kdf.argon2 import Argon2id
from kit import expect, main, note
from xd_kit import link, with_passphrase

COUNT, MAGIC = int(os.environ["MESSAGES"]), b"hawser history\n"


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def skip(data, at, count):
    for _ in range(count):
        while data[at] > 127:
            at += 1
        at += 1
    return at


def make_up(real, path):
    """A backup with COUNT messages like the real one's only message."""
    data = real.read_bytes()
    head, rest = data[:48], data[48:]
    cipher = AESGCM(Argon2id(salt=head[16:], length=32, iterations=3, lanes=4, memory_cost=65536).derive(b"a long enough passphrase"))
    nonces, chunks = (n.to_bytes(12, "big") for n in range(1 << 30)), []
    for n in range(2):
        end = 4 + int.from_bytes(rest[:4], "big")
        chunks.append(cipher.decrypt(n.to_bytes(12, "big"), rest[4:end], MAGIC))
        rest = rest[end:]
    account, parcel = chunks
    count_at = skip(parcel, 1, 2)
    between, rng = parcel[skip(parcel, count_at, 2) : parcel.index(b"\x06sample")], random.Random(1)

    def message(n):
        body = f"{n} ".encode() + b"x" * min(4000, int(40 * rng.paretovariate(1.5)))
        return varint(n + 100) + between + varint(len(body)) + body + bytes(5)

    with path.open("wb") as file:
        def write(chunk):
            file.write((len(chunk) + 16).to_bytes(4, "big") + cipher.encrypt(next(nonces), chunk, MAGIC))

        file.write(head)
        write(account)
        for first in reversed(range(0, COUNT, 2500)):
            write(b"\x01" + parcel[1:count_at] + varint(2500) + b"".join(map(message, range(first, first + 2500))) + b"\x00")
        write(b"")


def timed(phone, *words):
    report = phone.world.folder / "time"
    command = ["/usr/bin/time", "-f", "%e s, %U s user, %M kB", "-o", report, *phone.command, "--json", *words]
    out = subprocess.run(list(map(str, command)), env=phone.clock.environment, text=True, capture_output=True)
    note(phone.name, words[0], report.read_text().strip(), f"exit {out.returncode}", (out.stdout + out.stderr).strip()[:60])


def history(make):
    world = make(["east"]).start()
    (ana,), folder = world.enrol("ana"), world.folder
    group = ana.create("quay")
    ana.say(group, "sample")
    first, second = (link(ana, name, share=False) for name in ("first", "second"))
    with_passphrase(ana, first, second)
    ana.must("backup", folder / "real")
    make_up(folder / "real", folder / "made")
    timed(first, "restore", folder / "made")
    timed(first, "backup", folder / "again")
    note((folder / "again").stat().st_size, "bytes")
    timed(second, "restore", folder / "again")
    for it in first, second:
        timed(it, "export", group, folder / it.name)
    expect("R96", "both read alike", filecmp.cmp(folder / "first", folder / "second", shallow=False))


main(history)
