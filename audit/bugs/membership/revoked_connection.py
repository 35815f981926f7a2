"""How long a revoked phone keeps its connection. It is frozen, as a thief's would not leave."""

import signal
import time

from kit import THREE, expect, note, within


def revoke(make, is_cut_off, in_two_steps=False):
    world = make(THREE, islands=1).start()
    relay = world.islands[0]
    [phone] = world.enrol("ana", region=THREE[-1])
    online = phone.online()
    assert within(30, lambda: relay.connections() == 1)
    time.sleep(2)
    online.send_signal(signal.SIGSTOP)
    first_lost = next(it for it in world.nodes if it is not relay).process
    if in_two_steps:
        first_lost.send_signal(signal.SIGSTOP)
        time.sleep(5)
    if is_cut_off:
        world.cut()
    first_lost.send_signal(signal.SIGCONT)
    world.order("revoke", phone.device)
    since = time.monotonic()
    has_ended = within(5, lambda: relay.connections() == 0)
    within(30, lambda: relay.connections() == 0)
    note(f"the connection lasted for {time.monotonic() - since:.1f} s")
    world.heal()
    expect("YF5" if in_two_steps else "TL2", f"a revoked device is cut off within 5 s (its relay is {'' if is_cut_off else 'not '}cut off{' in two steps' * in_two_steps})", has_ended)
