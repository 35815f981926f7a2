"""The web app in Chromium, and a stand-in push service. The app is in BIN_DIR/dist or web/dist."""

import http.server, json, os, re, threading
from contextlib import contextmanager
from http.client import HTTPConnection

from kit import BINARIES, THREE, within
import relays

WEB = {"web": dict(root=str(BINARIES / "dist") if (BINARIES / "dist").exists() else os.path.abspath("web/dist"), plain=True)}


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


def decrypt(body):
    from cryptography.hazmat.primitives import hashes
    from cryptography.hazmat.primitives.asymmetric import ec
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM
    from cryptography.hazmat.primitives.kdf.hkdf import HKDF

    derive = lambda salt, key, info, size: HKDF(hashes.SHA256(), size, salt, info).derive(key)
    salt, theirs, curve = body[:16], body[21:86], ec.SECP256R1()
    shared = ec.derive_private_key(1, curve).exchange(ec.ECDH(), ec.EllipticCurvePublicKey.from_encoded_point(curve, theirs))
    secret = derive(bytes([7] * 16), shared, b"WebPush: info\0" + KEY + theirs, 32)
    key, nonce = derive(salt, secret, b"Content-Encoding: aes128gcm\0", 16), derive(salt, secret, b"Content-Encoding: nonce\0", 12)
    return json.loads(AESGCM(key).decrypt(nonce, body[86:], None).rstrip(b"\0")[:-1])["notification"]["data"]


class Service:
    """A stand-in push service on loopback, to which a tab is subscribed."""

    def __init__(service, tab):
        service.pushes, service.status = [], 201

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                push, status = decrypt(self.rfile.read(int(self.headers["content-length"]))), service.status
                service.pushes += [push] * (status == 201)
                self.send_response(status), self.send_header("content-length", "0"), self.end_headers()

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
        record = sender.say(group, text)[0]["record"]
        return within(seconds, lambda: any(it["group"] == group and it["record"] >= record for it in self.pushes))


def reopen(tab, path=""):
    tab.page = tab.context.new_page()
    tab.page.goto(f"{tab.app}#/{path}")
    return tab.page
