"""Edges beside the kit's relays, long-lived devices, and a captor on an edge's link."""

import json
import os
import select
import sys
import re
import signal
import subprocess
import threading
import time
from http.client import HTTPConnection, HTTPException

sys.path[:0] = ["audit/bugs", "audit/promises", "audit/bugs/guards"]
from xg_kit import *  # noqa: F403
import kit
from kit import HAWSER, THREE, Phone, expect, main, note, offline, wait_until, within
from shared.clusters import cluster
from shared.people import gather, link
from shared.commands import spawn




class Edge:
    def __init__(self, world, name, region="east", settings=""):
        self.world, self.name, self.process, self.program = world, name, None, kit.HAWSER
        world.edges = [*getattr(world, "edges", []), self]
        self.host = f"{world.relays.network}.{100 + len(world.edges)}"
        world.order("certify-edge", f"{name},{region},{self.host}")
        self.folder = world.federation / "edges" / name
        self.configure(lambda text: text + "\n[threads]\ngateways = 2\n" + settings)

    def configure(self, edit):
        config = self.folder / "edge.toml"
        config.write_text(edit(config.read_text()))

    def start(self, waits=True):
        with open(self.folder / "log", "a") as log:
            command = [self.program, "edge", "--config", self.folder / "edge.toml"]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=self.world.relays.clock.environment)
        self.world.children.append(self.process)
        if waits:
            wait_until(lambda: self.fetch("/readyz"), f"edge {self.name} is ready", 60)
        return self

    def kill(self):
        self.process.kill()
        self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def fetch(self, path):
        try:
            connection = HTTPConnection(self.host, 7402, timeout=2)
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read() if response.status == 200 else None
        except (OSError, HTTPException):
            return None

    def status(self):
        return json.loads(self.fetch("/status") or "{}")

    def connections(self):
        return self.status().get("connections", 0)

    def relay(self):
        name = self.status().get("relay")
        return next((it for it in self.world.nodes if it.name == name), None)

    def log(self):
        return re.sub(r"\x1b\[[0-9;]*m", "", (self.folder / "log").read_text())


class Lines:
    """A running command's JSON lines, each with when it came."""

    def __init__(self, phone, *words):
        self.phone, self.lines, self.errors = phone, [], []
        self.process = spawn(phone, *words, stdin=subprocess.PIPE)
        for pipe, into in (self.process.stdout, self.lines), (self.process.stderr, self.errors):
            threading.Thread(target=self.gather, args=(pipe, into), daemon=True).start()

    def gather(self, pipe, into):
        for line in pipe:
            try:
                into.append((time.monotonic(), json.loads(line)))
            except ValueError:
                into.append((time.monotonic(), {"raw": line.strip()}))

    def write(self, text):
        self.process.stdin.write(text + "\n")
        self.process.stdin.flush()
        return time.monotonic()

    def seen(self, text):
        return next((at for at, it in list(self.lines) if it.get("text") == text), None)

    def peers(self):
        """The (protocol, own port, peer's host) of each of its connections."""
        table = subprocess.run(["ss", "-tunpH"], capture_output=True, text=True).stdout.splitlines()
        rows = [it.split() for it in table if f"pid={self.process.pid}," in it]
        return [(it[0], int(it[4].rsplit(":", 1)[1]), it[5].rsplit(":", 1)[0]) for it in rows if it[1] == "ESTAB"]

    def is_on(self, server):
        return [it[2] for it in self.peers()] == [server.host]

    def stop(self):
        self.process.kill()
        self.process.wait()


def use(phone, transport):
    phone.clock.environment = phone.clock.environment | {"HAWSER_TRANSPORT": transport}
    return phone


def drop(*rules):
    """Replaces this namespace's rules for dropping packets."""
    body = "".join(f"{it} drop\n" for it in rules)
    script = f"flush ruleset\ntable inet xe {{\nchain in {{\ntype filter hook input priority 0\n{body}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Captor:
    """Passes on both sides' items, and remembers each device's latest session."""

    def __init__(self, world, folder):
        self.node, self.folder, self.callers, self.added = world.nodes[0], folder, {}, ([], [])
        self.seen, self.edit = ([], []), lambda side, item: item
        self.listener = socket.create_server(("127.0.0.1", 0))
        background(self.accept)

    def accept(self):
        server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
        for tls, folder in (server, self.node.folder), (client, self.folder):
            tls.load_cert_chain(*pair_in(folder))
            tls.set_alpn_protocols(["hawser-edge"])
        while True:
            try:
                with server.wrap_socket(self.listener.accept()[0], server_side=True) as edge:
                    with client.wrap_socket(socket.create_connection((self.node.host, 7402))) as relay:
                        self.carry([edge, relay])
            except OSError:
                pass

    def carry(self, ends):
        frames, live = (bytearray(), bytearray()), (bytearray(), bytearray())
        for end in ends:
            end.settimeout(0.002)
        while True:
            select.select(ends, [], [], 0.02)
            for side, end in enumerate(ends):
                try:
                    frames[side].extend(data := end.recv(1 << 20))
                    if not data:
                        return
                except TimeoutError:
                    pass
                out, items = b"", []
                for frame in self.split(frames[side], 1):
                    if frame[4:6] == b"\0\0":
                        live[side].extend(frame[6:])
                    else:
                        out += frame
                for item in self.split(live[side], 0):
                    self.seen[side].append(item[4:])
                    if kept := self.edit(side, item[4:]):
                        items.append(struct.pack(">I", len(kept)) + kept)
                    if item[4] == 36:
                        self.callers[item[13:29]] = item[5:29]
                while self.added[side]:
                    item = self.added[side].pop()
                    items.append(struct.pack(">I", len(item)) + item)
                data = b"".join(items)
                for at in range(0, len(data), 65536):
                    out += struct.pack(">IBB", len(data[at : at + 65536]) + 1, 0, 0) + data[at : at + 65536]
                ends[1 - side].settimeout(10)
                ends[1 - side].sendall(out)
                ends[1 - side].settimeout(0.002)

    @staticmethod
    def split(buffer, header):
        while len(buffer) >= 4 and len(buffer) >= (size := 4 + header + int.from_bytes(buffer[:4], "big")):
            yield bytes(buffer[:size])
            del buffer[:size]


def captured_edge(world, name="quay-edge"):
    edge = Edge(world, name)
    edge.captor = Captor(world, edge.folder)
    edge.configure(lambda text: text.replace("[dial]\n", "") + f'\n[dial]\n"{world.nodes[0].name}" = "127.0.0.1:{edge.captor.listener.getsockname()[1]}"\n')
    return edge.start()


def keep_off_edges(phone):
    """Its commands run as another group, whose packets to edges are refused. It stays on the relays."""
    rules = "table inet zb {\nchain out {\ntype filter hook output priority 0\nmeta skgid 4242 ip daddr & 0.0.0.255 > 0.0.0.100 reject\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    phone.command = ["setpriv", "--regid=4242", "--clear-groups", *phone.command]
    return phone
