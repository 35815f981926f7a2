"""VP9: while a message waits as `blocked`, its sender's `devices share` does not finish."""

from kit import expect, main
from xd_kit import link


def story(make, writes):
    world = make(["east"]).start()
    ana, bo = world.enrol("ana", "bo")
    group = ana.must("send", "@bo", "one")[0]["group"]
    bo.must("accept", group)
    link(bo, "tablet", share=False).must("block", "ana")
    if writes:
        ana.run("send", group, "two", timeout=2)
    answer = ana.run("devices", "share", link(ana, "laptop", share=False).device, timeout=8)
    expect("VP9", ("" if writes else "control: ") + "`devices share` finishes", answer.code in (0, 10), answer)


def control(make):
    story(make, False)


def blocked(make):
    story(make, True)


main(control, blocked)
