"""The second half of a double tap on a sheet sends the draft beneath it."""
import time
from common import expect, main, web_pair

def through(make):
    with web_pair(make) as (world, ana, mia, g):
        for n, gap in enumerate([100, 380, 380]):
            ana.say(g, f"question {n}"); mia.box().fill(f"private draft {n}"); time.sleep(.6)
            b = mia.page.get_by_role("button", name="Send", exact=True).bounding_box()
            x, y = b["x"] + 12, b["y"] + 15
            mia.act(f"question {n}"); time.sleep(.5)
            name = mia.page.evaluate("([x, y]) => document.elementFromPoint(x, y).closest('button')?.innerText", [x, y])
            mia.page.mouse.click(x, y); time.sleep(gap / 1000); mia.page.mouse.click(x, y); time.sleep(1)
            expect("WA3" if n else "control", f"a double tap of {gap} ms on a sheet's {name!r} sends no draft", f"private draft {n}" not in ana.texts(g))
            mia.page.keyboard.press("Escape")

main(through)
