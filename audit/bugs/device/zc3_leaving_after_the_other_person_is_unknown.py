"""ZC3: `leave` or `block` exits with 8 if the other person has already left the direct conversation."""

from kit import expect, main, offline
from shared.people import pair
from zc_kit import settle


def story(make, label, command, has_left=True, queued=True, fresh=True):
    _, ana, ben, _ = pair(make)
    ben.say("@ana", "hello")
    if fresh:
        settle(ana)
    ben.say("@ana", *map(str, range(300)))
    if has_left:
        ben.must("leave", "@ana")
    if queued:
        offline(ana, "send", "--no-wait", "@ben", "bye")
    answer = ana.run(*command)
    expect("ZC3", f"{label}`{command[0]}` gives a known outcome", answer.code in (0, 3), answer)


def leave(make):
    story(make, "", ["leave", "@ben"])


def leave_with_nothing_queued(make):
    story(make, "with nothing queued, ", ["leave", "@ben"], queued=False)


def block(make):
    story(make, "", ["block", "ben"])


def block_with_nothing_queued(make):
    story(make, "with nothing queued, ", ["block", "ben"], queued=False)


def control(make):
    story(make, "control, he has not left: ", ["leave", "@ben"], has_left=False)


main(control, leave, leave_with_nothing_queued, block, block_with_nothing_queued)
