"""GC8: after a power cut to all that costs one relay its disk, `resume` calls the sound disks old images."""

from kit import expect, main
from shared.partitions import wired
from shared.remote import group_of, power_cut, start


def story(make, emptied):
    world, net = wired(make, 3, round_trip_ms=200)
    ada, bob = world.enrol("ada", "bob")
    ada.say(group_of(ada, "quay", bob), "hello")
    for number in range(1, 7):
        power_cut(world)
        for n in emptied:
            world.wipe(world.nodes[n])
        start(*world.nodes)
        answer = world.admin("resume", "--keep-invitations", limit=30)
        if answer.code:
            break
        world.relays.mend()
    expect("D3", "`resume`, run at once, takes the disks of a moment ago", answer.code == 0, f"power cut {number}: {answer.error[-700:]}")


def first_emptied(make):
    story(make, [0])


def last_emptied(make):
    story(make, [2])


def control(make):
    story(make, [])


main(first_emptied, last_emptied, control)
