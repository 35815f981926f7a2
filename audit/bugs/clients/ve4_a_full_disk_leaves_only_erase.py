"""VE4: on a disk that is really full, the web app in Chromium gives no way to delete messages."""

import json
import re
import time
from contextlib import contextmanager

from kit import expect, main, within
from shared.browsers import web_world
from playwright.sync_api import sync_playwright

OFFER, SHORT, LONG = "Open offline, to delete messages", "word " * 40, "word " * 24000


class App:
    """The app, in a profile on a small disk of its own. Its user has let the site notify, and keep its storage."""

    def __init__(self, playwright, world, name):
        self.folder, origin = world.folder / name, f"http://{world.nodes[0].host}"
        world.mount(self.folder, 120), (self.folder / "Default").mkdir()
        allowed = dict.fromkeys(["durable_storage", "persistent_storage", "notifications"], {f"{origin},*": dict(setting=1)})
        (self.folder / "Default/Preferences").write_text(json.dumps(dict(profile=dict(content_settings=dict(exceptions=allowed)))))
        self.context = playwright.chromium.launch_persistent_context(self.folder, executable_path="/usr/bin/chromium", args=["--no-proxy-server"])
        self.context.add_init_script("if (globalThis.PushManager) PushManager.prototype.subscribe = () => Promise.reject(new Error('none'))")
        self.page, invitation = self.context.new_page(), world.invite("--json", name, "--app", f"{origin}/").lines[0]
        self.page.goto(invitation["link"]), self.page.get_by_label("Passcode").fill(invitation["passcode"])
        self.tap(re.compile("^Join as")), self.page.locator('a[href="#/devices"]').first.wait_for()
        assert self.page.evaluate("navigator.storage.persisted()")

    def tap(self, name):
        self.page.get_by_role("button", name=name).last.click(), time.sleep(2)

    def text(self):
        return " ".join(self.page.locator("body").inner_text().replace("word", "").split())[:200]

    def sees(self, text, seconds=10):
        return within(seconds, lambda: text in self.text())

    def kib(self, part):
        return sum(it.stat().st_size for it in (self.folder / "Default" / part).rglob("*")) >> 10


@contextmanager
def filled(world, eve, name, words, count, free_kib):
    with sync_playwright() as playwright:
        app = App(playwright, world, name)
        group = eve.must("create", name, name)[0]["group"]
        app.page.evaluate(f"location.hash = '#/group/{group}'"), app.tap("Accept"), app.page.evaluate("location.hash = '#/'")
        eve.say(group, *[words] * count, "so far"), app.sees("so far")
        world.leave_free(app.folder, free_kib << 10)
        eve.say(group, *[words] * count, "the last")
        assert app.sees("Start again", 20), app.text()
        yield app
        world.leave_free(app.folder, None), app.page.reload()
        expect("P1", "once the disk has room again, the device and its messages are there", app.sees("the last"), app.text())
        app.context.close()


def short_messages(make):
    world = web_world(make)
    (eve,) = world.enrol("eve")
    for name, case in dict(mia="on a full disk", noa="the same again", ola="control, with the reserve's 4 MiB freed by hand").items():
        with filled(world, eve, name, SHORT, 50, 0) as app:
            if name == "ola":
                world.leave_free(app.folder, 4 << 20)
            time.sleep(8)  # She reads the screen, and Chromium closes the unused database.
            for _ in range(3):
                OFFER in app.text() and app.tap(OFFER)
            expect("D101", f"{case}: the app opens offline", app.sees("offline to make room", 2), f"{app.text()}; its reserve has {app.kib('File System')} KiB")


def long_messages(make):
    world = web_world(make)
    (eve,) = world.enrol("eve")
    for name in ["mia", "noa"]:
        with filled(world, eve, name, LONG, 100, 8192) as app:
            expect("D101", "the app says that it is out of room, and offers to open offline", OFFER in app.text(), app.text())
            for _ in range(4):
                if "Start again" in app.text():
                    time.sleep(8), app.tap(OFFER if OFFER in app.text() else "Start again")
            expect("D101", "it opens offline within four tries", app.sees("offline to make room", 2), f"{app.text()}; its reserve has {app.kib('File System')} KiB")


main(short_messages, long_messages)
