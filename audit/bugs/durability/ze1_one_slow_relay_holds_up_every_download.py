#!/usr/bin/env python3
"""ZE1: one relay of nine has a slow way out. Files that the other eight could give at once wait for it.

Default settings. Run from the project's root with PYTHONPATH=audit/bugs:audit/promises:audit/bugs/durability.
"""
import os, random, signal, subprocess, time
from concurrent.futures import ThreadPoolExecutor

from xc_kit import cluster, group_of, on_loopback, only
from kit import MIB, NINE, expect, main
from shared.clusters import give_links_addresses, lift_limit

on_loopback()
LARGE, SMALL, KBIT, LIMIT_S = 3, 8, int(os.environ.get("KBIT", 1500)), 60


def slow(kbit):
    lines = ["qdisc add dev lo root handle 1: htb", f"class add dev lo parent 1: classid 1:1 htb rate {kbit}kbit quantum 3000"]
    lines += ["qdisc add dev lo parent 1:1 bfifo limit 16000"]
    lines += ["filter add dev lo parent 1: protocol ip pref 1 u32 match ip sport 7508 0xffff flowid 1:1"]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def one_slow_relay(make):
    world, pool = cluster(make, NINE, 1), ThreadPoolExecutor(LARGE + 1)
    give_links_addresses(world)
    world.start().order("wait")
    *people, other = pool.map(lambda n: world.enrol(f"p{n}")[0], range(LARGE + 1))
    group, last = group_of(other, "dock", *people), world.nodes[-1]
    data = dict(large=random.randbytes(20 * MIB), small=random.randbytes(50_000))
    for name, content in data.items():
        (world.folder / name).write_bytes(content)
    attach = lambda it, name: it.must("attach", group, world.folder / name)[-1]["record"]
    rounds = [(list(pool.map(attach, people, ["large"] * LARGE)), [attach(people[0], "small") for _ in range(SMALL)]) for _ in range(2)]
    only(world.nodes[1])
    list(pool.map(lambda it: it.read(group), [*people, other]))

    def save(phone, record, name):
        answer = phone.run("save", group, record, path := world.folder / f"saved-{record}", timeout=LIMIT_S, limit=LIMIT_S + 5)
        assert answer.code or path.read_bytes() == data[name], "wrong bytes"
        return answer

    for is_slow, (large, small) in zip([True, False], rounds):
        slow(KBIT) if is_slow else last.process.send_signal(signal.SIGSTOP)
        time.sleep(2)
        videos = [pool.submit(save, it, large[n - 1], "large") for n, it in enumerate(people)]
        time.sleep(1)
        photos = [save(other, it, "small") for it in small]
        when = f"with one relay's way out at {KBIT} kbit/s" if is_slow else "control: with that relay paused"
        for said, answers, bound_s in ("three files of 20 MiB", [it.result() for it in videos], 30), ("somebody else's photos of 50 kB", photos, 5):
            detail = ", ".join(f"{it.seconds:.1f} s" + f" (exit {it.code})" * bool(it.code) for it in answers)
            expect("ZE1", f"{when}, {said} are each saved within {bound_s} s", all(not it.code and it.seconds < bound_s for it in answers), detail)
        lift_limit()


main(one_slow_relay)
