"""People lose their seats with messages on their way. When they ask again, none may be told that a delivered one was refused."""

import signal
import time

from port import together
from relays import REGIONS

SHOWS = ["revoked", "unsure"]
ROUND_TRIP = 0.6


def play(port, relays, draw):
    relays.lay_slow_cable(ROUND_TRIP)
    relays.mend()
    admin, witness, leaver, *phones = port.enrol(15, REGIONS)
    group = port.create(admin, [witness, leaver, *phones])
    port.settle(port.people)

    def resume(*changes, options=()):
        """As if a command was killed after the first of its three lines, and is repeated after the admin's changes."""
        numbers, texts = zip(*(leaver.compose(group, 40) for _ in range(3)))
        # A command that does not wait still dials, and must not hear of a removal before it has queued its line.
        relays.cable.send_signal(signal.SIGSTOP if options else signal.SIGCONT)
        leaver.must("send", group, texts[0], "--once", f"{group}-{numbers[0]}", *options)
        leaver.posted.add((group, numbers[0]))
        relays.cable.send_signal(signal.SIGCONT)
        for verb in changes:
            admin.must(verb, group, leaver.name)
        port.settle([leaver])
        leaver.post(group, numbers, ["send", group], "\n".join(texts) + "\n", "60s")

    # The first line is queued for a seat that has ended, and all go in the next. Then the first goes, and the rest cannot.
    admin.must("remove", group, leaver.name)
    resume("add", options=["--no-wait"])
    resume("remove")
    port.settle(port.people)

    def cut_short(phone):
        """The first message may wait for a change of keys, and the second shows how long one takes."""
        for _ in range(2):
            began = time.monotonic()
            n, text = phone.compose(group, 40)
            answer = phone.must("send", group, text)[0]
            phone.note(group, "ack", n=n, epoch=answer["epoch"], record=answer["record"])
        life = time.monotonic() - began - phone.draw.uniform(0.2, 1.5) * ROUND_TRIP
        n, text = phone.compose(group, 40)
        phone.run("send", group, text, "--once", f"{group}-{n}", kill_after=life, timeout="60s")
        return n, text

    relays.cable.send_signal(signal.SIGUSR1)
    last = together(phones, cut_short)
    relays.cable.send_signal(signal.SIGUSR1)
    relays.torment(draw, [["kill", "wipe"]])
    for phone in phones:
        phone.lost = True
        relays.order("revoke", phone.device)
        phone.note(group, "revoked")
    for phone, (n, text) in zip(phones, last):
        phone.post(group, [n], ["send", group, text], "", "60s")
    admin.send(group)
    port.settle([admin, witness, leaver])
    for phone in phones:
        phone.catch_up(group)
    heard = {entry.get("text") for entry in witness.read[group]}
    unsure = [text for phone, (_, text) in zip(phones, last) if any(it["event"] == "unsure" for it in phone.events)]
    return f"{len(heard & set(unsure))} of {len(unsure)} messages of unknown fate had been delivered"
