"""ZB2: a captured edge ends a direct conversation for good, by showing a phone a block that the phone has seen lifted.

Ana's phone is on the edge. Her tablet, which never uses one, blocks carl and unblocks him, and the phone is told of both. They begin
a new conversation. The edge then shows the phone the earlier list again. In the control it does not.
"""

from zb_kit import *  # noqa: F403


def scene(make, replays):
    world = cluster(make, ["east"], 2).start()
    ana, carl = world.enrol("ana", "carl")
    gather(ana, "quay", carl)
    tablet = keep_off_edges(link(ana, "tablet"))
    keep_off_edges(carl)
    captor, her = captured_edge(world).captor, bytes.fromhex(ana.device)
    app = Lines(ana, "notify")
    wait_until(lambda: her in captor.callers, "ana's phone is on the edge")
    time.sleep(2)
    lists = lambda: [Msg(it[17:]).msg(41) for it in captor.seen[1] if it[0] == 41 and it[1:17] == her and 41 in Msg(it[17:]).fields]
    tablet.must("block", "carl")
    wait_until(lambda: any(it.all(2) for it in lists()), "the phone hears of the block")
    tablet.must("unblock", "carl")
    wait_until(lambda: any(it.all(3) for it in lists()), "the phone hears that it is lifted")
    talk = carl.must("direct", "ana")[0]["group"]
    carl.must("send", talk, "friends again")
    wait_until(lambda: any("friends again" in json.dumps(it) for _, it in app.lines), "the phone has the conversation")
    time.sleep(2)
    if replays:
        entries = next(it.all(2) for it in lists() if it.all(2))
        captor.added[1].append(b"\x24" + captor.callers[her] + field(41, pb({1: lists()[-1].int(1) + 1, 2: entries})))
    time.sleep(5)
    world.order("revoke-edge", "quay-edge")
    app.process.terminate()
    app.process.wait()
    ana.must("status"), tablet.must("status")
    answer = carl.run("send", talk, "still there?")
    expect("SECURITY.md", "their conversation goes on", answer.code == 0, answer)
    note("blocked:", ana.must("blocked"), "carl sees:", [(it["kind"], it.get("text")) for it in carl.read(talk)][-3:])


def replaying(make):
    scene(make, True)


def control(make):
    scene(make, False)


main(replaying, control)
