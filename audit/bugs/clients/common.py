"""What the VA scripts share: the promise kit, a terminal for `chat`, the Python bindings and a browser."""

import fcntl
import json
import os
import pty
import re
import struct
import subprocess
import sys
import termios
import threading
import time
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
    command = [sys.executable, "-B", "-c", PRELUDE + source + "\nasyncio.run(run())", folder or phone.home, phone.command[-1], *arguments]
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
def chromium():
    from playwright.sync_api import sync_playwright

    with sync_playwright() as it:
        browser = it.chromium.launch(executable_path="/usr/bin/chromium", args=["--no-proxy-server"])
        try:
            yield browser
        finally:
            browser.close()


@contextmanager
def web_pair(make, settings=None, **options):
    """ana on the command line, and mia in a browser with their group open."""
    world = web_world(make, settings)
    (ana,) = world.enrol("ana")
    with chromium() as browser:
        mia = Tab(browser, world, "mia", **options)
        group = ana.create("quay", mia)
        mia.go(f"group/{group}")
        mia.tap("Accept")
        yield world, ana, mia, group
