"""A captor on an edge's link."""

import json
import os
import re
import select
import subprocess
import sys
import threading
import time

sys.path[:0] = ["audit/bugs", "audit/promises", "audit/bugs/guards"]
from xg_kit import *  # noqa: F403
import kit
from kit import HAWSER, THREE, Phone, expect, main, note, offline, wait_until, within
from shared.clusters import cluster
from shared.people import gather, link
from xe_kit import Edge, Lines, use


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
