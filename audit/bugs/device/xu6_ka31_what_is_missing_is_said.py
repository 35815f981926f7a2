"""XU6: an export did not show its gaps. KA31: `read` exited with 0 although it could not get the history."""

import os
import time

from kit import expect, main
from shared.people import pair


def export(make):
    world, ana, ben, group = pair(make)
    ben.say(group, "Shall we load bay 4?")
    ana.read(group)
    ben.say(group, "Forget that. Shall we stop work?")
    for day in (20, 40, 60):
        world.skip_to(day)
        ben.say(group, f"day {day}")
    time.sleep(8)
    assert ana.troubles(group)
    file = world.folder / "quay.txt"
    (saved,) = ana.must("export", group, file)
    lines = file.read_text().splitlines()
    expect("XU6", "the gap has a line, after the last message before it", lines[2].startswith("# Messages are missing"), lines)
    expect("XU6", "only messages are counted", saved["messages"] == sum(not it.startswith("#") for it in lines), saved)


def unreadable(make):
    world, ana, ben, group = pair(make)
    ben.say(group, *(os.urandom(500).hex() for _ in range(300)))
    # The messages leave the log once they have been sealed.
    for _ in range(8):
        time.sleep(2)
        ben.say(group, *(os.urandom(500).hex() for _ in range(40)))
    for node in world.nodes:
        node.kill()
    for node in world.nodes:
        for path in (node.data / "archive").rglob("*"):
            if path.is_file() and path.stat().st_size > 8192:
                path.write_bytes(bytes(path.stat().st_size))
    world.start().resume()
    answer = ana.run("read", group, "--all")
    assert not any(it["kind"] == "message" for it in answer.lines), answer
    expect("KA31", "`read` exits with 5 and names the group", answer.code == 5 and "quay" in answer.error, answer)


main(export, unreadable)
