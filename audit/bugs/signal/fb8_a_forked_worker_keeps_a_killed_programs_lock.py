"""FB8: if a Python program with a `ProcessPoolExecutor` is killed, its idle worker keeps the device locked for good.

Run from the repository's root: python3 SCRIPT BIN_DIR [CASE...]
"""

import os
import signal
import subprocess
import sys

from common import BINARIES, THREE, expect, main

BOT = """
import asyncio, multiprocessing, os, sys
from concurrent.futures import ProcessPoolExecutor
from hawser import Client, Secret
async def main(method, folder, key_file):
    client = await Client.open(folder, Secret.KEY_FILE(key_file))
    await client.catch_up()
    pool = ProcessPoolExecutor(1, multiprocessing.get_context(method))
    print(pool.submit(os.getpid).result(), flush=True)
    await asyncio.sleep(100)
if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
"""


def scene(make, method):
    world = make(THREE).start()
    (bot,) = world.enrol("bot")
    group = bot.create("quay")
    (file := world.folder / "bot.py").write_text(BOT)
    environment = os.environ | {"PYTHONPATH": str(BINARIES / "bindings")}
    process = subprocess.Popen([sys.executable, "-B", file, method, bot.home, bot.command[-1]], env=environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    worker = os.pidfd_open(int(process.stdout.readline()))
    process.terminate(), process.wait()
    answer = bot.run("send", group, "back again")
    signal.pidfd_send_signal(worker, signal.SIGKILL)
    expect("O8", f"after SIGTERM the folder is free, beside an idle worker made by {method}", answer.code == 0, answer)


def control(make):
    scene(make, "spawn")


def forked(make):
    scene(make, "fork")


main(control, forked)
