"""Relays that wait for their operator, on a network that can be split."""

import asyncio
import os
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

import kit
from kit import THREE, note
from shared.clusters import cluster, log
from shared.remote import start, wait_for_operator


def start_in_its_group(node):
    with open(node.folder / "log", "a") as file:
        command, group = [node.hawser, "relay", "--config", node.folder / "relay.toml"], 50000 + int(node.host.split(".")[-1])
        node.process = subprocess.Popen(command, stdout=file, stderr=file, group=group, env=node.clock.environment)


kit.audit_relays.Relay.start = start_in_its_group
wait_for_operator()


class Net:
    """Carries the relays' links to each other, with a round trip, and can split them into sides."""

    def __init__(self, round_trip_ms):
        self.delay, self.sides, self.loop = round_trip_ms / 2000, None, asyncio.new_event_loop()
        hosts = [f"10.93.0.{n}" for n in range(1, 10)]
        self.servers = [self.loop.run_until_complete(asyncio.start_server(self.forward, hosts, 7500 + n)) for n in range(1, 10)]
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def lead(self, world):
        for node in world.nodes:
            port = 7500 + int(node.host.split(".")[-1])
            dials = "".join(f'"{it.name}" = "{it.host}:{port}"\n' for it in world.nodes if it is not node)
            node.configure(lambda text: text.replace("[dial]\n", "[dial]\n" + dials))

    def split(self, *sides):
        """Only relays on one side reach each other. No sides heal it."""
        self.sides = [{it.host for it in side} for side in sides] or None
        # Founders have no `dial` for later relays, so those links are cut by the caller's group id.
        pairs = [(a, f"10.93.0.{b}") for a in range(1, 10) for b in range(1, 10)]
        cut = [(a, b) for a, b in pairs if self.sides and not any({f"10.93.0.{a}", b} <= it for it in self.sides)]
        rules = "".join(f"meta skgid {50000 + a} ip daddr {b} tcp dport 7401 reject with tcp reset\n" for a, b in cut)
        text = f"table inet cut\ndelete table inet cut\ntable inet cut {{ chain o {{ type filter hook output priority 0;\n{rules}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    async def forward(self, reader, writer):
        host, port = writer.get_extra_info("sockname")
        is_open = lambda: not self.sides or any({host, f"10.93.0.{port - 7500}"} <= it for it in self.sides)

        async def pour(reader, writer):
            chunks = asyncio.Queue()

            async def fill():
                with suppress(OSError):
                    while chunk := await reader.read(1 << 18):
                        chunks.put_nowait((time.monotonic() + self.delay, chunk))
                chunks.put_nowait(None)

            filling = asyncio.create_task(fill())
            with suppress(OSError):
                while item := await chunks.get():
                    await asyncio.sleep(item[0] - time.monotonic())
                    if not is_open():
                        break
                    writer.write(item[1])
                    await writer.drain()
            filling.cancel()
            writer.close()

        with suppress(OSError):
            if is_open():
                far = await asyncio.open_connection(host, 7401, local_addr=("10.93.0.200", 0))
                await asyncio.gather(pour(reader, far[1]), pour(far[0], writer))
        writer.close()

    def kill(self):
        for it in self.servers:
            self.loop.call_soon_threadsafe(it.close)

    def wait(self):
        time.sleep(0.5)


def wired(make, count, spare=0, round_trip_ms=80, shards=1, settings={}, prepare=id):
    """`count` founders on default settings, and `spare` relays that are certified and not started."""
    regions = (THREE * 3)[: count + spare]
    world = cluster(make, regions[:count], shards, settings)
    world.children.append(net := Net(round_trip_ms))
    founders, named = list(world.nodes), world.relays.name(regions[count:])
    net.lead(world)
    prepare(world)
    world.start().order("wait")

    def grow():
        world.order("certify", *map(",".join, named))
        new = [kit.audit_relays.Relay(kit.HAWSER, world.federation, name, host) for name, _, host in named]
        world.nodes.extend(new)
        kept = {it: (it.folder / "relay.toml").read_text() for it in founders}
        net.lead(world)
        for node, text in kept.items():
            node.configure(lambda _: text)
        start(*new)
        return new

    world.grow = grow
    return world, net


def reboot_one(node):
    """What a reboot of one machine does to its `run_dir`. Call it before that relay is stopped, and the result after."""
    files = [os.readlink(it) for it in Path(f"/proc/{node.process.pid}/fd").iterdir() if it.exists()]
    return lambda: [Path(it).unlink(missing_ok=True) for it in files if it.startswith("/run/hawser/")]


def only(*nodes):
    """Devices reach only these relays, or all if none is given."""
    rule = f"ip daddr != {{ {', '.join(it.host for it in nodes)} }} th dport 7400 reject" if nodes else ""
    text = f"table inet only\ndelete table inet only\ntable inet only {{ chain i {{ type filter hook input priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def supervise(world):
    """Starts the relays that have exited, as their service would, and says why they did."""
    for node in world.nodes:
        if node.process and node.process.poll() is not None:
            note(node.name, "exited:", log(node).strip().splitlines()[-1][-200:])
            node.start()
