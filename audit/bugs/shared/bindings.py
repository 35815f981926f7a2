"""Programs that use the Python bindings."""

import json
import os
import subprocess
import sys

from kit import BINARIES, call

PRELUDE = """
import asyncio, json, os, subprocess, sys, time
from hawser import *
folder, key_file, *arguments = sys.argv[1:]
async def run():
    client = await Client.open(folder, Secret.KEY_FILE(key_file))
    print(json.dumps(await main(client, *arguments), default=str), flush=True)
    await client.stop()
    os._exit(0)
"""


def program(phone, source, *arguments, limit=120, folder=None):
    """Runs `async def main(client, ...)` as a process of its own, on a phone's folder, and gives what that returns."""
    command = [*phone.command[:-5], sys.executable, "-B", "-c", PRELUDE + source + "\nasyncio.run(run())", folder or phone.home, phone.command[-1], *arguments]
    answer = call(command, phone.clock.environment | {"PYTHONPATH": str(BINARIES / "bindings")}, limit=limit)
    if answer.code:
        raise RuntimeError(f"{answer}\n{answer.out}\n{answer.error}")
    return json.loads(answer.out.splitlines()[-1])


def python(world, *words, **pipes):
    """Runs a Python program that uses the bindings."""
    environment = os.environ | dict(PYTHONPATH=str(BINARIES / "bindings"))
    pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE) | pipes
    world.children.append(subprocess.Popen([sys.executable, "-B", "-u", *map(str, words)], env=environment, text=True, **pipes))
    return world.children[-1]
