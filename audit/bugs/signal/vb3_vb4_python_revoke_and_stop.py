"""VB3: revoking the program's own device succeeds. VB4: a `stop` whose wait is cancelled still stops."""

import os

from common import Link, expect, main, pair, program

REVOKE = """
async def main(client, device):
    try:
        await client.revoke(device)
    except HawserError as error:
        return repr(error)
"""
STOP = """
async def main(client, group, limit_s):
    await client.outcome(await client.send(group, "hello"))
    try:
        await asyncio.wait_for(client.stop(), float(limit_s))
    except TimeoutError:
        await asyncio.sleep(25)
    try:
        await client.outcome(await client.send(group, "after stop"))
    except HawserError:
        return "stopped"
    return "still running"
"""


def own_revocation(make):
    world, ana, ben, _ = pair(make)
    other = type(ana)(world, "other").enrol(ana.must("devices", "link", "--no-wait")[0]["code"])
    Link(ana, 80)
    for name, device in [("control, another device", other.device), ("this device", ana.device)]:
        error = program(ana, REVOKE, device)
        is_done = device not in ben.must("people", "ana")[0]["devices"]
        expect("Q89", f"{name}: `revoke` succeeds if it has revoked it", is_done and not error, f"revoked {is_done}, {error}")


def stop(make, name, limit_s):
    world, ana, ben, group = pair(make)
    busy = ben.create("busy", ana)
    ana.must("status")
    ben.say(busy, *(os.urandom(200).hex() for _ in range(4000)))
    Link(ana, 200, down_kbit=1500)
    world.skip_to(1, 1)
    state = program(ana, STOP, group, limit_s)
    expect("Q93", f"{name}: the client stops", state == "stopped", state)


def whole_stop(make):
    stop(make, "control, with a stop that is awaited", 100)


def cancelled_stop(make):
    stop(make, "with a stop whose wait ends after 1 s", 1)


main(own_revocation, whole_stop, cancelled_stop)
