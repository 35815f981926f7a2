#!/usr/bin/env python3
"""Short checks of promises that the random load does not reach."""
import asyncio, json, shutil, signal, socket, subprocess, re
from common import *


def trio(make, *more, **options):
    w = make(THREE, *more, **options).start()
    a, b, c = w.enrol("ana", "bram", "chidi")
    g = a.create("Quay", b, c)
    b.say(g, "hello"), c.say(g, "hello")
    return w, a, b, c, g


def listen(w, phone, *words, env={}):
    path = w.folder / f"out{len(w.children)}"
    w.children.append(subprocess.Popen(list(map(str, [*phone.command, "--json", *words])), stdin=subprocess.DEVNULL, stdout=open(path, "w"), stderr=subprocess.STDOUT, env=phone.clock.environment | env))
    return w.children[-1], path


def commands(make):
    w, a, b, c, g = trio(make)
    d, m, v = w.enrol("dave", "Müller", "bram de vries")
    x = a.run("add", g, "dave", "nobody"); expect("Q34 Q47", "a partial addition gives 10 and names the rest", x.code == 10 and "nobody" in x.out + x.error and "dave" in b.members(g), x)
    expect("Q47", "remove needs all to be members, and not oneself", a.run("remove", g, "dave", "nobody").code in (2, 3) and a.run("remove", g, "ana").code in (2, 3) and len(b.members(g)) == 4)
    expect("D136", "case and accents", a.must("people", "muller") and a.run("add", g, "Muller").code and not a.run("add", g, "MÜLLER", "bram de vries").code)
    x = a.run("send", g, lines="x" * 131073); expect("Q13 D32", "over 128 KiB is refused with a reason", x.code in (2, 3) and x.error, x)
    for size in 130000, 130900, 131072:
        x = a.run("send", g, lines="y" * size); expect("Q13 Q33", f"{size} bytes are delivered or refused", (x.code == 0) == ("y" * size in b.texts(g)) and x.code in (0, 2, 3), x)
    expect("Q37", "completions", all(call([HAWSER, "completions", s], os.environ).out for s in ("bash", "zsh", "fish")))
    c.must("read", g, "--new"); a.say(g, *(f"n{i}" for i in range(80))); c.must("read", g, "-n", "3")
    expect("Q38 D134", "what `read` left out is still unread", sum(e["kind"] == "message" for e in c.must("read", g, "--new")) == 80)
    b.must("read", g, "--new"), b.must("mute", g); p, out = listen(w, b, "notify"); time.sleep(2)
    a.say(g, "plain words", "@bram de vries other"); a.must("send", "--disappear", "1h", g, "@bram secret"); a.say(g, "@bram look")
    within(15, lambda: "look" in out.read_text()); t = out.read_text(); p.kill(), p.wait()
    expect("Q41", "a muted group tells only of mentions, with no disappearing words", "look" in t and "plain" not in t and "secret" not in t)
    expect("Q42", "a longer handle alerts no shorter one", "other" not in t)
    c.clock.set(3); x = c.run("status", plain=True); expect("Q44", "status warns of the clock", "clock" in x.out + x.error); c.clock.set(0)
    expect("Q43", "that clock erased nothing unshown", "@bram secret" in c.texts(g))
    offline(a, "remove", g, "dave"), offline(a, "send", g, "held")
    expect("Q50", "waiting_for", offline(a, "groups").lines[0]["waiting_for"] == "removal"); a.must("status")
    expect("D79 D44", "the removed person cannot read it", "held" not in d.texts(g) and "held" in b.texts(g))
    offline(c, "send", g, "bye"), offline(c, "leave", g); a.online(); c.must("status"); expect("Q48", "a leave waits for a message", "bye" in b.texts(g) and within(10, lambda: "chidi" not in b.members(g)))
    before = b.say(g, "one")[0]["epoch"]; shutil.copytree(b.home, f"{b.home}.c"), shutil.rmtree(b.home), shutil.copytree(f"{b.home}.c", b.home)
    expect("Q58", "a copied store changes its key first", b.say(g, "two")[0]["epoch"] > before)
    e = Phone(w, "eve"); run = lambda word, *words: call([*e.command, *words], os.environ | {"HAWSER_PASSPHRASE": word}).code
    expect("Q57", "a passphrase in either form, and no other", (run("caf\u00e9 au quai 12", "enrol", "--passphrase", w.invite("eve").out.strip()), run("cafe\u0301 au quai 12", "status"), run("cafe au quai 12", "status")) == (0, 0, 6))
    b.must("send", "--once", "k", g, "only once"); b.say(g, *(f"{i}" + "z" * 100000 for i in range(15))); b.must("storage", "--limit", "1MB")
    x = b.must("send", "--once", "k", g, "only once"); expect("Q46", "a repeat after the limit sends nothing", x[0]["record"] is None and m.texts(g).count("only once") == 1, x)
    expect("Q155", "retention is 2 to 365 days", [bool(w.admin("retention", n).code) for n in ("1", "366", "365")] == [True, True, False])
    code = w.invite("fay").out.strip(); w.order("cancel", code); used = w.invite("gus").out.strip(); Phone(w, "gus").enrol(used)
    expect("Q129", "cancel", Phone(w, "fay").run("enrol", code).code == 3 and w.admin("cancel", used).code)
    expect("Q144", "no may-found is left", not list(w.federation.glob("nodes/*/may-found")))
    expect("Q143", "--check beside a running relay", call([HAWSER, "relay", "--check", "--config", w.nodes[0].folder / "relay.toml"], os.environ).code == 0 and w.nodes[0].ready())
    expect("Q113", "init makes a push key", list(w.federation.glob("**/push.key")))
    expect("Q156", "admin group and people", json.loads(w.order("--json", "group", g))["epoch"] == b.say(g, "e")[0]["epoch"] and "Müller" in w.order("people"))
    text = "".join(f.read_text() for f in [Path("docs/operations.md"), *Path("deploy").rglob("*")] if f.is_file() and "test" not in f.name)
    have = "".join(n.get("/metrics").decode() for n in w.nodes); missing = sorted(it for it in set(re.findall(r"hawser_[a-z_]+", text)) if it not in have)
    note("Q159: named but not exported here:", missing)
    s = socket.socket(type=socket.SOCK_DGRAM); s.settimeout(2); sizes = []
    for version in 1, 0x1A2A3A4A:
        s.sendto((b"\xc0" + version.to_bytes(4, "big") + b"\x08" + os.urandom(8) + b"\x08" + os.urandom(8) + b"\x00\x44\x96").ljust(1200, b"\1"), (w.nodes[0].host, 7400))
        with suppress(TimeoutError): sizes.append(len(s.recv(9999)))
    expect("Q181", "answers to unproven addresses are smaller", sizes and max(sizes) < 1200, sizes)


def outages(make):
    w, a, b, c, g = trio(make, islands=1)
    node = w.islands[0]; w.cut(); began = time.time()
    expect("Q19 Q158", "a relay that is cut off stops being ready, and is still healthy", within(5, lambda: not node.ready()) and node.get("/healthz") is not None, f"{time.time() - began:.1f} s")
    a.say(g, "during"); w.heal(); w.start()
    expect("Q17", "leadership goes home", within(60, lambda: re.search(r"(\d+) of \1 have a leader, \1 in their home", w.status())), w.status()[:70])
    for n in w.nodes: n.kill()
    x = a.run("send", g, "late", timeout=2); expect("Q32", "--timeout ends the wait", x.code == 4 and x.seconds < 4, x)
    p, out = listen(w, b, "read", g, "--follow"); expect("Q40", "a follower shows what it has with no relay", within(12, lambda: "hello" in out.read_text())); p.kill()
    w.start(); a.must("status"); expect("D3", "nothing is lost", c.texts(g)[-2:] == ["during", "late"])
    began = time.time(); w.nodes[0].process.terminate(); w.nodes[0].process.wait(); w.nodes[0].kill()
    expect("D23", "a clean stop takes at most 5 s", time.time() - began < 5.5, f"{time.time() - began:.1f} s")


def files(make):
    w, a, b, c, g = trio(make, dict(files=dict(person_mib_per_day=8), archive=dict(keeper_mib=0)))
    size = lambda: sum(f.stat().st_size for n in w.nodes for f in (n.data / "archive").rglob("*") if f.is_file())
    f = w.folder / "f"; f.write_bytes(os.urandom(6 * MIB)); before = size(); record = a.must("attach", g, f)[0]["record"]
    for p in b, c: p.must("save", g, record, w.folder / p.name)
    ratio = (size() - before) / (6 * MIB); expect("Q135", "stored once, at about 3 bytes a byte", 2.4 < ratio < 3.1, round(ratio, 2))
    answers = [a.run("attach", g, f, timeout=20) for _ in range(4)]; x = a.run("send", g, "next")
    expect("Q139", "a used allowance is told, and holds up nothing", answers[-1].code == 3 and x.code == 0, answers[-1])


def bindings(make):
    w, a, b, c, g = trio(make)
    sys.path.insert(0, str(BINARIES / "bindings")); import hawser as h

    async def go():
        k = await h.Client.open(str(b.home), h.Secret.KEY_FILE(str(w.folder / "bram.key")))
        await k.outcome(await k.send(g, "py")); expect("Q89 Q92", "Python sends, and it is saved", "py" in a.texts(g))
        expect("Q90", "the command line shares the folder", b.run("send", g, "cli").code == 0)
        for n in w.nodes: n.kill()
        t = await k.send(g, "offline")
        with suppress(asyncio.TimeoutError): await asyncio.wait_for(k.outcome(t), 1)
        first = [e.position for e in await k.events(0)]; await k.stop(); w.start()
        k = await h.Client.open(str(b.home), h.Secret.KEY_FILE(str(w.folder / "bram.key"))); await asyncio.wait_for(k.outcome(t), 60)
        expect("Q93 D218", "a ticket outlasts a cancelled wait, a restart and killed relays", a.texts(g).count("offline") == 1)
        again = [e.position for e in await k.events(0)]; expect("Q94", "events are the same after a restart", again[: len(first)] == first and again == sorted(set(again)))
        try: await k.send("00" * 16, "x"); error = None
        except Exception as it: error = it
        expect("Q95", "errors are HawserError", isinstance(error, h.HawserError), error)
        a.must("send", "--disappear", "2s", g, "brief"); await k.catch_up(); await asyncio.sleep(3); await k.erase_expired()
        had = "brief" in [m.text for m in await k.history(g)]; await k.mark_read(g, await k.newest()); await asyncio.sleep(3); await k.erase_expired()
        expect("Q98", "mark_read starts a lifetime", had and "brief" not in [m.text for m in await k.history(g)])
        r = a.say(g, "draft")[0]["record"]; a.must("edit", g, r, "final"); await asyncio.sleep(2)
        expect("Q96", "an amendment is an event", (await k.message(g, r)).text == "final" and any("AMENDED" in str(e.kind).upper() for e in await k.events(again[-1])))
        Phone(w, "bram2").enrol(w.invite("bram", "--another-device").out.strip()); await asyncio.sleep(2)
        expect("Q99", "a new device is announced", await k.announcements()); await k.stop()

    asyncio.run(go())
    code = w.invite("bot").out.strip(); a.must("add", g, "bot"); c.online()
    def bot():
        w.children.append(subprocess.Popen([sys.executable, "-B", "crates/ffi/examples/echo_bot.py", w.folder / "bot", w.folder / "bot.key", code], env=os.environ | {"PYTHONPATH": str(BINARIES / "bindings")}))
        return w.children[-1]
    p = bot(); wait_until(lambda: "bot" in a.members(g), "the bot joins")
    for i in range(12):
        a.say(g, *(f"!echo e{i}.{j}" for j in range(10))); time.sleep(i * 0.07); p.kill(), p.wait(); p = bot()
    want = sorted(f"e{i}.{j}" for i in range(12) for j in range(10)); got = lambda: sorted(t for t in a.texts(g) if re.match(r"e\d", t))
    expect("Q91", "the bot answers each once through 12 kills", within(30, lambda: got() == want), len(got()))


main(commands, outages, files, bindings)
