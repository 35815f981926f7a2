#!/usr/bin/env python3
"""D102-D110: orders that are reversed or called off, backups that are copied over disks, dead links, and queued requests.

SEED=N repeats the plan of `copied_under_load`.
"""

import fcntl
import json
import os
import pty
import random
import re
import select
import shutil
import signal
import ssl
import struct
import subprocess
import termios
import time
from contextlib import suppress
from http.client import HTTPSConnection
from pathlib import Path

from kit import FIVE, HAWSER, THREE, Phone, expect, main, note, wait_until, within
from port import Port
from search import leaks


def tell(world, node, order):
    """Gives an order to one node, where `hawser admin` would choose the node."""
    context = ssl.create_default_context(cafile=world.federation / "tls-root.crt")
    context.check_hostname = False
    context.load_cert_chain(world.federation / "operator/operator.crt", world.federation / "operator/operator.key")
    connection = HTTPSConnection(node.host, 7402, timeout=30, context=context)
    connection.request("POST", "/v1/order", json.dumps(order))
    response = connection.getresponse()
    body = response.read()
    assert response.status == 200, (order, response.status, body)
    return json.loads(body)


def listed(node, about):
    return next(it for it in json.loads(node.get("/status"))["nodes"] if it["name"] == about.name)


def standings(nodes, about):
    return {listed(node, about)["standing"].lower() for node in nodes}


def talking(world):
    ana, ben = world.enrol("ana", "ben")
    group = ana.create("quay", ben)
    ana.say(group, "before")
    return ana, ben, group


def stale_orders(make):
    """A cut-off node is given three orders. The others carry out each, and then its opposite."""
    world = make(FIVE, islands=1).start()
    ana, ben, group = talking(world)
    witness, drained, moved, _, island = world.nodes
    (guest,) = world.relays.certify(["west"])
    world.order("add", guest.name)
    world.order("wait")
    home = listed(witness, moved)["entry"]
    away = home | dict(address="127.1.1.1:7400")
    world.cut()
    time.sleep(3)
    tell(world, island, dict(drain=listed(witness, drained)["entry"]["uid"]))
    tell(world, island, dict(move=away))
    tell(world, island, dict(remove=listed(witness, guest)["entry"]["uid"]))
    world.order("drain", drained.name)
    world.order("add", drained.name)
    for entry in away, home:
        tell(world, witness, dict(move=entry))
        wait_until(lambda: listed(witness, moved)["entry"] == entry, "the move is recorded")
    world.order("drain", guest.name)
    world.order("add", guest.name)
    ana.say(group, "meanwhile")
    world.heal()
    wait_until(island.ready, "the cut-off node is back")
    time.sleep(10)
    expect("D102", "an old `drain` does not undo a later `add`", (seen := standings(world.nodes, drained)) == {"active"}, seen)
    expect("D102", "nor does an old `remove`", (seen := standings(world.nodes[:5], guest)) == {"active"}, seen)
    expect("D102", "nor an old `move` a later one", all(listed(it, moved)["entry"] == home for it in world.nodes))
    tell(world, island, dict(drain=listed(witness, drained)["entry"]["uid"]))
    expect("D102", "a new order through that node is carried out", within(60, lambda: standings([witness], drained) == {"draining"}))
    expect("P9", "every message arrives", ben.texts(group) == ["before", "meanwhile"])


def interrupted(world, words, until):
    command = subprocess.Popen([HAWSER, "admin", "--federation", world.federation, *words], stderr=subprocess.DEVNULL)
    world.children.append(command)
    wait_until(until, f"admin {words} is under way")
    command.kill()


def called_off(make):
    world = make(FIVE).start()
    ana, ben, group = talking(world)
    witness, old, other = world.nodes[:3]
    (new,) = world.relays.certify(["east"])
    world.order("drain", old.name)
    # The new node dies before it can join, so the replacement cannot end.
    entry = next(it for it in (world.federation / "federation.toml").read_text().split("[[node]]") if f'"{new.name}"' in it)
    member = {key: json.loads(value) for key, value in re.findall(r"(?m)^(\w+) = (.*)$", entry)}
    new.kill()
    tell(world, witness, dict(add=member))
    wait_until(lambda: new.name in witness.get("/status").decode(), "the addition is recorded")
    interrupted(world, ["remove", old.name], lambda: standings([witness], old) == {"leaving"})
    answer = world.admin("call-off")
    expect("D20", "`call-off` undoes a replacement that is not complete", answer.code == 0 and standings([witness], new) == {"removed"}, answer)
    time.sleep(5)
    expect("D103", "a node that was drained before stays so", (seen := standings([witness], old)) == {"draining"} and not old.ready(), seen)
    world.relays.forget([new])
    world.order("add", old.name)

    home = listed(witness, old)["entry"]
    for how in "killed", "frozen":
        for node in world.nodes[2:]:
            node.kill() if how == "killed" else node.strike("pause", random)
        # With no wait, a leader may take these into its log.
        tell(world, witness, dict(move=home | dict(address="127.1.1.1:7400")))
        tell(world, old, dict(drain=listed(witness, other)["entry"]["uid"]))
        words = [HAWSER, "admin", "--federation", world.federation, "call-off"]
        command = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        world.children.append(command)
        assert any(line.startswith("Waiting") for line in command.stderr)
        world.start()
        said = command.communicate(timeout=120)[1]
        world.order("wait")
        time.sleep(5)
        holds = command.returncode == 0 and within(30, lambda: all(listed(it, old)["entry"] == home for it in world.nodes) and standings(world.nodes, other) == {"active"})
        expect("D103", f"a `move` and a `drain` that were ordered while 3 of 5 were {how} are withdrawn", holds, said)
    ana.say(group, "after")
    expect("P9", "every message arrives", ben.texts(group) == ["before", "after"])


def with_run_dirs(make, regions, **options):
    world = make(regions, dict(cluster=dict(run_dir="run"), archive=dict(recent_mib=1)), **options)
    for node in world.nodes:
        world.mount(node.folder / "run", 1)
    return world.start()


def copy_over(node, backup, is_running):
    """As `cp` and `tar` do: newer files stay. A relay that runs meanwhile may fail, and is killed straight after."""
    if not is_running:
        node.kill()
    with suppress(shutil.Error):
        shutil.copytree(backup, node.data, dirs_exist_ok=True)
    node.kill()


def copied_over(make):
    """Only two of three hold a commit. One of those dies, and a backup is copied over the other's data."""
    for is_running in False, True:
        world = with_run_dirs(make, THREE)
        holder, forgetful, behind = world.nodes
        ana, ben, group = talking(world)
        ben.read(group)
        forgetful.strike("kill", random)
        world.start()
        behind.kill()
        epoch = ana.must("rotate", group)[0]["epoch"]
        ana.say(group, "only on two")
        holder.kill()
        copy_over(forgetful, forgetful.old_disks[0], is_running)
        behind.start(), forgetful.start()
        answer = ben.run("rotate", group, timeout=15)
        what = "a running relay" if is_running else "a stopped relay"
        holds = answer.code == 4 or answer.code == 0 and answer.lines[0]["epoch"] > epoch
        expect("D104", f"a backup that is copied over {what} helps no second commit for epoch {epoch}", holds, answer)
        world.start()
        holds = within(60, lambda: "only on two" in ben.texts(group) and not ben.must("status")[0]["queued"])
        expect("D104", "once the third is back, nothing is lost", holds and not ben.troubles(group) and not ana.troubles(group))


def copied_under_load(make):
    """Each backup is taken while its relay is cut off, so it may hold entries that are then replaced."""
    seed = int(os.environ.get("SEED") or random.randrange(10**9))
    draw = random.Random(seed)
    note("seed", seed)
    world = with_run_dirs(make, THREE, islands=1)
    island, port = world.nodes[-1], Port(HAWSER, world.folder / "port", world.federation, seed)
    admin, *crew, sleeper = port.enrol(7, ["south", "south", "east"])
    port.create(admin, [sleeper, *crew]), port.create(admin, [sleeper, *crew])
    with port.working([admin, *crew], port.routine(admin, crew)):
        for _ in range(5):
            time.sleep(draw.uniform(2, 5))
            world.cut()
            time.sleep(draw.uniform(0.5, 3))
            island.strike("kill", draw)
            world.heal()
            world.start()
            time.sleep(draw.uniform(1, 5))
            copy_over(island, draw.choice(island.old_disks[-2:]), draw.random() < 0.5)
            world.start()
            world.order("wait")
    draw.choice(world.nodes[:2]).kill()
    port.settle(port.people)
    summary, problems, _ = port.judge()
    expect("D104", "the audit's checker passes the record, with another relay dead at the end", not problems, f"{summary}; {problems[:4]}")
    expect("P8", "no disk holds plaintext", not leaks(world.folder))


def nft(command):
    subprocess.run(["nft", command], check=True)


def forgotten_links(make):
    """A firewall forgets some of the connections between relays. Then the relay that they served needs snapshots."""
    world = make(THREE).start()
    ana, ben, group = talking(world)
    victim = world.nodes[-1]
    sockets = {os.readlink(it) for it in Path(f"/proc/{victim.process.pid}/fd").iterdir() if it.exists()}
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    ends = [[int(end[-4:], 16) for end in row[1:3]] for row in rows if row[3] == "01" and f"socket:[{row[9]}]" in sockets]
    links = [sum(pair) - 7401 for pair in ends if 7401 in pair]
    note(len(links), "links")
    nft("add table ip wall; add chain ip wall out { type filter hook output priority 0; }")
    for port in links:
        nft(f"add rule ip wall out tcp sport {port} drop; add rule ip wall out tcp dport {port} drop")
        time.sleep(4)
    victim.strike("pause", random)
    said = ["before", *(os.urandom(9000).hex() for _ in range(30))]
    ana.say(group, *said[1:])
    time.sleep(6)
    victim.mend()
    answer = world.admin("wait", limit=90)
    expect("D105", "the relay catches up with no operator", len(links) >= 4 and answer.code == 0 and within(60, victim.ready), answer)
    world.nodes[0].kill()
    expect("P2", "and with one other it yields everything", ben.texts(group, 90) == said)
    nft("delete table ip wall")


def queued_revocation(make):
    world = make(THREE)
    world.relays.lay_slow_cable(2)
    world.start()
    ana, ben = world.enrol("ana", "ben")
    lost = Phone(world, "lost").enrol(ana.must("devices", "link", "--no-wait")[0]["code"])
    wait_until(lambda: lost.device in ana.run("devices").out, "she knows of her other phone")
    group = ben.create("quay", ana)
    ana.say(group, "before")
    wait_until(lambda: "before" in lost.run("read", group, "--all").out, "that phone reads")
    # The command first asks a relay for her devices. The relays die while that answer is on its way, for two seconds.
    world.relays.cable.send_signal(signal.SIGUSR1)
    command, options = [*ana.command, "--json", "--timeout", "25s", "devices"], dict(stdout=subprocess.PIPE, env=ana.clock.environment)
    began = time.monotonic()
    with subprocess.Popen(command, **options) as listing:
        listing.stdout.readline()
        seconds = time.monotonic() - began
    with subprocess.Popen([*command, "revoke", lost.device], **options) as revoking:
        time.sleep(seconds - 1)
        for node in world.nodes:
            node.kill()
    world.relays.cable.send_signal(signal.SIGUSR1)
    assert revoking.returncode == 4, f"the revocation was not queued, so this case shows nothing: {revoking.returncode}"
    codes = [ana.run(*words, timeout=1).code for words in (["create", "shed"], ["name", "Ana"])]
    shown = ana.run("status", timeout=1, plain=True)
    expect("D107", "`status` counts a queued revocation, group and display name", codes == [4, 4] and "Queued: 3" in shown.out, f"{codes}; {shown.out!r}")
    codes = [ana.run("send", group, "not for the thief", timeout=1).code]
    thief = lost.online()
    # The revocation meets a relay with no majority, and then a majority whose relays die as she asks.
    world.nodes[0].start()
    ana.run("status", timeout=5)
    world.start()
    for node in world.nodes:
        process = ana.online()
        time.sleep(random.uniform(0, 0.3))
        process.kill(), node.kill()
        world.start()
    done = within(90, lambda: not ana.must("status")[0]["queued"] and ben.texts(group) == ["before", "not for the thief"])
    expect("D106", "a queued revocation outlasts all that, and the message behind it goes once", codes == [4] and done)
    thief.kill()
    expect("D106", "the revoked phone is cut off, and has not read it", lost.run("status").code == 3 and "thief" not in lost.run("read", group, "--all").out)
    expect("D56", "the queued group is made", ana.run("show", "shed").code == 0)


def chat(make):
    world = make(THREE).start()
    ana, ben, group = talking(world)
    ben.must("accept", group)
    keys, terminal = pty.openpty()
    fcntl.ioctl(terminal, termios.TIOCSWINSZ, struct.pack("HHHH", 24, 200, 0, 0))
    streams = dict.fromkeys(["stdin", "stdout", "stderr"], terminal)
    world.children.append(subprocess.Popen([*ben.command, "chat", group], env=ben.clock.environment, start_new_session=True, **streams))

    def type_until(typed, words):
        os.write(keys, typed.encode())
        shown = b""
        while words.encode() not in shown:
            assert select.select([keys], [], [], 90)[0], (words, shown)
            shown += os.read(keys, 4096)

    type_until("", "> ")
    os.write(keys, b"hello\r")
    wait_until(lambda: ana.texts(group) == ["hello"], "the chat is connected")
    type_until("/remove ana\rnot for Ana\r", "only admins may remove")
    os.write(keys, b"for all\r")
    within(60, lambda: "for all" in ana.texts(group))
    expect("D108", "`chat` sends no line that was typed before it showed a refused removal", (read := ana.texts(group)) == ["hello", "for all"], read)


def answers(make):
    world = make(THREE).start()
    ana, ben, group = talking(world)
    record = next(it["record"] for it in ben.read(group) if it["kind"] == "message")
    codes = [ben.run("react", group, record, "x" * size, timeout=60).code for size in (65, 64)]
    expect("D55", "`react` fails for a reaction that members would ignore", codes == [2, 0], codes)

    file, backup = world.folder / "file", world.folder / "backup"
    file.write_bytes(os.urandom(5000))
    command = [*ben.command, "--json", "--timeout", "10s", "devices", "link", "--expires-in", "15s"]
    link = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=ben.clock.environment)
    world.children.append(link)
    link.stdout.readline()
    for node in world.nodes:
        node.kill()
    assert ana.run("attach", group, file, timeout=1).code == 4
    shutil.copytree(ana.home, backup)
    error = link.communicate(timeout=90)[1]
    expect("D109", "a sponsor that is cut off does not call its invitation unused", link.returncode == 5 and "expired unused" not in error, error.strip().split("\n")[-1])
    world.start()
    wait_until(lambda: not ana.must("status")[0]["queued"], "the file is sent")
    shutil.rmtree(ana.home)
    shutil.copytree(backup, ana.home)
    answer = ana.run("cancel", group, timeout=60, plain=True)
    files = [it for it in ben.read(group) if it.get("file")]
    expect("D109", "a restored device does not say that it gave up a file which its original sent", len(files) == 1 and "Gave up 1" not in answer.out, answer)


main(stale_orders, called_off, copied_over, copied_under_load, forgotten_links, queued_revocation, chat, answers)
