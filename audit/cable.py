"""Forwards TCP, given pairs of addresses. Stopping this process cuts the links without a sound."""

import asyncio
import sys
from contextlib import suppress
from functools import partial


async def pour(reader, writer):
    with suppress(OSError):
        while chunk := await reader.read(1 << 16):
            writer.write(chunk)
            await writer.drain()
    writer.close()


async def forward(target, reader, writer):
    try:
        far_reader, far_writer = await asyncio.open_connection(*target.split(":"))
    except OSError:
        return writer.close()
    await asyncio.gather(pour(reader, far_writer), pour(far_reader, writer))


async def main(addresses):
    pairs = zip(addresses[::2], addresses[1::2])
    servers = [await asyncio.start_server(partial(forward, far), *near.split(":")) for near, far in pairs]
    await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1:]))
