#!/usr/bin/env python3
"""YF6: `admin revoke` keeps to the relay that it chose first, although that has been cut off since."""

from kit import THREE, expect, main


def cut_off(make):
    for _ in range(3):
        world = make(THREE, islands=1).start()
        [phone] = world.enrol("ana", region=THREE[-1])
        world.cut()
        answer = world.admin("revoke", phone.device)
        world.heal()
        expect("P2, YF6", "a device is revoked just as one relay of three is cut off", answer.code == 0, answer)


main(cut_off)
