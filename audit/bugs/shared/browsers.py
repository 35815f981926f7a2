"""Relays that serve the web app, from BIN_DIR/dist or web/dist."""

import os
from http.client import HTTPConnection

from kit import BINARIES, THREE
import relays

WEB = {"web": dict(root=str(BINARIES / "dist") if (BINARIES / "dist").exists() else os.path.abspath("web/dist"), plain=True)}


def web_world(make, settings=None):
    """Three relays that serve the app. Without TLS it dials only 127.0.0.1, so they differ in their ports."""
    relays.Relays.name = lambda _, regions: [(f"{it}-{n}", it, f"127.0.0.1:{7400 + 10 * n}") for n, it in enumerate(regions)]
    relays.HTTPConnection = lambda host, _, **options: HTTPConnection("127.0.0.1", int(host.split(":")[1]) + 2, **options)
    return make(THREE, settings=WEB | (settings or {})).start()
