#!/usr/bin/env python3
"""JB3 (D143, Q32): `read` stops after 5 s in a backlog that is moving, if that backlog spans many seats."""
from common import *


def scene(make, round_trip_ms, is_removed):
    w = make(THREE).start()
    ana, ben, cai = w.enrol("ana", "ben", "cai")
    group, said = gather(ana, "quay", ben, cai), []
    for n in range(20):
        said += bulk(ana, group, 1, f"{n}.", 4)
        for verb in "remove", "add":
            ana.must(verb, group, "ben" if is_removed else "cai")
    Link(ben, round_trip_ms)
    answer = plainly(ben, "read", group, "--all")
    got = [it["text"] for it in answer.lines if it["kind"] == "message"]
    statement = f"{round_trip_ms} ms, {'he' if is_removed else 'another'} was removed and added 20 times: `read` stays for the backlog"
    expect("D143 Q32", statement, got == said, f"{len(got)} of {len(said)}, last entry {answer.lines[-1]['kind']}; {answer.error and answer}")


def many_seats(make):
    scene(make, 200, True)


def control_near(make):
    scene(make, 0, True)


def control_one_seat(make):
    scene(make, 200, False)


main(many_seats, control_near, control_one_seat)
