#!/usr/bin/env python3
"""Measures one Matrix Synapse process on a small population shaped like harbor-day's.

    pip install matrix-synapse aiohttp
    python3 scripts/synapse.py 2 8 30        # sends a second, each for 30 s

This is context, not a contest: docs/performance.md says what differs.
"""

import asyncio
import base64
import json
import math
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import aiohttp

# harbor-day.toml, scaled down by 125.
DEVICES, ROOMS, ONLINE = 400, 12, 0.4
SECONDS, DRAIN_SECONDS = 30, 240
FILTER = json.dumps({"room": {"timeline": {"limit": 1000}, "state": {"lazy_load_members": True}}})


def start_synapse(home, port):
    unlimited = {"per_second": 100_000, "burst_count": 100_000}
    listener = {"port": port, "type": "http", "bind_addresses": ["127.0.0.1"]}
    config = {
        "server_name": "localhost",
        "report_stats": False,
        "signing_key_path": "signing.key",
        "macaroon_secret_key": "measurement",
        "media_store_path": "media",
        "log_config": "log.yaml",
        "database": {"name": "sqlite3", "args": {"database": "synapse.db"}},
        "listeners": [{**listener, "resources": [{"names": ["client"]}]}],
        "trusted_key_servers": [],
        "federation_domain_whitelist": [],
        "presence": {"enabled": False},
        "enable_registration": True,
        "enable_registration_without_verification": True,
        "bcrypt_rounds": 4,
        "rc_joins": {"local": unlimited},
        **dict.fromkeys(
            ["rc_message", "rc_registration", "rc_room_creation", "rc_joins_per_room"], unlimited
        ),
    }
    (home / "synapse.yaml").write_text(json.dumps(config))
    (home / "log.yaml").write_text(json.dumps({"version": 1, "root": {"level": "ERROR"}}))
    command = [sys.executable, "-m", "synapse.app.homeserver", "-c", "synapse.yaml"]
    subprocess.run([*command, "--generate-keys"], cwd=home, check=True, capture_output=True)
    return subprocess.Popen(command, cwd=home, stderr=subprocess.DEVNULL)


def cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Population:
    """Devices in rooms, and the deliveries that those online are still owed."""

    def __init__(self, http):
        self.http, self.chance = http, random.Random(3)
        self.online, self.rooms, self.owed, self.waits, self.sent = set(), {}, {}, [], 0

    async def call(self, method, path, token=None, **request):
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        path = f"/_matrix/client/{path}"
        async with self.http.request(method, path, headers=headers, **request) as answer:
            answer.raise_for_status()
            return await answer.json()

    async def wait_for_server(self):
        for _ in range(120):
            try:
                return await self.call("GET", "versions")
            except aiohttp.ClientError:
                await asyncio.sleep(0.5)
        sys.exit("Synapse did not start")

    async def settle(self):
        tokens = []
        for number in range(DEVICES):
            form = {"username": f"d{number}", "password": "p", "auth": {"type": "m.login.dummy"}}
            tokens.append((await self.call("POST", "v3/register", json=form))["access_token"])
        self.online = set(tokens[: int(DEVICES * ONLINE)])
        for _ in range(ROOMS):
            size = min(max(round(self.chance.lognormvariate(math.log(40), 1.35)), 3), DEVICES)
            members = self.chance.sample(tokens, size)
            form = {"preset": "public_chat"}
            room = (await self.call("POST", "v3/createRoom", members[0], json=form))["room_id"]
            for member in members[1:]:
                await self.call("POST", f"v3/join/{room}", member, json={})
            if present := [member for member in members if member in self.online]:
                self.rooms[room] = present

    async def sync(self, token, **parameters):
        return await self.call("GET", "v3/sync", token, params={"filter": FILTER, **parameters})

    async def listen(self, token, batch):
        while True:
            batch = await self.sync(token, since=batch["next_batch"], timeout=30_000)
            for room in batch.get("rooms", {}).get("join", {}).values():
                for content in (event["content"] for event in room["timeline"]["events"]):
                    if content["sender"] != token:
                        due, ciphertext = self.owed.pop((content["number"], token))
                        assert content["ciphertext"] == ciphertext
                        self.waits.append(time.monotonic() - due)

    async def send(self, due):
        weights = [len(members) ** -0.25 for members in self.rooms.values()]
        [(room, members)] = self.chance.choices(list(self.rooms.items()), weights)
        sender, number = self.chance.choice(members), self.sent
        self.sent += 1
        size = 146 + round(self.chance.lognormvariate(math.log(60), 1.2))
        ciphertext = base64.b64encode(self.chance.randbytes(size)).decode()
        self.owed |= {(number, member): (due, ciphertext) for member in members if member != sender}
        content = {"ciphertext": ciphertext, "number": number, "sender": sender}
        await self.call("PUT", f"v3/rooms/{room}/send/m.room.encrypted/{number}", sender, json=content)

    async def measure(self, rate, tasks, server):
        self.waits, sent_before, cpu_before = [], self.sent, cpu_seconds(server)
        due = began = time.monotonic()
        while (due := due + self.chance.expovariate(rate)) < began + SECONDS:
            await asyncio.sleep(due - time.monotonic())
            tasks.create_task(self.send(due))
        await asyncio.sleep(0)
        while self.owed and time.monotonic() < began + SECONDS + DRAIN_SECONDS:
            await asyncio.sleep(0.1)
        waits, cpu = sorted(self.waits), cpu_seconds(server) - cpu_before
        p50, p99 = (waits[int(share * len(waits))] for share in (0.5, 0.99))
        print(
            f"{rate} sends/s: {self.sent - sent_before} sends, {len(waits)} deliveries, "
            f"{len(self.owed)} still owed; wait p50 {p50:.2f} s, p99 {p99:.2f} s; "
            f"{cpu:.1f} CPU-s, {len(waits) / cpu:.0f} deliveries a CPU-s",
            flush=True,
        )


async def play(server, port, rates):
    async with aiohttp.ClientSession(
        f"http://127.0.0.1:{port}", connector=aiohttp.TCPConnector(limit=0)
    ) as http:
        people = Population(http)
        await people.wait_for_server()
        await people.settle()
        first = {token: await people.sync(token) for token in people.online}
        async with asyncio.TaskGroup() as tasks:
            listeners = [tasks.create_task(people.listen(*each)) for each in first.items()]
            await asyncio.sleep(5)
            for rate in rates:
                await people.measure(rate, tasks, server)
            for listener in listeners:
                listener.cancel()


def main():
    rates = [float(rate) for rate in sys.argv[1:]] or sys.exit(__doc__)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    with tempfile.TemporaryDirectory() as home:
        server = start_synapse(Path(home), port)
        try:
            asyncio.run(play(server, port, rates))
        finally:
            server.kill()
            server.wait()


if __name__ == "__main__":
    main()
