"""A captured edge acts in the name of a device that is connected through it, and what it writes outlasts `revoke-edge`.

The edge is the real program, and what has captured it stands on its link to the relay. There it either adds a
request of ana's that blocks ben, or tells her phone that she has done so. In the control it does neither.
"""

import select
import subprocess

from xg_kit import *  # noqa: F403

from kit import HAWSER, expect, main, wait_until  # isort: skip
from shared.people import gather  # isort: skip


class Captor:
    """Passes on both sides' items, and remembers each device's latest session."""

    def __init__(self, world, folder):
        self.node, self.folder, self.callers, self.added = world.nodes[0], folder, {}, ([], [])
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
                    items.append(item)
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


def meddle(make, forge):
    world = make(["east"]).start()
    ana, ben, carl = world.enrol("ana", "ben", "carl")
    line, _ = Line(world.nodes[0], enrolled(world, "mallory")), gather(ana, "quay", ben)
    bens = line.look_up("ben").bytes(1)
    line.close()
    ana.must("block", "carl")
    world.order("certify-edge", f"quay-edge,east,{world.relays.network}.101")
    config = world.federation / "edges" / "quay-edge" / "edge.toml"
    captor, quiet = Captor(world, config.parent), dict.fromkeys(["stdout", "stderr"], subprocess.DEVNULL)
    dial = f'\n[dial]\n"{world.nodes[0].name}" = "127.0.0.1:{captor.listener.getsockname()[1]}"\n'
    config.write_text(config.read_text().replace("[dial]\n", "") + dial)
    world.children.append(subprocess.Popen([HAWSER, "edge", "--config", config], **quiet))
    phone, her = ana.online(), bytes.fromhex(ana.device)
    wait_until(lambda: her in captor.callers, "ana's phone is on the edge")
    time.sleep(1)
    forge(captor, captor.callers[her], {2: [pb({1: bens, 2: "ben", 4: 1 << 40})]})
    time.sleep(2)
    world.order("revoke-edge", "quay-edge")
    phone.terminate()
    phone.wait()

    ana.must("status")
    blocked = [it["person"] for it in ana.must("blocked")]
    expect("R173", "ana's own phone still lists carl alone as blocked", blocked == ["carl"], blocked)
    answer = ben.run("send", "@ana", "hello")
    expect("R173", "ben can still write to her", answer.code == 0, answer)


def by_adding_a_request(make):
    meddle(make, lambda captor, caller, blocks: captor.added[0].append(b"\1" + caller + request(BLOCK_LIST, blocks)))


def by_showing_her_a_false_list(make):
    meddle(make, lambda captor, caller, blocks: captor.added[1].append(b"\x24" + caller + field(41, pb({1: 99, **blocks}))))


def control_adding_nothing(make):
    meddle(make, lambda *_: None)


main(by_adding_a_request, by_showing_her_a_false_list, control_adding_nothing)
