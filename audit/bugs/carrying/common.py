"""What the VB scripts share: the promise kit, a terminal for `chat`, the Python bindings and a browser."""

import collections
import fcntl
import json
import os
import pty
import random
import re
import select
import struct
import subprocess
import sys
import termios
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.client import HTTPConnection

sys.dont_write_bytecode = True
sys.path.insert(0, "audit/promises")
import kit  # noqa: E402,F401
import relays  # noqa: E402
from kit import BINARIES, THREE, Phone, call, expect, main, note, offline, within  # noqa: E402,F401

WEB = {"web": dict(root=str(BINARIES / "dist") if (BINARIES / "dist").exists() else os.path.abspath("web/dist"), plain=True)}


def pair(make, **options):
    """Three relays, and a group that ana has made and ben has accepted."""
    world = make(THREE, **options).start()
    ana, ben = world.enrol("ana", "ben")
    group = ana.create("quay", ben)
    ben.must("accept", group)
    return world, ana, ben, group


class Chat:
    """`hawser chat` on a terminal."""

    def __init__(self, phone, group, wait=1.5):
        self.terminal, other = pty.openpty()
        fcntl.ioctl(other, termios.TIOCSWINSZ, struct.pack("4H", 40, 100, 0, 0))
        command = ["setsid", "--ctty", *map(str, [*phone.command, "chat", group])]
        self.process = subprocess.Popen(command, stdin=other, stdout=other, stderr=other, env=phone.clock.environment | {"TERM": "xterm"})
        phone.world.children.append(self.process)
        os.close(other)
        self.screen = bytearray()
        threading.Thread(target=self.watch, daemon=True).start()
        time.sleep(wait)

    def watch(self):
        with suppress(OSError):
            while data := os.read(self.terminal, 65536):
                self.screen += data

    def paste(self, text):
        data = text.encode()
        while data:
            data = data[os.write(self.terminal, data):]

    def type(self, text):
        for it in text:
            self.paste(it)
            time.sleep(0.02)

    def quit(self):
        time.sleep(1)
        self.paste("\4")
        return self.process.wait(8)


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


def alerts(phone, seconds=3):
    """What `notify` prints in this time."""
    return call([*phone.command, "--json", "notify"], phone.clock.environment, limit=seconds).lines


def web_world(make, settings=None):
    """Three relays that serve the app. Without TLS it dials only 127.0.0.1, so they differ in their ports."""
    relays.Relays.name = lambda _, regions: [(f"{it}-{n}", it, f"127.0.0.1:{7400 + 10 * n}") for n, it in enumerate(regions)]
    relays.HTTPConnection = lambda host, _, **options: HTTPConnection("127.0.0.1", int(host.split(":")[1]) + 2, **options)
    return make(THREE, settings=WEB | (settings or {})).start()


class Tab:
    """A person with the web app."""

    def __init__(self, browser, world, name, invitation=None, **options):
        self.name, node = name, world.nodes[0]
        self.app = f"http://{node.host}/"
        invitation = invitation or world.invite("--json", name, "--app", self.app).lines[0]
        self.context = browser.new_context(**dict(viewport=dict(width=400, height=800), reduced_motion="reduce") | options)
        # Chromium would ask its maker's push service.
        self.context.add_init_script("if (globalThis.PushManager) PushManager.prototype.subscribe = () => Promise.reject(new Error('none'))")
        self.page = self.context.new_page()
        self.page.set_default_timeout(20000)
        self.page.goto(invitation["link"])
        self.page.get_by_label("Passcode").fill(invitation["passcode"])
        self.tap(re.compile("^Join as"))
        self.page.locator("a[href=\"#/devices\"]").first.wait_for()

    def tap(self, name):
        self.page.get_by_role("button", name=name, exact=True).last.click()

    def go(self, path):
        self.page.evaluate("it => { location.hash = it }", f"#/{path}")
        self.page.wait_for_timeout(300)

    def box(self):
        return self.page.get_by_role("textbox", name="Message")

    def say(self, text):
        self.box().fill(text)
        self.tap("Send")

    def attach(self, *paths):
        self.page.get_by_label("Attach photos or files").set_input_files(list(map(str, paths)))

    def saved(self):
        return self.page.locator("[data-position] .words")

    def act(self, text, *actions):
        self.saved().filter(has_text=text).last.click()
        for action in actions:
            self.page.wait_for_timeout(700)
            self.tap(action)
        self.page.wait_for_timeout(400)

    def text(self):
        return self.page.locator("body").inner_text()


@contextmanager
def chromium(link=None):
    from playwright.sync_api import sync_playwright

    path = "/usr/bin/chromium"
    if link:
        path = link.phone.world.folder / f"chromium-{link.names[0]}"
        path.write_text(f'#!/bin/sh\nexec {" ".join(link.inside)} /usr/bin/chromium "$@"\n')
        path.chmod(0o755)
    with sync_playwright() as it:
        browser = it.chromium.launch(executable_path=str(path), args=["--no-proxy-server"])
        try:
            yield browser
        finally:
            browser.close()


@contextmanager
def web_pair(make, settings=None, round_trip_ms=None, **options):
    """ana on the command line, and mia in a browser with their group open."""
    world = web_world(make, settings)
    (ana,) = world.enrol("ana")
    link = None if round_trip_ms is None else Link(Phone(world, "browser"), round_trip_ms)
    with chromium(link) as browser:
        mia = Tab(browser, world, "mia", **options)
        mia.link, mia.browser = link, browser
        group = ana.create("quay", mia)
        mia.go(f"group/{group}")
        mia.tap("Accept")
        yield world, ana, mia, group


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


def python(world, *words, **pipes):
    """Runs a Python program that uses the bindings."""
    environment = os.environ | dict(PYTHONPATH=str(BINARIES / "bindings"))
    pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE) | pipes
    world.children.append(subprocess.Popen([sys.executable, "-B", "-u", *map(str, words)], env=environment, text=True, **pipes))
    return world.children[-1]


class Link:
    """Puts a phone's commands in a network namespace of their own, behind a link with a round trip,
    a rate each way, a queue and a loss. Its fields may be changed while it runs."""

    count = 0

    def __init__(self, phone, round_trip_ms=0, down_kbit=100_000, up_kbit=None, queue_ms=500, loss=0):
        self.round_trip_ms, self.queue_ms, self.loss = round_trip_ms, queue_ms, loss
        self.kbit, self.bytes = [down_kbit, up_kbit or down_kbit], [0, 0]
        Link.count += 1
        near, far, net = f"near{Link.count}", f"far{Link.count}", f"10.77.{Link.count}"
        keeper = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        phone.world.children.append(keeper)
        while os.readlink(f"/proc/{keeper.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        inside = ["nsenter", f"--net=/proc/{keeper.pid}/ns/net"]
        self.ends = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(2)]
        for end, name in zip(self.ends, [near, far]):
            fcntl.ioctl(end, 0x400454CA, struct.pack("16sH", name.encode(), 0x1001))
        up = "ip addr add {1} dev {0}; ip link set {0} up; echo 1 >/proc/sys/net/ipv4/conf/{0}/route_localnet"
        subprocess.run(["sh", "-ec", f"ip link set {far} netns {keeper.pid};" + up.format(near, f"{net}.1/24")], check=True)
        subprocess.run([*inside, "sh", "-ec", up.format(far, f"{net}.2/24") + f"; ip route add default dev {far}"], check=True)
        self.phone, self.direct, self.inside, self.names = phone, phone.command, inside, (near, far)
        phone.command = [*inside, *phone.command]
        threading.Thread(target=self.carry, daemon=True).start()

    def drops(self, way, packet):
        return False

    def leave(self):
        self.phone.command = self.direct

    def carry(self):
        queues, free = [collections.deque(), collections.deque()], [0, 0]
        while True:
            due = min((it[0][0] for it in queues if it), default=time.monotonic() + 1)
            ready = select.select(self.ends, [], [], max(0, due - time.monotonic()))[0]
            now = time.monotonic()
            for way, end in enumerate(self.ends):
                try:
                    if end in ready:
                        packet = os.read(end, 65536)
                        is_lost = random.random() < self.loss or self.drops(way, packet)
                        if free[way] - now < self.queue_ms / 1000 and not is_lost:
                            free[way] = max(now, free[way]) + len(packet) * 8 / 1000 / self.kbit[way]
                            self.bytes[way] += len(packet)
                            queues[way].append((free[way] + self.round_trip_ms / 2000, packet))
                    while queues[way] and queues[way][0][0] <= now:
                        os.write(self.ends[1 - way], queues[way].popleft()[1])
                except BlockingIOError:
                    pass
                except OSError:
                    return


def plainly(phone, *words, limit=100, lines=""):
    """Runs a command with no `--timeout`, and kills it after `limit` seconds."""
    return call([*phone.command, "--json", *words], phone.clock.environment, lines, limit)


def together(*jobs):
    with ThreadPoolExecutor(len(jobs)) as pool:
        return list(pool.map(lambda job: job(), jobs))


def link(phone, name):
    """Another device of the same person."""
    new = Phone(phone.world, name)
    new.device = new.must("enrol", phone.must("devices", "link", "--no-wait")[0]["code"])[0]["device"]
    phone.must("devices", "share", new.device)
    return new


def listed(phone):
    return {it["name"]: "request" if it["request"] else it["status"] for it in phone.must("groups")}


PHONE = dict(viewport=dict(width=390, height=750), has_touch=True, is_mobile=True, reduced_motion="no-preference")


@contextmanager
def no_signal(tab):
    """The link loses every packet, and the app is opened anew, so it knows that it is offline."""
    tab.page.evaluate("() => navigator.serviceWorker.ready.then(() => {})")
    tab.page.wait_for_timeout(1000)
    tab.link.loss = 1
    tab.page.reload()
    tab.page.wait_for_timeout(1500)
    yield
    tab.link.loss = 0
    tab.page.evaluate("dispatchEvent(new Event('online'))")


# The generator of P-256 serves as the subscription's public key.
KEY = bytes.fromhex(
    "046b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"
    "4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5"
)
SUBSCRIBER = """(() => {
  const current = () => localStorage.vapid && {
    endpoint: "http://127.0.0.1:%d/mia",
    options: { applicationServerKey: new Uint8Array(JSON.parse(localStorage.vapid)).buffer },
    getKey: (name) => new Uint8Array(name === "auth" ? Array(16).fill(7) : %s).buffer,
    unsubscribe: async () => delete localStorage.vapid,
  };
  Object.defineProperty(Notification, "permission", { get: () => "granted" });
  if (!globalThis.PushManager) return;
  PushManager.prototype.getSubscription = async () => current() ?? null;
  PushManager.prototype.subscribe = async (it) => ((localStorage.vapid = JSON.stringify([...it.applicationServerKey])), current());
})()"""
PUSH = {"push": dict(allow_networks=["127.0.0.1/32"])}


class Service:
    """A stand-in push service on loopback, to which a tab is subscribed."""

    def __init__(service, tab):
        import http.server

        service.taken, service.tries, service.status, service.headers = 0, 0, 201, {}

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                self.rfile.read(int(self.headers["content-length"]))
                service.tries += 1
                service.taken += service.status == 201
                self.send_response(service.status)
                for it in ({"content-length": "0"} | service.headers).items():
                    self.send_header(*it)
                self.end_headers()

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        tab.context.add_init_script(SUBSCRIBER % (server.server_port, list(KEY)))
        tab.page.wait_for_timeout(1000)
        tab.page.reload()
        tab.go("devices")
        tab.page.get_by_text("Even when Hawser is closed").wait_for()

    def wakes(self, sender, group, text, seconds=8):
        before = self.taken
        sender.say(group, text)
        return within(seconds, lambda: self.taken > before)


def reopen(tab, path=""):
    tab.page = tab.context.new_page()
    tab.page.goto(f"{tab.app}#/{path}")
    return tab.page
