"""ZB1: what a phone hears of its owner's blocks through an honest edge is forgotten when the app is closed.

Ana's phone is on an edge while her tablet blocks or unblocks carl. The phone's app is then closed. The control has no edge.
"""

from zb_kit import *  # noqa: F403


def scene(make, has_edge, change):
    world = cluster(make, ["east"], 2).start()
    ana, carl = world.enrol("ana", "carl")
    gather(ana, "quay", carl)
    tablet = link(ana, "tablet")
    ana.must("direct", "carl"), tablet.must("status")
    if change == "unblock":
        tablet.must("block", "carl")
    ana.must("blocked")
    edge = has_edge and Edge(world, "east-a").start()
    app = Lines(ana, "notify")
    wait_until(lambda: app.is_on(edge or world.nodes[0]), "the phone is there")
    time.sleep(2)
    tablet.must(change, "carl")
    time.sleep(4)
    app.process.terminate()
    app.process.wait()
    return ana, carl, offline(ana, "blocked")


def blocked(make, has_edge=True):
    ana, carl, listed = scene(make, has_edge, "block")
    expect("R80", "with no signal, the phone lists the block that it has heard of", "carl" in listed.out, listed)
    answer = offline(ana, "unblock", "carl")
    ana.must("status")
    expect("R80", "an unblock with no signal is carried out later", not ana.must("blocked"), answer)


def unblocked(make, has_edge=True):
    ana, carl, listed = scene(make, has_edge, "unblock")
    expect("R80", "with no signal, the phone does not list a block that it has heard lifted", "carl" not in listed.out, listed)


def unblocked_with_signal(make):
    ana, carl, _ = scene(make, True, "unblock")
    answer = ana.run("send", "@carl", "hello again")
    expect("R80", "with a signal, a message to him is sent", answer.code == 0, answer)


def blocked_with_signal(make):
    ana, carl, _ = scene(make, True, "block")
    answer = ana.run("unblock", "carl")
    expect("R80", "with a signal, he is unblocked", answer.code == 0 and not ana.must("blocked"), answer)


def control_with_no_edge(make):
    blocked(make, False), unblocked(make, False)


main(blocked, unblocked, unblocked_with_signal, blocked_with_signal, control_with_no_edge)
