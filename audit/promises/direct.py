#!/usr/bin/env python3
"""D193: everybody starts a conversation with everybody else at once, while relays fail. SEED=N repeats a plan."""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from itertools import permutations

from kit import FIVE, expect, main, note, offline, within
from port import together


def collisions(make):
    """Some first messages are queued offline, and a fifth of the later commands are killed and repeated."""
    seed = int(os.environ.get("SEED") or random.randrange(10**9))
    note("seed", seed)
    world = make(FIVE).start()
    people = [world.enrol(f"p{n}", region=FIVE[n % 5])[0] for n in range(8)]
    hall = people[0].create("hall", *people[1:])
    together(people[1:], lambda it: it.must("accept", hall))
    sent = {pair: [] for pair in permutations(people, 2)}

    def words(phone, peer):
        sent[phone, peer].append(f"{phone.name} to {peer.name} {len(sent[phone, peer])}")
        return "send", f"@{peer.name}", "--once", *sent[phone, peer][-1:] * 2

    def talk(phone):
        draw, peers = random.Random(f"{seed} {phone.name}"), [it for it in people if it is not phone]
        for peer in draw.sample(peers, 3):
            assert (answer := offline(phone, *words(phone, peer), timeout=4)).code == 4, answer
        while not faults.done():
            unmet = [it for it in peers if not sent[phone, it]]
            command = words(phone, (unmet or draw.choices(peers, [8, 4, 1, 1, 1, 1, 1]))[0])
            if draw.random() < 0.2:
                phone.run(*command, limit=draw.uniform(0.02, 0.3))
            phone.must(*command)

    with ThreadPoolExecutor() as pool:
        world.nodes[seed % 5].strike("pause", None)
        faults = pool.submit(world.relays.torment, random.Random(seed), [[], ["kill", "pause"], ["wipe", "kill"], ["kill"] * 5, ["pause", "pause"]])
        together(people, talk)
        faults.result()
    expect("D193", "nothing stays queued", within(60, lambda: not any(together(people, lambda it: it.must("status")[0]["queued"]))))
    wrong = [(phone.name, peer.name) for (phone, peer), texts in sent.items() if peer.texts(f"@{phone.name}") != texts]
    expect("D193", "every message arrives once and in order", not wrong, f"{sum(map(len, sent.values()))} messages; {wrong}")
    listed = [it for phone in people for it in phone.must("groups") if it["direct"]]
    is_one = len(listed) == len(sent) == 2 * len({it["group"] for it in listed}) and all(it["direct"]["state"] == "open" for it in listed)
    expect("D193", "each pair has one conversation", is_one, len(listed))
    agree = [a.must("verify", f"@{b.name}") == b.must("verify", f"@{a.name}") and not a.troubles(f"@{b.name}") for a, b in sent]
    expect("P5", "and the same keys in it", all(agree))


main(collisions)
