"""DC4: where only UDP passes and the round trip is over 0.4 s, `read` no longer connects in its default time."""

from kit import expect, main
from shared.commands import plainly
from shared.links import Link
from shared.people import pair

TCP = 6


def long_path(make):
    _, ana, ben, group = pair(make)
    wire = Link(ben)
    networks = {"TCP is dropped": lambda _, it: it[9] == TCP, "TCP connects, and then stalls": lambda _, it: it[9] == TCP and len(it) > 100}
    for network, wire.drops in networks.items():
        for n, wire.round_trip_ms in enumerate([350, 450, 450, 600, 600]):
            ana.say(group, text := f"{network} {n}")
            answer = plainly(ben, "read", group)
            name = f"{network}, {wire.round_trip_ms} ms" + ("" if n else ", control")
            expect("V4", f"{name}: `read` shows a new message", text in answer.out, f"exit {answer.code} after {answer.seconds:.1f} s {answer.error}")


main(long_path)
