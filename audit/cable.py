"""Forwards TCP, given a delay and pairs of addresses. Stopping this process cuts the links without a sound.

SIGUSR1 turns the delay on or off. It holds up only what comes back.
"""

import asyncio
import signal
import sys
import time
from contextlib import suppress
from functools import partial

slow = False


def switch(*_):
    global slow
    slow = not slow


async def pour(reader, writer):
    with suppress(OSError):
        while chunk := await reader.read(1 << 16):
            writer.write(chunk)
            await writer.drain()
    writer.close()


async def trickle(reader, writer, delay):
    chunks = asyncio.Queue()

    async def fill():
        with suppress(OSError):
            while chunk := await reader.read(1 << 16):
                chunks.put_nowait((time.monotonic() + delay * slow, chunk))
        chunks.put_nowait(None)

    filling = asyncio.create_task(fill())
    with suppress(OSError):
        while item := await chunks.get():
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
            await writer.drain()
    filling.cancel()
    writer.close()


async def forward(target, delay, reader, writer):
    try:
        far_reader, far_writer = await asyncio.open_connection(*target.split(":"))
    except OSError:
        return writer.close()
    back = trickle(far_reader, writer, delay) if delay else pour(far_reader, writer)
    await asyncio.gather(pour(reader, far_writer), back)


async def main(delay, addresses):
    pairs = zip(addresses[::2], addresses[1::2])
    servers = [await asyncio.start_server(partial(forward, far, delay), *near.split(":")) for near, far in pairs]
    await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    signal.signal(signal.SIGUSR1, switch)
    asyncio.run(main(float(sys.argv[1]), sys.argv[2:]))
