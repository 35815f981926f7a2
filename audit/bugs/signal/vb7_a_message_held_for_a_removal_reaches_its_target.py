"""VB7: a message that waits for a removal is not read by that person.

The asker has lost its signal. Meanwhile another admin removes the same person, and adds her again.
"""

import time

from common import expect, main, web_pair


def browser(make, name, offline_s=0, restarts=False, is_added_again=True, leaves=False):
    with web_pair(make, round_trip_ms=80) as (world, ana, mia, group):
        (cy,) = world.enrol("cy")
        ana.must("add", group, "cy")
        ana.must("policy", group, "--promote", "mia")
        time.sleep(2)
        mia.go(f"group/{group}/members")
        mia.link.loss = 1
        time.sleep(offline_s)
        if restarts:
            mia.page.reload()
        mia.page.get_by_role("checkbox", name="cy").check()
        mia.tap("Remove 1")
        mia.page.wait_for_timeout(900)
        mia.tap("Remove")
        mia.go(f"group/{group}")
        mia.say("not for cy")
        mia.page.get_by_text("Waiting until people are removed").wait_for()
        if leaves:
            cy.must("leave", group)
            ana.say(group, "This commits the leave")
        else:
            ana.must("remove", group, "cy")
        if is_added_again:
            ana.must("add", group, "cy")
        # This outlasts every dial that was pending.
        time.sleep(20)
        mia.link.loss = 0
        mia.page.get_by_text("Waiting until people are removed").wait_for(state="detached", timeout=40000)
        time.sleep(3)
        has_read, is_told = "not for cy" in cy.texts(group), "has failed" in mia.text()
        expect("D74", f"{name}: cy does not read it", not has_read, f"told of a failure: {is_told}")


def control_only_removed(make):
    browser(make, "control, cy is not added again", is_added_again=False)


def control_opened_offline(make):
    browser(make, "control, the app was opened with no signal", restarts=True)


def signal_just_lost(make):
    browser(make, "the signal has just gone")


def long_offline(make):
    browser(make, "the signal went 30 s earlier", offline_s=30)


def target_leaves(make):
    browser(make, "cy leaves by herself, and is added again", leaves=True)


main(control_only_removed, control_opened_offline, signal_just_lost, long_offline, target_leaves)
