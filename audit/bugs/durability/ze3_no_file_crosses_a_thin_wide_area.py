#!/usr/bin/env python3
"""ZE3: once a piece of 128 KiB takes over 2 s between regions, no photo can be saved at all.

Nine relays on default settings. Run from the project's root with PYTHONPATH=audit/bugs:audit/promises:audit/bugs/durability.
"""
import os, random, subprocess, time

from xc_kit import cluster, group_of, on_loopback, only
from kit import NINE, expect, main
from shared.clusters import give_links_addresses, limit_wide_area

on_loopback()
RATES, PHOTO = [float(it) for it in os.environ.get("MBIT", "0.8 0.4").split()], 2_000_000


def thin_wide_area(make):
    world = cluster(make, NINE, 1)
    give_links_addresses(world)
    world.start().order("wait")
    ada, bram = world.enrol("ada", "bram")
    group, data = group_of(ada, "dock", bram), random.randbytes(PHOTO)
    (photo := world.folder / "photo").write_bytes(data)
    records = [ada.must("attach", group, photo)[-1]["record"] for _ in RATES]
    only(world.nodes[4])
    bram.read(group)
    # A whole region has enough fragments of its own.
    world.nodes[7].kill()
    for mbit, record in zip(RATES, records):
        limit_wide_area(world, mbit)
        time.sleep(2)
        answer = bram.run("save", group, record, path := world.folder / f"saved-{record}", timeout=50, limit=55)
        classes = subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True).stdout.split()
        carried = max(int(classes[n + 1]) for n, it in enumerate(classes) if it == "Sent") // 1000
        detail = f"exit {answer.code} after {answer.seconds:.1f} s; a whole copy needs {PHOTO * 8 / mbit / 1e6:.0f} s; the link carried {carried} kB; {answer.error[-120:]}"
        expect("ZE3", f"one photo of 2 MB is saved, at {mbit} Mbit/s into each region", not answer.code and path.read_bytes() == data, detail)


main(thin_wide_area)
