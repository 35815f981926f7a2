"""YC4: the bindings' `edit`, `react`, `delete`, `rename`, `set_rules` and `set_admins` are overtaken by calls that begin later.

Run from the repository's root: python3 yc4_calls_that_begin_in_order_are_queued_out_of_order.py BIN_DIR
"""

import asyncio

from yc_kit import client, relays, until
from kit import expect, main


async def play(make):
    world = relays(make)
    ana, ben, cy = [await client(world, it) for it in ("ana", "ben", "cy")]

    async def run(is_together, *calls):
        if is_together:
            return await asyncio.gather(*calls, return_exceptions=True)
        return [await it for it in calls]

    for is_together in False, True:
        how = "begun in order" if is_together else "control, awaited in turn"
        group = (await ana.create_group(how)).group
        await ana.outcome(await ana.add(group, ["ben", "cy"]))
        record = (await ana.outcome(await ana.send(group, "gate 1"))).record
        await until(lambda: ben.message(group, record)), await ben.accept(group)
        wrong = []
        for n in range(600):
            for ticket in await run(is_together, *(ana.edit(group, record, f"gate {n}.{it}") for it in range(3))):
                await ana.outcome(ticket)
            if (text := (await ana.message(group, record)).text) != f"gate {n}.2":
                wrong.append(text)
            if len(wrong) == 3:
                break
        expect("R121 P10", f"{how}: of three edits, the last stands", not wrong, f"{wrong} in {n + 1} rounds")
        edit, send = await run(is_together, ana.edit(group, record, "gate 9"), ana.send(group, "I have corrected that"))
        records = [(await ana.outcome(it)).record for it in (edit, send)]
        expect("P10", f"{how}: a message comes after an edit that began earlier", send.operation[0] > edit.operation[0], records)
        answers = await run(is_together, ana.delete(group, record), ana.leave(group))
        await asyncio.sleep(3)
        expect("R121", f"{how}: a deletion before a leave is carried out", (await ben.message(group, record)).deleted, list(map(str, answers)))


def overtaken(make):
    asyncio.run(play(make))


main(overtaken)
