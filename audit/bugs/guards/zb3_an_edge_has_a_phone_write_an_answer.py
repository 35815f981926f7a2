"""ZB3: a captured edge has a phone write a false answer into its owner's list at the relays, with a sound tag.

Zed, a stranger, has added ana to a group. The edge shows her phone a list which says that she keeps it. The edge is then revoked.
Her tablet has never used an edge. In the control the edge shows nothing.
"""

from zb_kit import *  # noqa: F403


def scene(make, forges):
    world = cluster(make, ["east"], 2).start()
    ana, zed = world.enrol("ana", "zed")
    tablet = keep_off_edges(link(ana, "tablet"))
    spam = zed.create("spam", ana)
    zed.say(spam, "buy now")
    asked = lambda phone: [it["group"] for it in phone.must("requests")]
    assert asked(ana) == asked(tablet) == [spam]
    captor, her = captured_edge(world).captor, bytes.fromhex(ana.device)
    app = Lines(ana, "notify")
    wait_until(lambda: her in captor.callers, "ana's phone is on the edge")
    time.sleep(2)
    if forges:
        captor.added[1].append(b"\x24" + captor.callers[her] + field(41, pb({1: 99, 4: [pb({1: ident(bytes.fromhex(spam)), 2: 1 << 40})]})))
    time.sleep(3)
    world.order("revoke-edge", "quay-edge")
    app.process.terminate()
    app.process.wait()
    ana.must("status"), ana.must("status")
    expect("SECURITY.md", "the stranger's group is still a request on her phone", asked(ana) == [spam], asked(ana))
    expect("SECURITY.md", "and on her tablet", asked(tablet) == [spam], asked(tablet))


def forging(make):
    scene(make, True)


def control(make):
    scene(make, False)


main(forging, control)
