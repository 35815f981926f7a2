"""DC2: `notify` never tells of a mention that an edit adds, if it told of that group ahead of a backlog and was restarted."""

import json
import os
import time

from kit import THREE, expect, main, within
from shared.commands import collect, has, spawn
from shared.links import Link


def attempt(make, backlog):
    world = make(THREE).start()
    ana, ben = world.enrol("ana", "ben")
    busy, muted = (ana.create(it, ben) for it in ("busy", "muted"))
    ben.must("accept", busy), ben.must("accept", muted), ben.must("mute", muted)
    ana.say(busy, *(os.urandom(200).hex() for _ in range(backlog)))
    first, _ = ana.say(muted, "the crane is down", "@ben lunch?")
    wire = Link(ben, 80, 1500)
    notify = spawn(ben, "notify")
    before = collect(notify.stdout)
    assert within(15, lambda: has(before, "@ben lunch?"))
    time.sleep(0.5)
    notify.terminate(), notify.wait(), wire.leave()
    ana.must("edit", muted, first["record"], "@ben the crane is down")
    ana.say(busy, "end")
    after = collect(spawn(ben, "notify").stdout)
    assert within(60, lambda: has(after, "end"))
    time.sleep(3)
    told = [it["text"] for it in map(json.loads, before + after) if it["group"] == muted]
    name = f"behind {backlog} messages of another group" if backlog > 1 else "control, with no backlog"
    expect("Q41", f"{name}: a mention that an edit adds is told of", "@ben the crane is down" in told, told)


def mention(make):
    for backlog in 1, 3000, 3000:
        attempt(make, backlog)


main(mention)
