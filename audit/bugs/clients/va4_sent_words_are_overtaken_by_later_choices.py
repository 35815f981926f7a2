"""What is sent behind large files reaches the device seconds after Send, and so after what the user does next."""

import os

from common import expect, main, web_pair, within


def videos(world, mia, count):
    paths = [world.folder / f"video{n}.mp4" for n in range(count)]
    for path in paths:
        path.write_bytes(os.urandom(20 << 20))
    if paths:
        mia.attach(*paths)
        mia.page.wait_for_timeout(8000)
        mia.tap("Send")


def lifetime(make):
    with web_pair(make) as (world, ana, mia, group):

        def choose(label):
            mia.page.get_by_title("Group details").click()
            mia.page.wait_for_timeout(1500)
            mia.page.get_by_label("Disappearing messages").select_option(label=label)
            mia.go(f"group/{group}")

        for count, label in [(0, "control: with no file before it"), (4, "behind four videos")]:
            choose("1 hour")
            videos(world, mia, count)
            mia.say(f"gate code {count}")
            choose("Off")
            within(90, lambda: f"gate code {count}" in ana.texts(group))
            got = [it["lifetime_s"] for it in ana.read(group) if it["kind"] == "message"][-count - 1 :]
            expect("VA4", f"{label}, what was sent as disappearing has its lifetime", got == [3600] * (count + 1), got)


def addition(make):
    with web_pair(make) as (world, ana, mia, group):
        for count, name, label in [(0, "bo", "control: with no file before it"), (4, "cy", "behind four videos")]:
            (late,) = world.enrol(name)
            videos(world, mia, count)
            mia.say(f"not for {name}")
            mia.go(f"group/{group}/add")
            mia.page.locator("label.item").filter(has_text=name).get_by_role("checkbox").check()
            mia.page.wait_for_timeout(500)
            mia.tap("Add 1 person")
            within(90, lambda: f"not for {name}" in ana.texts(group) and name in ana.members(group))
            got = late.texts(group)
            expect("VA4", f"{label}, somebody who is added after Send does not read the message", not got, got)


main(lifetime, addition)
