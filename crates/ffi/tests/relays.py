"""Three real relays on loopback, and devices that use them. HAWSER names the command."""

import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

from hawser import Client, EventKind, Message, Secret

HAWSER = os.environ["HAWSER"]
BOT = Path(__file__).parent.parent / "examples" / "echo_bot.py"
NODES = 3


class Relays:
    def __init__(self, settings: str = ""):
        self._temporary = tempfile.TemporaryDirectory()
        self.folder = Path(self._temporary.name)
        self.key_file = str(self.folder / "key")
        self._processes: dict[int, subprocess.Popen] = {}
        self._bots: list[subprocess.Popen] = []
        # A loopback address of its own, so that no port is contended.
        self._host = ".".join(["127", *(str(random.randrange(1, 127)) for _ in range(3))])
        nodes = (f"--node=n{it},r{it},{self._host}:{7400 + 10 * it}" for it in range(NODES))
        self.run("init", "--name=test", str(self.folder), *nodes)
        # These tests restart every relay with no operator at hand.
        settings += "" if "[cluster]" in settings else "\n[cluster]"
        settings = settings.replace("[cluster]", "[cluster]\nlist_lifetime_s = 0")
        for node in range(NODES):
            with self._config(node).open("a") as config:
                config.write(f"[threads]\ngateways = 2\nworkers = 1\n[disk]\nreserve_mib = 6\n{settings}\n")

    def __enter__(self) -> "Relays":
        self.start()
        return self

    def __exit__(self, *_) -> None:
        for process in [*self._bots, *self._processes.values()]:
            process.kill()
            process.wait()
        self._temporary.cleanup()

    def _config(self, node: int) -> Path:
        return next(self.folder.glob(f"**/n{node}/relay.toml"))

    def start(self) -> None:
        for node in set(range(NODES)) - set(self._processes):
            command = [HAWSER, "relay", "--config", self._config(node)]
            self._processes[node] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        # `hawser invite` waits for a relay to be ready, but not for one to listen.
        for node, process in self._processes.items():
            while not self._is_listening(node):
                assert process.poll() is None, f"relay {node} has exited with {process.returncode}"
                time.sleep(0.01)

    def _is_listening(self, node: int) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((self._host, 7402 + 10 * node)) == 0

    def kill(self, *nodes: int) -> None:
        for process in map(self._processes.pop, nodes):
            process.kill()
            process.wait()

    def run(self, *words: str) -> str:
        done = subprocess.run([HAWSER, *words], cwd=self.folder, capture_output=True, text=True)
        assert done.returncode == 0, done
        return done.stdout.strip()

    def run_as(self, person: str, *words: str) -> str:
        return self.run(*words, "--home", self.home(person), "--key-file", self.key_file, "--timeout=60s")

    def home(self, person: str) -> str:
        return str(self.folder / "homes" / person)

    async def enrol(self, person: str, region: str | None = None) -> Client:
        invitation = self.run("invite", person)
        return await Client.enrol(self.home(person), Secret.KEY_FILE(self.key_file), invitation, region=region)

    def start_bot(self, person: str, invitation: str, program: Path = BOT) -> subprocess.Popen:
        self._bots.append(subprocess.Popen([sys.executable, program, self.home(person), self.key_file, invitation]))
        return self._bots[-1]

    async def enrol_bot(self, person: str) -> str:
        """Returns the invitation that the bot is to be started with."""
        invitation = self.run("invite", person)
        await (await Client.enrol(self.home(person), Secret.KEY_FILE(self.key_file), invitation)).stop()
        return invitation


async def follow(client: Client, group: str) -> AsyncIterator[EventKind]:
    after = 0
    while True:
        for event in await client.events(after, group):
            after = event.position
            yield event.kind


async def heard(client: Client, group: str, count: int) -> list[Message]:
    """Waits for the first so many messages from other devices."""
    messages = []
    async for kind in follow(client, group):
        if kind.is_posted() and not kind.message.own:
            messages.append(kind.message)
        if len(messages) == count:
            break
    return messages


async def make_group(admin: Client, *people: str) -> str:
    group = (await admin.create_group("Quay")).group
    await admin.outcome(await admin.add(group, list(people)))
    return group
