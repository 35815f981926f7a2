"""Lost phones keep talking as they are revoked, some of them through a relay that has been cut off."""

import signal
import time

from people import DONE
from relays import wait_until

SHOWS = ["revoked"]


def play(port, relays, draw):
    island = relays.all[-1]
    relays.lay_cable(island)
    relays.mend()
    admin, *crew = port.enrol(6, ["east", "south", "west"])
    owners = port.enrol(4, ["east", "west"])
    phones = [port.person(f"{owner.name}-lost") for owner in owners]
    for owner, phone in zip(owners, phones):
        phone.enrol("south", owner.must("devices", "link", "--no-wait")[0]["code"])
        phone.lost = True
    # A device is listed a moment before its key packages arrive.
    time.sleep(2)
    groups = [port.create(admin, crew + owners) for _ in range(3)]
    port.settle(port.people)
    routine, held = port.routine(admin, crew), []

    def deed(person):
        if person in phones:
            person.converse(person.draw.choice(groups), person.draw.uniform(1, 5))
        elif person in owners:
            person.send(person.draw.choice(groups))
        else:
            routine(person)

    def revoke(owner, phone, by_operator):
        if by_operator:
            relays.order("revoke", phone.device)
        else:
            words = ["devices", "revoke", phone.device]
            wait_until(lambda: owner.run(*words, timeout="60s")[0] == DONE, "a revocation")
        for group in groups:
            phone.note(group, "revoked")

    with port.working(port.people, deed):
        for turn, (owner, phone) in enumerate(zip(owners, phones)):
            time.sleep(draw.uniform(4, 6))
            if turn < 2:
                wait_until(island.connections, "the island has devices")
                relays.cable.send_signal(signal.SIGSTOP)
                time.sleep(draw.uniform(0, 1.5))
                held.append(island.connections())
            else:
                draw.choice(relays.all).strike("pause", draw)
            revoke(owner, phone, by_operator=turn % 2)
            if turn >= 2:
                for relay, fault in zip(draw.sample(relays.all, 5), ["wipe"] * 2 + ["kill"] * 3):
                    relay.strike(fault, draw)
            time.sleep(draw.uniform(3, 8))
            relays.cable.send_signal(signal.SIGCONT)
            relays.mend()
        time.sleep(3)
    port.settle([admin, *crew, *owners])
    for phone in phones:
        for group in groups:
            phone.catch_up(group)
    if not any(held):
        raise RuntimeError("the relay that was cut off held no device")
    return f"the cut-off relay held {held} devices"
