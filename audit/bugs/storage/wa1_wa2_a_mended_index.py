"""A mended index gets lifetimes wrong, and a damaged edit brings back the words that it replaced."""
import sqlite3, time
from contextlib import closing
from common import expect, main, pair

def flip(phone, query, *terms):
    file = phone.home / "device.db"
    with closing(sqlite3.connect(file)) as db:
        (value,) = db.execute(query, terms).fetchone()
    at = file.read_bytes().index(value[:20]) + 5
    with open(file, "r+b") as it:
        it.seek(at), it.write(bytes([value[5] ^ 1]))

def early(make):
    for label in "control", "WA1", "WA1":
        world, ana, ben, group = pair(make)
        ana.must("send", group, "--disappear", "1h", "gate code 7291")
        world.skip_to(1, rest=0.3)
        assert ben.texts(group) == ["gate code 7291"]
        if label != "control": flip(ben, "SELECT sealed FROM blocks")
        ana.say(group, "hello"), ben.must("status")
        got = [it.get("text") or it["kind"] for it in ben.read(group)]
        expect(label, "a message of an hour, first shown a second ago, is kept or leaves a gap", "gate code 7291" in got or "gap" in got, got)

def late(make):
    for label in "control", "WA1", "WA1":
        world, ana, ben, group = pair(make)
        ana.must("send", group, "--disappear", "2s", "secret")
        assert "secret" in ben.run("search", group, "secret").out
        if label != "control": flip(ben, "SELECT sealed FROM blocks")
        time.sleep(3)
        got = ben.run("read", group, "--all")
        expect(label, "a message whose lifetime has run out is not printed", "secret" not in got.out, got.code)

def edit(make):
    for label in "control", "WA2", "WA2":
        world, ana, ben, group = pair(make)
        ana.must("edit", group, ana.say(group, "berth 4")[0]["record"], "berth 7")
        position = ben.read(group)[-1]["position"]
        if label != "control": flip(ben, "SELECT sealed FROM timeline WHERE position = ?", position)
        got = ben.run("search", group, "berth")
        expect(label, "search gives the edited words, or warns", "berth 7" in got.out or got.code or got.error, got)

def original(make):
    for label in "control", "WA2", "WA2":
        world, ana, ben, group = pair(make)
        record = ana.say(group, "berth 4")[0]["record"]
        position = ben.read(group)[-1]["position"]
        if label != "control": flip(ben, "SELECT sealed FROM timeline WHERE position = ?", position)
        ana.must("edit", group, record, "berth 7")
        got = ben.run("read", group, "--new")
        expect(label, "`read --new` gives a new edit, a gap or an error", "berth 7" in got.out or '"gap"' in got.out or got.code or got.error, got)

main(early, late, edit, original)
