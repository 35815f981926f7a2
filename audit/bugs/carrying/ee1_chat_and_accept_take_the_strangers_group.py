"""EE1: since DE1's fix, `chat NAME` and `accept NAME` skip VE3's guard, and her words go to a stranger."""

import os, pty, select, subprocess, time

from kit import THREE, Phone, expect, main
from shared.people import gather, invite


def chat(phone, name, text):
    keys, terminal = pty.openpty()
    process = subprocess.Popen(list(map(str, [*phone.command, "chat", name])), env=phone.clock.environment, stdin=terminal, stdout=terminal, stderr=terminal)
    phone.world.children.append(process)
    screen = b""
    for typed in [text + "\r", "/quit\r", ""]:
        until = time.monotonic() + 2.5
        while time.monotonic() < until:
            if select.select([keys], [], [], 0.1)[0]:
                screen += os.read(keys, 65536)
        os.write(keys, typed.encode())
    process.kill(), process.wait()
    return f"exit {process.returncode}: {screen[:110]!r}"


def play(make, act):
    world = make(THREE).start()
    for n, case in enumerate(["a recovered phone", "the same again", "control, a member of the true group is online"]):
        boss, ana, mal = world.enrol(f"boss{n}", f"ana{n}", f"mal{n}")
        gather(boss, "Night crew", ana)
        other = mal.create("Night crew", ana)
        ana.must("status"), mal.online(), n == 2 and boss.online()
        new = Phone(world, f"new{n}").enrol(invite(world, ana.name, "--recovery"))
        time.sleep(4), new.must("groups")
        expect("D64", "control: `send NAME` is refused", new.run("send", "Night crew", "first").code == 2)
        said = act(new)
        expect("D64", f"{case}: the stranger does not get the message", "secret" not in mal.texts(other), said)


def by_chat(make):
    play(make, lambda it: chat(it, "Night crew", "secret"))


def by_accept(make):
    play(make, lambda it: [str(it.run(*words, plain=True)) for words in [("accept", "Night crew"), ("send", "Night crew", "secret")]])


main(by_chat, by_accept)
