#!/usr/bin/env python3
"""YF4: after a power cut that ends by itself, a recovery code waits for the operator.

The second case is the other run of the proof: the same disks, put back after the code was cancelled.
"""

import shutil

from kit import THREE, Phone, expect, main
from relays import wait_until


def cold_start(make, is_rollback, is_link=False):
    world = make(THREE).start()
    (ana,) = world.enrol("ana")
    code = ana.must("devices", "link", "--no-wait")[0]["code"] if is_link else world.invite("ana", "--recovery").out.strip()
    for node in world.nodes:
        node.kill()
        shutil.copytree(node.data, node.data.with_name("image"))
    if is_rollback:
        world.start().resume()
        world.order("cancel", code) if is_link else world.invite("ana", "--recovery")
        for node in world.nodes:
            node.kill()
            shutil.rmtree(node.data)
            node.data.with_name("image").rename(node.data)
    for node in world.nodes:
        node.start()
    wait_until(lambda: all(node.ready() for node in world.nodes), "the cluster has resumed")
    return Phone(world, "new").run("enrol", "--region", "east", code)


def power_cut(make):
    answer = cold_start(make, False)
    expect("D190, YF4", "a recovery code works with no operator", answer.code == 0, answer)


def rollback(make):
    answer = cold_start(make, True)
    expect("D190", "a recovery code that was cancelled does not", answer.code != 0, answer)


def links(make):
    kept = cold_start(make, False, True)
    expect("D190, YF4", "an unused link works after a power cut", kept.code == 0, kept)


def link_after_a_rollback(make):
    answer = cold_start(make, True, True)
    expect("D190", "a link that was cancelled does not", answer.code != 0, answer)


main(power_cut, rollback, links, link_after_a_rollback)
