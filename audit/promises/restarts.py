#!/usr/bin/env python3
"""P1-P14, D91-D93: processes restart and keep their votes, beside reboots and old and empty disks, and leaders are deposed.

Each relay has a `run_dir` on a tmpfs of its own. SEED=N repeats the plan of `flurry`. It needs `strace`.
"""

import itertools
import os
import random
import signal
import subprocess
import time

from kit import FIVE, HAWSER, NINE, THREE, expect, main, note, wait_until, within
from port import Port
from relays import kept_votes
from search import leaks


def with_run_dirs(make, regions, **options):
    world = make(regions, dict(cluster=dict(run_dir="run"), archive=dict(recent_mib=1)), **options)
    for node in world.nodes:
        world.mount(node.folder / "run", 1)
    return world.start()


def reboot(node):
    node.kill()
    for witness in (node.folder / "run").iterdir():
        witness.unlink()


def talking(world):
    ana, ben = world.enrol("ana", "ben")
    group = ana.create("quay", ben)
    ana.say(group, "before")
    return ana, ben, group


def bare_majority(make):
    world = with_run_dirs(make, NINE)
    ana, ben, group = talking(world)
    rest, said = world.nodes[4:], ["before"]
    for node in world.nodes[:4]:
        node.kill()
    ana.must("rotate", group)
    for what, nodes, how in [
        ("one is restarted cleanly", rest[:1], signal.SIGTERM),
        ("one is killed", rest[1:2], signal.SIGKILL),
        ("all the rest are killed", rest, signal.SIGKILL),
    ]:
        for node in nodes:
            node.process.send_signal(how)
        for node in nodes:
            node.process.wait()
            node.start()
        said.append(what)
        answers = [ana.run("send", group, what, timeout=75), ben.run("rotate", group, timeout=30)]
        holds = not any(it.code for it in answers) and ben.texts(group) == said
        expect("D91", f"4 of 9 are dead and {what}: reads and writes resume with no operator", holds, "; ".join(map(str, answers)))


def one_stays_down(make):
    world = with_run_dirs(make, FIVE)
    ana, ben, group = talking(world)
    for node in world.nodes:
        node.kill()
    for node in world.nodes[2:]:
        node.start()
    answer = ana.run("send", group, "after", timeout=75)
    expect("D91", "all 5 processes are killed and 3 come back: writes resume", answer.code == 0 and ben.texts(group) == ["before", "after"], answer)


def killed_before_its_seal(make):
    """PD1: `strace` kills a relay that has written its witness, as it is about to write the seal."""
    world = with_run_dirs(make, THREE)
    dead, struck, _ = world.nodes
    ana, ben, group = talking(world)
    dead.kill()
    (seal,) = (struck.folder / "run").glob("*.seal")
    trap = ["strace", "-fqq", "-o", os.devnull, "-P", seal, "-e", "inject=pwrite64:signal=KILL", "-p", str(struck.process.pid)]
    world.children.append(subprocess.Popen(trap))
    wait_until(lambda: ben.run("rotate", group, timeout=1) and struck.process.poll() is not None, "the relay is killed")
    struck.start()
    answer = ana.run("send", group, "after", timeout=60)
    expect("D91", "1 of 3 is dead and one is killed between its witness and the seal: writes resume", answer.code == 0, answer)


def false_witness(make):
    """Only two of three hold a commit. One of those dies, and the other loses it but keeps its `run_dir`."""
    for fault in "roll back", "wipe":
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
        forgetful.strike(fault, random)
        behind.start()
        for life in "first", "second":
            forgetful.kill()
            forgetful.start()
            answer = ben.run("rotate", group, timeout=10)
            expect("D92", f"{fault}: its {life} process helps no second commit for epoch {epoch}", answer.code == 4, answer)
        world.start()
        holds = within(60, lambda: "only on two" in ben.texts(group) and not ben.must("status")[0]["queued"])
        expect("D92", f"{fault}: once the third is back, nothing is lost", holds and not ben.troubles(group) and not ana.troubles(group))


def logged(node):
    """The bytes in a node's log, less the zeros with which its files are padded."""
    files = (path.read_bytes() for path in (node.data / "log").rglob("*") if path.is_file())
    return sum(len(it) - it.count(0) for it in files)


def unread(node):
    """The bytes that devices have sent to a node, and that it has yet to read."""
    sockets = subprocess.run(["ss", "-Htuan", "src", f"{node.host}:7400"], capture_output=True, text=True, check=True)
    return sum(int(line.split()[2]) for line in sockets.stdout.splitlines())


def deposed(make):
    """A message waits in a frozen leader's socket. In the control the leader keeps its place, and so writes it."""
    # With TCP the kernel takes in a whole large message for a frozen process. With QUIC only one flight is sent.
    for (transport, size), is_control in itertools.product([("websocket", 25_000), ("quic", 4000)], [True, False]):
        world = make(THREE, dict(cluster=dict(snapshot_kib=65536), archive=dict(seal_kib=4096, seal_age_s=600)), islands=1).start()
        leader = world.nodes[-1]
        (ana, eve), (ben,) = world.enrol("ana", "eve"), world.enrol("ben", region="south")
        group = ben.create("quay", ana, eve)
        ben.must("policy", group, "--promote", "ana")
        ana.read(group), eve.read(group)
        time.sleep(10)
        environment = ben.clock.environment | dict(HAWSER_TRANSPORT=transport)
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)
        sender = subprocess.Popen([*ben.command, "--json", "--timeout", "60s", "send", group], **pipes)
        world.children.append(sender)
        print("first", file=sender.stdin, flush=True)
        wait_until(lambda: ana.texts(group) == ["first"], "the sender is connected")
        before, text = logged(leader), os.urandom(size).hex()
        leader.process.send_signal(signal.SIGSTOP)
        if not is_control:
            world.cut()
        print(text, file=sender.stdin, flush=True)
        within(5, lambda: unread(leader) > 2 * size)
        sender.send_signal(signal.SIGSTOP)
        expect("D93", f"over {transport}, the message is in the frozen leader's socket", unread(leader) > 2 * size, f"{unread(leader)} bytes")
        if not is_control:
            ana.must("remove", group, "eve")
        leader.mend()
        time.sleep(3)
        grown = logged(leader) - before
        if is_control:
            expect("D93", "a leader that is only paused writes the message, so this case can see one", grown > size, f"{grown} bytes")
            continue
        expect("D93", "a deposed leader writes no message after its successor's removal", grown < size, f"{grown} bytes")
        world.heal()
        sender.send_signal(signal.SIGCONT)
        sender.communicate(timeout=90)
        expect("P7", "the message then goes once, and not to her", ana.texts(group) == ["first", text] and eve.texts(group) == ["first"])


def flurry(make):
    """People work while any number of processes are killed, also as they start. No round damages more than a minority."""
    seed = int(os.environ.get("SEED") or random.randrange(10**9))
    draw, stalls = random.Random(seed), []
    note("seed", seed)
    world = with_run_dirs(make, FIVE, islands=2)
    nodes, port = world.nodes, Port(HAWSER, world.folder / "port", world.federation, seed)
    admin, *crew, sleeper = port.enrol(8, FIVE)
    for _ in range(2):
        port.create(admin, [sleeper, *crew])
    ana, ben, group = talking(world)
    with port.working([admin, *crew], port.routine(admin, crew)):
        for turn in range(12):
            time.sleep(draw.uniform(0.5, 2))
            harmed = draw.sample(nodes, 2)
            faults = [draw.choice(["reboot", "wipe", "roll back" if node.old_disks else "kill", "kill", "pause"]) for node in harmed]
            for node, fault in zip(harmed, faults):
                reboot(node) if fault == "reboot" else node.strike(fault, draw)
            is_bare = turn % 2
            if not is_bare:
                draw.choice([world.cut, world.heal])()
                for node in harmed:
                    node.mend()
            for _ in range(draw.randint(1, 5)):
                time.sleep(draw.choice([0.02, 0.1, 0.5, 2]))
                struck = draw.sample([it for it in nodes if not (is_bare and it in harmed)], draw.randint(1, 3 if is_bare else 5))
                for node in struck:
                    node.get("/healthz")
                    node.kill()
                for node in struck:
                    node.start()
            if is_bare and (answer := ana.run("send", group, str(turn), timeout=60)).code:
                stalls.append(f"round {turn}, {faults}: {answer}; {world.status()}")
            time.sleep(draw.uniform(0, 3))
            world.heal()
            world.start()
            world.order("wait")
    for node in draw.sample(nodes, 2):
        node.kill()
    port.settle(port.people)
    summary, problems, _ = port.judge()
    expect("P1-P14", "the audit's checker passes the record", not problems, f"{summary}; {problems[:4]}")
    expect("D91", "with 2 of 5 down, writes resume however the other processes are killed", not stalls, stalls)
    expect("D91", "and processes did keep their votes", kept_votes(world.folder) > 0)
    expect("P8", "no disk holds plaintext", not leaks(world.folder))


main(bare_majority, one_stays_down, killed_before_its_seal, false_witness, deposed, flurry)
