"""DC5: an edit that was posted as the signal went is never dated, so it beats a later one (VC5)."""

import time

from kit import expect, main, offline
from shared.links import Link
from shared.people import link, pair


def lost_signal(make):
    _, ana, ben, group = pair(make)
    laptop, wire = link(ana, "laptop"), Link(ana, 80)
    for packets in 0, *range(5, 11), *range(5, 11):
        record = ana.must("send", group, "first")[0]["record"]
        laptop.read(group)
        sent = []
        wire.drops = lambda is_up, it: (is_up and sent.append(it)) or len(sent) > packets
        if ana.run("edit", group, record, "earlier", timeout=1.5).code == 4:
            time.sleep(1)
            offline(laptop, "edit", group, record, "later")
            wire.drops = lambda *_: False
            ana.must("status")
            told, found = laptop.run("status").error, ben.must("search", group)[-1]["text"]
            name = f"the signal goes after {packets} packets" if packets else "control, no signal at all"
            expect("VC5", f"{name}: the later edit stands", found == "later", (found, told))
        wire.drops = lambda *_: False


main(lost_signal)
