"""Forty people change one group in the same instant, again and again, as relays fail. None may starve."""

import time
from concurrent.futures import ThreadPoolExecutor

from people import DONE, REFUSED
from port import together
from relays import REGIONS

SHOWS = ["wish"]
ROUNDS = [["kill"], ["pause", "pause"], ["kill"] * 5, ["wipe", "kill"], ["pause"] * 3, ["roll back", "pause"]]


def play(port, relays, draw):
    relays.mend()
    everyone = port.enrol(40, REGIONS)
    hall = port.create(everyone[0], everyone[1:32])
    everyone[0].must("policy", hall, "--remove", "anyone")
    inside, outside = everyone[:32], everyone[32:]
    port.settle(inside)

    for faults in ROUNDS:
        draw.shuffle(inside)
        # The admin may leave, but no other member may remove her.
        (admin,) = inside[0].must("policy", hall)[0]["admins"]
        if 3 <= (place := [it.name for it in inside].index(admin)) < 8:
            inside.insert(8, inside.pop(place))
        leavers, removed, removers, adders = inside[:3], inside[3:8], inside[8:13], inside[13:21]
        deeds = {person: ["rotate"] for person in inside}
        deeds |= {person: ["leave"] for person in leavers}
        deeds |= {person: ["remove", target.name] for person, target in zip(removers, removed)}
        deeds |= {person: ["add", target.name] for person, target in zip(adders, outside)}

        # If she leaves, her heir may be one of those who are to go, and is then rightly spared.
        may_be_refused = removed + (removers if admin in [it.name for it in leavers] else [])
        codes = {}

        def ask(person):
            codes[person] = person.change(hall, *deeds[person], answers_due=[DONE, REFUSED] if person in may_be_refused else [DONE])
            person.send(hall)

        with ThreadPoolExecutor() as beside:
            storm = beside.submit(together, inside, ask)
            time.sleep(draw.uniform(0.05, 0.4))
            for relay, fault in zip(draw.sample(relays.all, len(faults)), faults):
                relay.strike(fault, draw)
            time.sleep(draw.uniform(1, 4))
            relays.mend()
            storm.result()
        port.settle(everyone)
        spared = [target for person, target in zip(removers, removed) if codes[person] == REFUSED]
        (heir,) = adders[0].must("policy", hall)[0]["admins"]
        assert all(it.name == heir for it in spared), f"a removal was refused, though only {heir} is an admin"
        gone = [it for it in inside[:8] if it not in spared]
        inside, outside = inside[8:] + spared + outside, gone
