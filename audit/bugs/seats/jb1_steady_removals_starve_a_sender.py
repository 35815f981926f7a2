#!/usr/bin/env python3
"""JB1 (P14; docs/protocol.md: a gap is stretched for a sender that removals have shut out for 2 s).

Three admins remove people one at a time, at a steady pace. A connected member sends a line every 2 s.
"""
import itertools
from common import *

SECONDS = 30


def scene(make, period, wide_ms=80, admin_ms=80, sender_ms=1200):
    w = cluster(make, THREE)
    add_distance(w, wide_ms)
    w.start()
    admins, (ben,), (cai,) = w.enrol("ana", "dov", "eve"), w.enrol("ben", region="west"), w.enrol("cai")
    names = ["crew" + "".join(it) for it in itertools.product("abcdefghk", repeat=2)][: int(SECONDS / period) if period else 0]
    with ThreadPoolExecutor(6) as pool:
        crew = list(pool.map(lambda it: w.enrol(it)[0], names))
    group = admins[0].create("quay", *admins[1:], ben, cai, *crew)
    admins[0].must("policy", group, "--promote=dov", "--promote=eve")
    for it in *admins[1:], ben, cai:
        it.must("accept", group)
    Link(ben, sender_ms), [Link(it, admin_ms) for it in admins]
    sender, heard, sent = spawn(ben, "send", group, stdin=subprocess.PIPE), {}, {}
    reader = spawn(cai, "read", group, "--follow")
    threading.Thread(target=lambda: [heard.setdefault(json.loads(it).get("text"), time.time()) for it in reader.stdout], daemon=True).start()
    time.sleep(5)

    def remove():
        began = time.time()
        for n, name in enumerate(names):
            time.sleep(max(0, began + n * period - time.time()))
            spawn(admins[n % 3], "remove", group, name)

    threading.Thread(target=remove, daemon=True).start()
    for n in range(SECONDS // 2):
        time.sleep(2)
        sent[f"line {n}"] = time.time()
        print(f"line {n}", file=sender.stdin, flush=True)
    within(30, lambda: set(sent) <= set(heard))
    waits = [round(heard.get(text, time.time()) - at, 1) for text, at in sent.items()]
    left = sum(it.startswith("crew") for it in cai.members(group))
    statement = f"seconds between removals: {period}; relays {wide_ms} ms apart, admins {admin_ms} and sender {sender_ms} ms from theirs"
    expect("P14", f"{statement}: no line waits over 15 s", max(waits) <= 15, f"{waits}; {len(names) - left} of {len(names)} removed")
    [it.kill() for it in w.nodes]


def one_a_second(make):
    scene(make, 1.0)


def control_faster(make):
    scene(make, 0.4)


def control_none(make):
    scene(make, None)


main(one_a_second, control_faster, control_none)
