"""Answers each `!echo WORDS` once, however often it is killed: echo_bot.py FOLDER KEY_FILE INVITATION"""
import asyncio, contextlib, sys
from hawser import Client, EventKind, HawserError, Secret

async def answer(client, event):
    match event.kind:
        case EventKind.POSTED(message=it) if not it.own and (it.text or "").startswith("!echo "):
            with contextlib.suppress(HawserError.NotAMember):
                await client.send(event.group, it.text.removeprefix("!echo "), once=str(it.position))

async def main(folder, key_file, invitation):
    client = await Client.enrol(folder, Secret.KEY_FILE(key_file), invitation)
    while True:
        events = await client.events(after=await client.bookmark("echo"))
        await asyncio.gather(*(answer(client, event) for event in events))
        await client.set_bookmark("echo", events[-1].position)

asyncio.run(main(*sys.argv[1:]))
