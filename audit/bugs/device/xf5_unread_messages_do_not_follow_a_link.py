"""XF5: what was unread at a link is not new on the linked device, and stays unread on the old one when it is read there.

Run from the repository's root: python3 xf5_unread_messages_do_not_follow_a_link.py BIN_DIR [CASE...]
"""

from kit import expect, main
from shared.people import pair
from xd_kit import link, settle, unread


def scene(make, is_linked_first):
    _, ana, ben, group = pair(make)
    unread(ana, group)
    laptop = is_linked_first and link(ana, "laptop")
    ben.say(group, "@ana the ship is early", "two", "three")
    laptop = laptop or link(ana, "laptop")
    settle(laptop, ana)
    badge = lambda phone: [(it["unread"], it["mentioned"]) for it in phone.must("groups")]
    control = "control: if they came after the link, " if is_linked_first else ""
    expect("XF5", control + "the new device counts her unread messages", badge(laptop) == [(3, True)], badge(laptop))
    laptop.must("read", group, "--all")
    settle(laptop, ana)
    expect("XF5", control + "reading them there clears them on the old one", badge(ana) == [(0, False)], badge(ana))


def control(make):
    scene(make, True)


def unread_at_the_link(make):
    scene(make, False)


main(control, unread_at_the_link)
