"""Running a phone's commands in other ways than the kit's."""

import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from kit import call


def spawn(phone, *words, plain=False, **pipes):
    pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE) | pipes
    command = [*phone.command, *([] if plain else ["--json"]), *words]
    process = subprocess.Popen(list(map(str, command)), env=phone.clock.environment, text=True, **pipes)
    phone.world.children.append(process)
    return process


def collect(pipe):
    """A list that grows by each line of the pipe."""
    lines = []
    threading.Thread(target=lambda: [lines.append(it.rstrip("\n")) for it in pipe], daemon=True).start()
    return lines


def has(lines, text):
    return any(json.loads(it).get("text") == text for it in list(lines))


def plainly(phone, *words, limit=100, lines=""):
    """Runs a command with no `--timeout`, and kills it after `limit` seconds."""
    return call([*phone.command, "--json", *words], phone.clock.environment, lines, limit)


def stop(process):
    process.kill()
    process.wait()


def together(work, items, threads=4):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))
