"""WW2, UW8: once a direct conversation that was begun offline has moved, its first id sends but reads nothing."""

import asyncio
import time

from yc_kit import attempt, relays, reopen
from hawser import HawserError
from kit import expect, main, offline, within
from shared.commands import collect, has, spawn
from shared.people import gather
from device.xd_kit import settle


def begin(make, has_started_cold):
    world = relays(make)
    ana, ben = world.enrol("ana", "ben")
    gather(ana, "quay", ben), settle(ana)
    if has_started_cold:
        for node in world.nodes:
            node.kill()
        world.relays.mend(), world.resume(), settle(ana, ben)
    return world, ana, ben, "after a past power cut" if has_started_cold else "control, with no past power cut"


def cut(world, is_cut):
    """The relays hang for a while, so that the device has no answer from them."""
    for node in world.nodes:
        node.process.send_signal(19 if is_cut else 18)


def by_bindings(make, has_started_cold):
    world, _, ben, how = begin(make, has_started_cold)

    async def run():
        cut(world, True)
        ana = await reopen(world, "ana")
        group = await ana.open_direct("ben")
        ticket = await ana.send(group, "hello")
        cut(world, False)
        await asyncio.wait_for(ana.outcome(ticket), 60), ben.say("@ana", "reply"), await asyncio.sleep(3)
        history, unread = [it.text for it in await ana.history(group)], await ana.unread(group)
        expect("R122 Q96", f"{how}: `history` and `unread` have the reply", (history, unread) == (["reply", "hello"], 1), (history, unread))
        expect("Q94", f"{how}: `events` for that group gives any", await attempt(ana.events(0, group), 5) != "hangs")
        own = (await ana.history(group))[-1].record
        for call in ana.edit(group, own, "hullo"), ana.react(group, own, "+"), ana.delete(group, own):
            try:
                got = await asyncio.wait_for(ana.outcome(await call), 60) and "done"
            except HawserError as error:
                got = error
            expect("UW8", f"{how}: `{call.__name__}` finds the message", got == "done", got)
        await ana.stop()

    asyncio.run(run())


def by_commands(make, has_started_cold):
    world, ana, ben, how = begin(make, has_started_cold)
    assert offline(ana, "send", "@ben", "hello").code == 4
    group = next(it["group"] for it in offline(ana, "groups").lines if it["direct"])
    cut(world, True)
    lines = collect(spawn(ana, "read", group, "--follow").stdout)
    time.sleep(1), cut(world, False)
    within(60, lambda: "hello" in ben.run("read", "@ana").out), ben.say("@ana", "reply")
    expect("D59 R63", f"{how}: `read ID --follow` prints the reply", within(15, lambda: has(lines, "reply")), f"{len(lines)} lines")


def bindings_control(make): by_bindings(make, False)
def bindings(make): by_bindings(make, True)
def commands_control(make): by_commands(make, False)
def commands(make): by_commands(make, True)


main(bindings_control, bindings, commands_control, commands)
