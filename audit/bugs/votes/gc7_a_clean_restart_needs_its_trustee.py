"""GC7: after SIGTERM, two sound relays of three stay down with the third. After SIGKILL they do not."""

import time
from kit import expect, main, note
from shared.clusters import log
from shared.partitions import wired
from shared.remote import group_of, start, stop


def story(make, end):
    world, net = wired(make, 3)
    a, b, c = world.nodes
    ada, bob = world.enrol("ada", "bob")
    group = group_of(ada, "quay", bob)
    for node in a, b, c:
        end(node), time.sleep(2)
    start(a, b)
    answer = ada.run("send", group, "after", timeout=30)
    expect("D2", "two relays of three, with their logs and run_dir untouched, take writes", answer.code == 0, answer.code and world.status())
    note("the second says that it keeps its votes:", "keeps its votes" in log(b))


def terminated(make):
    story(make, stop)


def control_killed(make):
    story(make, lambda node: node.kill())


main(terminated, control_killed)
