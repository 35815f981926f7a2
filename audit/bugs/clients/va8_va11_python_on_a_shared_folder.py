"""The bindings ignore `disappear`, and a client on a relative path dies when its program changes directory."""

import os

from kit import expect, main
from shared.bindings import program
from shared.people import pair

SEND = """
async def main(client, group, text, folder):
    await client.catch_up()
    os.chdir(folder)
    try:
        await client.outcome(await client.send(group, text))
    except HawserError as error:
        return str(error)
"""


def disappear(make):
    _, ana, ben, group = pair(make)
    ana.must("disappear", group, "1h")
    ana.say(group, "command line")
    program(ana, SEND, group, "bindings", ".")
    got = {it["text"]: it["lifetime_s"] for it in ben.read(group) if it["kind"] == "message"}
    for label, text in [("control: ", "command line"), ("", "bindings")]:
        expect("VA8", f"{label}after `disappear 1h`, what the device sends by the {text} disappears", got[text] == 3600, f"lifetime {got[text]}")


def changes_directory(make):
    _, ana, _, group = pair(make)
    for label, home in [("control: on an absolute", ana.home), ("on a relative", os.path.relpath(ana.home))]:
        error = program(ana, SEND, group, "hello", "/proc/sys/net/ipv4/conf/lo", folder=home)
        expect("VA11", f"{label} path, a client goes on after `os.chdir`", not error, error)


main(disappear, changes_directory)
