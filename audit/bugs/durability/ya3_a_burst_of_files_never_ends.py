#!/usr/bin/env python3
"""YA3: once the files being sent would fill a link between regions for over ten seconds or so, none is ever stored.

Three relays on default settings. Each region receives a fixed rate from the other two, behind a queue of 50 ms (`tc`).
People queue a photo each with no signal, and then connect together and write a message.
"""
import random, subprocess, time
from concurrent.futures import ThreadPoolExecutor

from xc_kit import cluster, group_of, on_loopback
from kit import MIB, THREE, expect, main, note
from shared.clusters import give_links_addresses, lift_limit, limit_wide_area

on_loopback()


def scene(make, senders, mib, mbit, at_once):
    lift_limit()
    world = cluster(make, THREE, 1)
    give_links_addresses(world)
    world.start().order("wait")
    ana, *others = world.enrol(*[f"p{n}" for n in range(senders + 1)])
    group, photo = group_of(ana, "dock", *others), world.folder / "photo"
    photo.write_bytes(random.randbytes(mib * MIB - 4096))
    for it in others:
        it.must("attach", group, photo, "--no-wait")
    limit_wide_area(world, mbit)
    least_s, began = senders * mib * MIB * 8 / (mbit * 1e6), time.monotonic()
    left_s = lambda: max(1, began + 4 * least_s - time.monotonic())
    with ThreadPoolExecutor(at_once) as pool:
        answers = list(pool.map(lambda it: it.run("send", group, "hello", timeout=left_s(), limit=left_s() + 10), others))
    saved, took_s = sum(it.code == 0 for it in answers), time.monotonic() - began
    classes = subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True).stdout.split()
    carried = max(int(classes[n + 1]) for n, it in enumerate(classes) if it == "Sent") // MIB
    detail = f"{saved} of {senders} in {took_s:.0f} s; the link carried {carried} MiB for {senders * mib}"
    expect("P17", f"each photo, and the message behind it, is saved within four times the {least_s:.0f} s that the link needs", saved == senders, detail)
    if saved < senders:
        note("admin status exits with", world.admin("status").code)
    for node in world.nodes:
        node.kill()


def control_two_at_a_time(make):
    scene(make, senders=8, mib=4, mbit=6, at_once=2)


def eight_photos_at_once(make):
    scene(make, senders=8, mib=4, mbit=6, at_once=8)


main(control_two_at_a_time, eight_photos_at_once)
