"""VD2: where TCP is dropped, a relay that falls silent in a QUIC handshake keeps the device from dialling the other two."""

from kit import expect, main
from shared.links import Link
from shared.people import pair

TCP = 6


def play(make, passed, drops_tcp=True):
    _, ana, ben, group = pair(make)
    wire, heard, first = Link(ben, 80), [], []

    def drops(way, packet):
        if packet[0] >> 4 != 4 or packet[9] == TCP:
            return drops_tcp
        relay = packet[16:20] if way else packet[12:16]
        first[:] = first or [relay]
        if relay != first[0]:
            return False
        if len(heard) >= passed:
            return True
        heard.extend([] if way else [len(packet)])
        return False

    wire.drops = drops
    answer = ben.run("send", group, "hello", timeout=150)
    name = f"TCP {'is dropped' if drops_tcp else 'passes'}, and one relay of three is cut off after {passed} packets"
    name = name if passed and drops_tcp else f"control, {name}"
    expect("D200", f"{name}: a send ends within 15 s", answer.code == 0 and answer.seconds < 15, f"{heard} {answer}")


def controls(make):
    play(make, 0), play(make, 1, drops_tcp=False)


def after_retry(make):
    play(make, 1)


def after_certificate(make):
    play(make, 2)


def after_three(make):
    play(make, 3)


main(controls, after_retry, after_certificate, after_three)
