#!/usr/bin/env python3
"""JB2 (P14, D59, Q16): a device that was removed and added again between two commands is refused as a non-member."""
from common import *


def scene(make, looks_first, cases):
    w = make(THREE).start()
    ana, ben, cai = w.enrol("ana", "ben", "cai")
    path = w.folder / "plan.txt"
    path.write_text("plan")
    for n, words in enumerate(cases):
        group = gather(ana, f"quay {n}", ben, cai)
        ana.must("remove", group, "ben")
        ana.must("add", group, "ben")
        ana.say(group, "welcome back")
        if looks_first:
            ben.must("status")
        command = [{"GROUP": group, "FILE": path}.get(it, it) for it in words]
        answer = ben.run(*command)
        what = f"`{' '.join(words)}`, {'after' if looks_first else 'with no'} `status`"
        expect("P14", f"{what}: a member is not refused", answer.code == 0, answer)
        if "--once" in words:
            repeats = [ben.run(*command) for _ in range(2)]
            expect("D59", f"{what}: repeating it delivers the message", ana.texts(group) == ["hello"], repeats[-1])
        elif "--no-wait" in words:
            after = ben.run("status")
            expect("D56", f"{what}: the next command delivers it", ana.texts(group) == ["hello"], after.error)
        ben.run("status")
        note("members:", ana.members(group))


CASES = [
    ["send", "GROUP", "hello"],
    ["send", "--once", "k1", "GROUP", "hello"],
    ["send", "--no-wait", "GROUP", "hello"],
    ["attach", "GROUP", "FILE"],
    ["rotate", "GROUP"],
    ["leave", "GROUP"],
]


def first_command(make):
    scene(make, False, CASES)


def control(make):
    scene(make, True, CASES)


main(first_command, control)
