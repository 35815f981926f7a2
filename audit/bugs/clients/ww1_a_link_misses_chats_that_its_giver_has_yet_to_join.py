"""WW1: a link leaves out, in silence, each group or direct conversation that the old device joins after it has seen the new one."""

import asyncio

from ww_kit import App, browsers, exported, is_quiet, listed, offer, web, words
from kit import expect, main, within
from device.xd_kit import settle
from yc_kit import client, relays, reopen, until


def write_to_ana(ben):
    group = ben.must("create", "new", "ana")[0]["group"]
    ben.say(group, "one")
    return group, ben.say("@ana", "direct")[0]["group"]


def in_browsers(make, loses_signal):
    world = web(make)
    (ben,) = world.enrol("ben")
    with browsers() as playwright:
        old = App(playwright, world, "ana")
        old.join(ben, "quay")
        invitation = offer(old)
        old.rest(1), loses_signal and old.uplink.cut()
        groups = write_to_ana(ben)
        new = App(playwright, world, "tablet", invitation=invitation)
        old.uplink.mend()
        within(60, lambda: len(listed(old)) == 3), is_quiet(old), settle(ben), ben.say(groups[0], "two"), is_quiet(new), new.rest(3)
        had, got = ([words(exported(app, it)) for it in groups] for app in (old, new))
        new.go("devices")
        how = "the old phone had no signal for a moment" if loses_signal else "control, with a signal throughout"
        expect("R83 R84 R108", f"{how}: the new one has every message, or says so", got == had or "did not reach" in new.text(), f"old {had}, new {got}")
        old.context.close(), new.context.close()


def by_bindings(make, stops):
    world = relays(make)
    (ben,) = world.enrol("ben")

    async def run():
        old = await client(world, "ana")
        code = await old.link()
        stops and await old.stop()
        groups = write_to_ana(ben)
        new = await client(world, "laptop", code)
        old = await reopen(world, "ana") if stops else old
        await old.catch_up(), await asyncio.sleep(3), settle(ben), await asyncio.sleep(5)
        had, got = [[[it.text for it in await device.history(group)] for group in groups] for device in (old, new)]
        told = [str(await it.exchange()) for it in (old, new)]
        how = "the old program was closed for a moment" if stops else "control, open throughout"
        expect("R83 R123", f"{how}: `link` gives every message", got == had, f"old {had}, new {got}; {told}")
        await old.stop(), await new.stop()

    asyncio.run(run())


def browser_control(make): in_browsers(make, False)
def browser(make): in_browsers(make, True)
def bindings_control(make): by_bindings(make, False)
def bindings(make): by_bindings(make, True)


main(browser_control, browser, bindings_control, bindings)
