"""YC6: after a browser's clock has been set ahead under a connected page, the first messages of a group that it is added to are lost.

Run from the repository's root: [DAYS=100] python3 yc6_a_browsers_clock_leaps_and_a_new_group_is_lost.py BIN_DIR
"""

import os
import subprocess
from pathlib import Path

from yc_kit import App, browsers, web
from clock import Clock
from kit import expect, main

DAYS = float(os.environ.get("DAYS", 100))
# Chromium reads the time by this call, which the audit's clock leaves alone.
GETTIMEOFDAY = """
int gettimeofday(long *into, void *zone) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  into[0] = now.tv_sec, into[1] = now.tv_nsec / 1000;
  return 0;
}
"""


def leap(make):
    world = web(make)
    (ben,) = world.enrol("ben")
    library = world.folder / "browser-clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl"], input=Path("audit/clock.c").read_text() + GETTIMEOFDAY, text=True, check=True)
    with browsers() as playwright:
        for name, days, is_connected in ("ada", 0, True), ("bea", DAYS, False), ("cleo", DAYS, True):
            clock = Clock(world.folder, name)
            app = App(playwright, world, name, env=clock.environment | dict(LD_PRELOAD=str(library)))
            app.join(ben, f"old {name}"), app.say("hello"), app.rest(2)
            is_connected or (app.uplink.cut(), app.rest(1))
            clock.set(days), app.rest(2), app.say("still here"), app.rest(3)
            clock.set(0), app.uplink.mend(), app.rest(10), app.page.close()
            group = ben.must("create", f"new {name}", name)[0]["group"]
            ben.say(group, "first", "second")
            app.new_tab(f"group/{group}")
            # A member who is online could pass keys on.
            listener = ben.online()
            app.sees("first", 20), listener.kill(), ben.say(group, "third"), app.sees("third")
            how = f"the clock was {days:g} days ahead for 5 s, {'while connected' if is_connected else 'with no signal (control)'}" if days else "control, with a true clock"
            expect("P9 D42", f"{how}: all messages come in a group that she is added to later", app.saved() == ["first", "second", "third"], app.text())
            app.context.close()


main(leap)
