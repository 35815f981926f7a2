"""What the YC scripts share: a browser with a link of its own, edges for it, and the Python bindings."""

import asyncio
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress

os.environ.setdefault("HAWSER_FOLLOW_CLOCK_LEAPS", "no")
from kit import BINARIES, HAWSER, THREE, within  # noqa: E402
from shared.browsers import web_world  # noqa: E402
from shared.clusters import DEFAULTS  # noqa: E402

sys.path.insert(0, str(BINARIES / "bindings"))


def relays(make, **settings):
    return make(THREE, DEFAULTS | settings).start()


def web(make, **settings):
    return web_world(make, DEFAULTS | settings)


async def client(world, name, code=None):
    from hawser import Client, Secret

    code = code or world.invite(name).out.strip()
    return await Client.enrol(str(world.folder / "homes" / name), Secret.KEY_FILE(str(world.folder / f"{name}.key")), code)


async def reopen(world, name):
    from hawser import Client, Secret

    return await Client.open(str(world.folder / "homes" / name), Secret.KEY_FILE(str(world.folder / f"{name}.key")))


async def attempt(call, seconds=10):
    """Its result, its error, or "hangs"."""
    try:
        return await asyncio.wait_for(call, seconds)
    except asyncio.TimeoutError:
        return "hangs"
    except Exception as error:
        return error


async def until(test, seconds=20):
    deadline = time.monotonic() + seconds
    while not (found := await test()) and time.monotonic() < deadline:
        await asyncio.sleep(0.1)
    return found


class Uplink:
    """A SOCKS proxy that leads only to this namespace's loopback. It can be cut, slowed, delayed and silenced."""

    def __init__(self):
        self.server, self.is_cut, self.sockets = socket.create_server(("127.0.0.1", 0)), False, {}
        self.bytes_per_s, self.delay_s, self.dials, self.is_silent = None, 0, [], False
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        while True:
            threading.Thread(target=self.serve, args=[self.server.accept()[0]], daemon=True).start()

    def serve(self, near):
        with suppress(OSError, IndexError), near:
            near.recv(300), near.sendall(b"\5\0")
            ask = near.recv(300)
            host = socket.inet_ntoa(ask[4:8]) if ask[3] == 1 else ask[5:-2].decode()
            port = int.from_bytes(ask[-2:], "big")
            if self.is_cut or host != "127.0.0.1":
                return
            self.dials.append((time.monotonic(), port))
            with socket.create_connection((host, port)) as far:
                near.sendall(b"\5\0\0\1" + bytes(6))
                self.sockets[near] = port
                threading.Thread(target=self.pour, args=[far, near], daemon=True).start()
                self.pour(near, far)
        self.sockets.pop(near, None)

    def pour(self, source, sink):
        with suppress(OSError):
            while data := source.recv(2048 if self.bytes_per_s else 1 << 16):
                while self.is_silent:
                    time.sleep(0.05)
                time.sleep(self.delay_s + (len(data) / self.bytes_per_s if self.bytes_per_s else 0))
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def cut(self):
        self.is_cut = True
        for it in list(self.sockets):
            with suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)

    def mend(self):
        self.is_cut = False


class App:
    """The web app in a Chromium with a profile of its own."""

    def __init__(self, playwright, world, name, script=None, env=None, invitation=None):
        self.playwright, self.world, self.name, self.script, self.env = playwright, world, name, script, env
        self.uplink, self.profile, self.home = Uplink(), world.folder / f"profile-{name}", f"http://{world.nodes[0].host}/"
        self.downloads = []
        self.launch()
        invitation = invitation or world.invite("--json", name, "--app", self.home).lines[0]
        self.page.goto(invitation["link"]), self.page.get_by_label("Passcode").fill(invitation["passcode"])
        self.tap(re.compile("^Join as")), self.page.locator('a[href="#/devices"]').first.wait_for()
        self.page.evaluate("navigator.serviceWorker.ready.then(() => {})")

    def launch(self):
        proxy = [f"--proxy-server=socks5://127.0.0.1:{self.uplink.server.getsockname()[1]}", "--proxy-bypass-list=<-loopback>"]
        options = dict(executable_path="/usr/bin/chromium", args=proxy, viewport=dict(width=420, height=800), reduced_motion="reduce")
        self.context = self.playwright.chromium.launch_persistent_context(self.profile, **options, **(dict(env=self.env) if self.env else {}))
        self.context.grant_permissions(["notifications"])
        self.script and self.context.add_init_script(self.script)
        self.new_tab()

    def new_tab(self, path=None):
        self.page = self.context.new_page()
        self.page.on("download", lambda it: self.downloads.append(it))
        self.page.on("dialog", lambda it: it.accept())
        path is None or self.page.goto(f"{self.home}#/{path}")
        return self.page

    def kill(self):
        """Kills the processes of this browser, which are known by its profile."""
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                if f"--user-data-dir={self.profile}" in re.split("[\0 ]", open(f"/proc/{pid}/cmdline").read()):
                    os.kill(int(pid), signal.SIGKILL)
        with suppress(Exception):
            self.context.close()

    def tap(self, name, seconds=30):
        self.page.get_by_role("button", name=name, exact=True).last.click(timeout=seconds * 1000)

    def go(self, path):
        self.page.evaluate(f"location.hash = '#/{path}'"), self.rest(0.3)

    def rest(self, seconds):
        self.page.wait_for_timeout(seconds * 1000)

    def box(self):
        return self.page.get_by_role("textbox", name="Message")

    def say(self, text):
        self.box().fill(text), self.tap("Send")

    def saved(self):
        return self.page.locator("[data-position] .words").all_inner_texts()

    def text(self):
        return " | ".join(filter(None, self.page.locator("body").inner_text().split("\n")))

    def sees(self, text, seconds=20):
        return within(seconds, lambda: self.rest(0.01) or text in self.text())

    def act(self, text, *actions):
        self.page.locator("[data-position] .words").filter(has_text=text).last.click()
        for it in actions:
            self.rest(0.6), self.tap(it)

    def join(self, owner, name, *others):
        group = owner.must("create", name, self.name, *(it.name for it in others))[0]["group"]
        self.go(f"group/{group}"), self.box().wait_for(), self.rest(0.5)
        if self.page.get_by_role("button", name="Accept", exact=True).count():
            self.tap("Accept")
        return group


@contextmanager
def browsers():
    from playwright.sync_api import sync_playwright

    with sync_playwright() as playwright:
        yield playwright


def remove(app, group, person):
    app.go(f"group/{group}/members"), app.page.get_by_role("checkbox", name=re.compile(person)).check()
    app.tap("Remove 1"), app.rest(0.7), app.tap("Remove"), app.rest(0.5), app.go(f"group/{group}")


class Edge:
    """An edge on 127.0.0.1. With `serves_browsers` off it has no `[web]` table."""

    def __init__(self, world, name, port, serves_browsers=True):
        self.world, self.port = world, port
        world.order("certify-edge", f"{name},east,127.0.0.1:{port}")
        self.folder = world.federation / "edges" / name
        with open(self.folder / "edge.toml", "a") as config:
            config.write("\n[threads]\ngateways = 1\n" + ("[web]\nplain = true\n" if serves_browsers else ""))

    def start(self):
        with open(self.folder / "log", "a") as log:
            self.process = subprocess.Popen([HAWSER, "edge", "--config", self.folder / "edge.toml"], stdout=log, stderr=log)
        self.world.children.append(self.process)
        return self

    def kill(self):
        self.process.kill(), self.process.wait()


class PushService:
    """A push service on loopback. `script` has a browser subscribe to it, as Chromium would otherwise ask its maker's."""

    SETTINGS = dict(allow_networks=["127.0.0.1/32"])

    def __init__(self):
        from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

        from cryptography.hazmat.primitives.asymmetric import ec
        from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

        self.key, self.auth, self.pushes, self.status = ec.generate_private_key(ec.SECP256R1()), os.urandom(16), [], 201
        self.public, service = self.key.public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint), self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["content-length"]))
                service.status == 201 and service.pushes.append(service.open(body))
                self.send_response(service.status), self.send_header("content-length", "0"), self.end_headers()

            def log_message(self, *_):
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.script = """if (globalThis.PushManager) {
          const made = (it) => it && { endpoint: it.endpoint, options: { applicationServerKey: new Uint8Array(it.key).buffer },
            getKey: (name) => new Uint8Array(name === "auth" ? %s : %s).buffer, unsubscribe: async () => localStorage.removeItem("subscription") };
          PushManager.prototype.getSubscription = async () => made(JSON.parse(localStorage.getItem("subscription")));
          PushManager.prototype.subscribe = async function ({ applicationServerKey }) {
            localStorage.setItem("subscription", JSON.stringify({ endpoint: "http://127.0.0.1:%d/" + Math.random(), key: [...applicationServerKey] }));
            return this.getSubscription();
          };
        }""" % (list(self.auth), list(self.public), server.server_port)

    def open(self, body):
        """RFC 8291."""
        import json

        from cryptography.hazmat.primitives.asymmetric import ec
        from cryptography.hazmat.primitives.ciphers.aead import AESGCM
        from cryptography.hazmat.primitives.hashes import SHA256
        from cryptography.hazmat.primitives.kdf.hkdf import HKDF

        salt, sender, sealed = body[:16], body[21:86], body[86:]
        shared = self.key.exchange(ec.ECDH(), ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), sender))
        secret = HKDF(SHA256(), 32, self.auth, b"WebPush: info\0" + self.public + sender).derive(shared)
        key, nonce = (HKDF(SHA256(), n, salt, b"Content-Encoding: " + it + b"\0").derive(secret) for n, it in ((16, b"aes128gcm"), (12, b"nonce")))
        return json.loads(AESGCM(key).decrypt(nonce, sealed, None).rstrip(b"\0")[:-1])["notification"]["data"]

    def take(self, seconds=6):
        """What has come, once anything has or the time is up."""
        within(seconds, lambda: self.pushes), time.sleep(0.5)
        taken, self.pushes = self.pushes, []
        return taken
