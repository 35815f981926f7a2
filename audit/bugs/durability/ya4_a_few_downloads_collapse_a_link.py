#!/usr/bin/env python3
"""YA4: a dozen people who save a photo each fill a link between regions with repeats, and hardly any gets it.

Nine relays on default settings. Each region receives a fixed rate from the other two, behind a queue of 50 ms (`tc`).
"""
import random, subprocess, time
from concurrent.futures import ThreadPoolExecutor

from xc_kit import cluster, group_of, on_loopback
from kit import MIB, NINE, expect, main
from shared.clusters import give_links_addresses, lift_limit, limit_wide_area

on_loopback()
PEOPLE, PHOTO_MIB = 12, 4


def scene(make, mbit, down, at_once):
    lift_limit()
    world = cluster(make, NINE, 1)
    give_links_addresses(world)
    world.start().order("wait")
    people = world.enrol(*[f"p{n}" for n in range(PEOPLE)])
    group, photo = group_of(people[0], "dock", *people[1:]), world.folder / "photo"
    photo.write_bytes(random.randbytes(PHOTO_MIB * MIB - 4096))
    records = list(ThreadPoolExecutor(4).map(lambda it: it.must("attach", group, photo)[-1]["record"], people))
    for node in world.nodes[3::3][:down]:
        node.kill()
    time.sleep(3)
    for it in people:
        it.read(group)
    limit_wide_area(world, mbit)
    most_s, began = PEOPLE * PHOTO_MIB * MIB * 8 / (mbit * 1e6), time.monotonic()
    left_s = lambda: max(1, began + 3 * most_s - time.monotonic())
    save = lambda n: people[n].run("save", group, records[n - 1], world.folder / f"saved-{n}", timeout=left_s(), limit=left_s() + 10)
    with ThreadPoolExecutor(at_once) as pool:
        answers = list(pool.map(save, range(PEOPLE)))
    failed, took_s = [it for it in answers if it.code], time.monotonic() - began
    classes = subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True).stdout.split()
    carried = max(int(classes[n + 1]) for n, it in enumerate(classes) if it == "Sent") // MIB
    detail = f"{PEOPLE - len(failed)} of {PEOPLE} in {took_s:.0f} s; the link carried {carried} MiB for at most {PEOPLE * PHOTO_MIB}"
    expect("P17", f"all are saved within three times the {most_s:.0f} s that whole copies would need", not failed, detail)
    for node in world.nodes:
        node.kill()


def control_one_at_a_time(make):
    scene(make, mbit=10, down=2, at_once=1)


def two_of_nine_down(make):
    scene(make, mbit=10, down=2, at_once=PEOPLE)


def none_down(make):
    scene(make, mbit=10, down=0, at_once=PEOPLE)


main(control_one_at_a_time, two_of_nine_down, none_down)
