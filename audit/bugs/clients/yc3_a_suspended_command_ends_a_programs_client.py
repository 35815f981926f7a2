"""YC3: a command that is suspended inside a transaction for 30 s ends another program's client for good.

Run from the repository's root: python3 yc3_a_suspended_command_ends_a_programs_client.py BIN_DIR
"""

import asyncio
import signal
import subprocess
import time

from yc_kit import attempt, relays, reopen
from kit import expect, main, note
from shared.commands import spawn


def is_in_transaction(process):
    """Whether it has SQLite's exclusive lock, whose range ends at this byte."""
    return any("WRITE" in it and f" {process.pid} " in it and it.endswith(" 1073742335\n") for it in open("/proc/locks"))


async def play(make):
    world = relays(make)
    bot, ana = world.enrol("bot", "ana")
    group = bot.create("quay", ana)
    ana.must("accept", group)
    app = await reopen(world, "bot")
    for is_inside in False, True:
        for tries in range(1, 100):
            command = spawn(bot, "send", group, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
            command.stdin.write("a line\n" * 2000), command.stdin.close()
            time.sleep(0.05 + 0.01 * (tries % 20)), command.send_signal(signal.SIGSTOP), time.sleep(0.1)
            if command.poll() is None and is_in_transaction(command) == is_inside:
                break
            command.send_signal(signal.SIGCONT), command.wait()
        else:
            raise RuntimeError("the command was never caught there")
        note(f"suspended at try {tries}")
        ana.say(group, "meanwhile"), await asyncio.sleep(40)
        command.send_signal(signal.SIGCONT), command.wait()
        answers = [await attempt(app.send(group, "afterwards")) for _ in range(2)]
        how = "inside a transaction" if is_inside else "control, between transactions"
        expect("Q90", f"{how}: once `hawser send` has gone on and ended, the program can send", not isinstance(answers[-1], (Exception, str)), repr(answers[-1]))


def suspended(make):
    asyncio.run(play(make))


async def fill(make):
    world = relays(make)
    world.mount(home := world.folder / "homes" / "bot", 16)
    bot, ana = world.enrol("bot", "ana")
    group, app = ana.create("quay", bot), await reopen(world, "bot")
    await app.catch_up(), await app.accept(group)
    for is_full in False, True:
        world.leave_free(home, 0 if is_full else None)
        ana.say(group, "meanwhile"), await asyncio.sleep(2), world.leave_free(home, None), await asyncio.sleep(5)
        answer = await attempt(app.send(group, "afterwards"))
        how = "after two seconds of a full disk" if is_full else "control, with room all along"
        expect("Q90", f"{how}: the program can send", not isinstance(answer, (Exception, str)), repr(answer))


def full_disk(make):
    asyncio.run(fill(make))


main(suspended, full_disk)
