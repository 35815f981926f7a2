"""How many messages a second a bot answers: bot_speed.py [MESSAGES [RATE [BOT]]]

Four people ask in four groups, of which the first gets half of the messages. With no rate, each keeps
500 unanswered. Every answer is checked. RELAY_TOML is added to the relays' settings.
"""

import asyncio
import os
import random
import statistics
import sys
import time
from pathlib import Path

from relays import BOT, Relays, follow, make_group

SHARES = [1 / 2, 1 / 4, 1 / 8, 1 / 8]
WINDOW = 500


async def converse(client, group: str, count: int, rate: float) -> list[float]:
    """Returns each answer's delay, from when its question was due."""
    words = [os.urandom(random.randrange(10, 110)).hex() for _ in range(count)]
    window, due, delays = asyncio.Semaphore(WINDOW), [], []

    async def ask():
        began = time.monotonic()
        async with asyncio.TaskGroup() as sends:
            for n, word in enumerate(words):
                await window.acquire()
                due.append(began + n / rate if rate else time.monotonic())
                if (early := due[-1] - time.monotonic()) > 0:
                    await asyncio.sleep(early)
                sends.create_task(client.send(group, f"!echo {word}"))

    async def listen():
        async for kind in follow(client, group):
            if kind.is_posted() and not kind.message.own:
                assert kind.message.text == words[len(delays)], "an answer is wrong, missing or repeated"
                delays.append(time.monotonic() - due[len(delays)])
                window.release()
            if len(delays) == count:
                return

    await asyncio.gather(ask(), listen())
    return delays


def cpu_s(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


async def main(messages="20000", rate="0", program=BOT):
    with Relays(os.environ.get("RELAY_TOML", "")) as relays:
        bot = relays.start_bot("echo", await relays.enrol_bot("echo"), program)
        people = [await relays.enrol(f"p{n}", f"r{n % 3}") for n in range(len(SHARES))]
        groups = [await make_group(person, "echo") for person in people]
        began, used = time.monotonic(), cpu_s(bot.pid)
        talks = (converse(*it, int(int(messages) * share), float(rate) * share) for *it, share in zip(people, groups, SHARES))
        delays = sum(await asyncio.gather(*talks), [])
        elapsed, used = time.monotonic() - began, cpu_s(bot.pid) - used
    centiles = statistics.quantiles(delays, n=100)
    print(
        f"{len(delays)} right answers at {len(delays) / elapsed:.0f} a second; p50 {centiles[49] * 1e3:.0f} ms,",
        f"p99 {centiles[98] * 1e3:.0f} ms; {used / len(delays) * 1e6:.0f} µs of the bot's CPU each",
    )


asyncio.run(main(*sys.argv[1:]))
