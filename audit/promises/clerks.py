#!/usr/bin/env python3
"""D219-D222: clerks, rosters and successors, while relays fail and commands are killed.

SEED=N repeats a plan. With RELEASED=FOLDER, the last release's binaries make the federation and its first people.
"""

import base64
import csv
import os
import random
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import kit
from kit import FIVE, HAWSER, Phone, expect, main, note, within
from port import together

RELEASED = os.environ.get("RELEASED")


def begin(make):
    seed = int(os.environ.get("SEED") or random.randrange(10**9))
    note("seed", seed)
    kit.HAWSER = Path(RELEASED) / "hawser" if RELEASED else HAWSER
    return make(FIVE).start(), random.Random(seed)


def restart_all(world):
    """They come back as this version."""
    kit.HAWSER = world.relays.hawser = HAWSER
    for node in world.nodes:
        node.kill()
        node.hawser = HAWSER
    for phone in world.phones:
        phone.command[0] = HAWSER
    world.start().resume()


def appoint(world, name, *options):
    world.order("appoint-clerk", name, "--prefix=dock-", *options)
    return world.federation / "clerks" / f"{name}.key"


def try_code(world, name, code):
    phone = Phone(world, name)
    return phone, phone.run("enrol", code, timeout=60)


def seats(phone):
    return sorted(it["name"] for it in phone.must("groups") if it["status"] == "member")


def revoked_clerk(make):
    """Enrolments race with the revocation while relays fail. Every relay has a disk from before it."""
    world, draw = begin(make)
    (hr,) = world.enrol("hr")
    restart_all(world)
    key = appoint(world, "docks")
    clerk = lambda *words: hr.run("clerk", f"--clerk={key}", *words, timeout=60)
    codes = {f"dock-p{n}": clerk("invite", f"dock-p{n}").lines[0]["code"] for n in range(40)}
    first = Phone(world, "first").enrol(clerk("invite", "dock-first").lines[0]["code"])
    recovery = clerk("invite", "dock-first", "--recovery").lines[0]["code"]
    for node in world.nodes:
        node.strike("kill", draw)
    world.start().resume()

    def race(name, delay):
        time.sleep(delay)
        return try_code(world, name, codes[name])[1].code

    with ThreadPoolExecutor(48) as pool:
        jobs = {name: pool.submit(race, name, draw.uniform(3, 7)) for name in codes}
        faults = pool.submit(world.relays.torment, random.Random(draw.random()), [["kill", "pause"]])
        time.sleep(4)
        listed = world.order("revoke-clerk", "docks")
        outcomes = {name: job.result() for name, job in jobs.items()}
        faults.result()
    wrong = {name: code for name, code in outcomes.items() if code != (0 if f'of "{name}"' in listed else 3)}
    expect("D219", "each racing enrolment is refused or listed", not wrong, f"{list(outcomes.values()).count(0)} of 40 enrolled; {wrong}")

    def check(when):
        unused = [recovery, *(codes[name] for name, code in outcomes.items() if code)]
        answers = [try_code(world, f"late{len(world.phones)}", code)[1] for code in unused]
        answers += [clerk("invite", f"dock-q{n}") for n in range(20)] + [clerk("revoke", "dock-first", first.device)]
        taken = [str(it) for it in answers if it.code != 3 or not re.search("has been (revoked|cancelled)", it.error)]
        expect("D219", f"nothing of its is taken {when}, and its devices go on", not taken and first.create(when), taken[:3])

    restart_all(world)
    check("after all relays restart at once")
    for node in world.nodes:
        node.old_disks, later = node.old_disks[:1], node.old_disks[1:]
        for disk in later:
            shutil.rmtree(disk)
        node.strike("roll back", draw)
        world.start()
    check("after each has had its old disk")
    for node in world.nodes:
        world.wipe(node)
        world.start()
    restart_all(world)
    check("after each has lost its disk")


def scope_and_term(make):
    world, _ = begin(make)
    hr, ana = world.enrol("hr", "ana")
    restart_all(world)
    key = appoint(world, "docks", "--valid-for=2days")
    clerk = lambda *words, key=key: hr.run("clerk", f"--clerk={key}", *words, timeout=30)
    ian = Phone(world, "dock-ian").enrol(clerk("invite", "dock-ian").lines[0]["code"])
    unused = [clerk("invite", *it).lines[0] for it in (["dock-late"], ["dock-ian", "--recovery"], ["dock-ian", "--another-device"])]
    head, body = key.read_text().strip().split(".")
    edited = world.folder / "edited.key"
    edited.write_text(f"{head}.{base64.urlsafe_b64encode(base64.urlsafe_b64decode(body + '==').replace(b'dock-', b'port-')).decode().rstrip('=')}")
    outside = [["invite", it] for it in ("ben", "dock", "adock-x")] + [["invite", "ana", it] for it in ("--recovery", "--another-device")]
    answers = [clerk(*it) for it in (*outside, ["revoke", "ana", ana.device], ["revoke", "dock-ian", ana.device])]
    answers.append(clerk("invite", "port-x", key=edited))
    taken = [str(it) for it in answers if it.code not in (2, 3)]
    expect("D220", "a clerk does nothing outside its scope, even with an edited key", not taken and ana.run("status").code == 0, taken)
    group = ana.create("quay", ian)
    world.skip_to(3)
    restart_all(world)
    for day in 3, 1:
        world.day = day
        hr.clock.set(day)
        answers = [clerk("invite", "dock-new"), clerk("revoke", "dock-ian", ian.device), clerk("invite", "dock-ian", "--recovery")]
        answers += [try_code(world, f"late{len(world.phones)}", it["code"])[1] for it in unused]
        taken = [str(it) for it in answers if it.code != 3]
        expect("D220", f"on day 3 its key and codes are dead, on phones whose clocks say day {day}", not taken, taken)
    for day in 20, 40:
        world.skip_to(day)
        ian.say(group, f"day {day}"), ana.read(group)
    ian.must("rotate", group)
    ana.must("add", group, "hr")
    ian.say(group, "last")
    expect("D220", "its devices go on, and newcomers accept them", (ana.texts(group), hr.texts(group)) == (["day 20", "day 40", "last"], ["last"]))


def killed_roster(make):
    """The command is killed ever later, until a run finishes. Relays fail all the while."""
    world, draw = begin(make)
    hr, *old = world.enrol("hr", *(f"dock-old{n}" for n in range(6)))
    restart_all(world)
    key, file = appoint(world, "docks"), world.folder / "crew.csv"
    names, handles = [f"Quay {n}" for n in range(150)], [it.name for it in old] + [f"dock-p{n}" for n in range(200)]
    wanted = {it: sorted(set(draw.choices(names, [1 / (n + 1) for n in range(len(names))], k=5))) for it in handles}
    file.write_text("handle,name,groups\n" + "".join(f"{it},Name of {it},{';'.join(groups)}\n" for it, groups in wanted.items()))
    names = sorted({name for groups in wanted.values() for name in groups})
    words, progress, wait = ["roster", "apply", file, f"--clerk={key}"], [], 0.02
    with ThreadPoolExecutor() as pool:
        faults = pool.submit(world.relays.torment, random.Random(draw.random()), [["kill", "pause"], ["wipe", "kill"]] * 2)
        while True:
            with subprocess.Popen([*hr.command, "--json", "--timeout=60s", *words], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, env=hr.clock.environment) as run:
                run.stdout.readline()
                try:
                    run.communicate(timeout=wait)
                    break
                except subprocess.TimeoutExpired:
                    run.kill()
            progress.append(len(kit.offline(hr, "groups").lines))
            wait *= draw.uniform(1, 1.3)
        faults.result()
    expect("D221", "it was killed while it filled groups, and then finished", any(0 < it < len(names) for it in progress) and run.returncode == 0, f"exit {run.returncode}; groups after each kill: {progress}")
    expect("D221", "each group was made once", sorted(it["name"] for it in hr.must("groups")) == names, len(names))
    plan = hr.must(*words, "--dry-run")[0]["plan"]
    expect("D221", "nothing is left to do", not any(plan.values()), plan)
    with open(file.with_suffix(".invitations.csv"), encoding="utf-8-sig") as saved:
        codes = {row["handle"]: row["code"] for row in csv.DictReader(saved)}
    expect("D221", "each newcomer has an invitation", sorted(codes) == sorted(handles[len(old) :]))
    hr.online()
    with ThreadPoolExecutor(8) as pool:
        waiting = old + list(pool.map(lambda it: Phone(world, it).enrol(codes[it]), codes))

        def all_seated():
            waiting[:] = [it for it, got in zip(waiting, pool.map(seats, waiting)) if got != wanted[it.name]]
            return not waiting

        expect("D221", "every invitation works, and everyone has just their groups", within(60, all_seated), [it.name for it in waiting[:5]])


def successors(make):
    """The admin is off-boarded while relays fail. One member reads it at once, and one after every disk was lost in turn."""
    world, draw = begin(make)
    boss, senior, first, second, sleeper = world.enrol("boss", "senior", "first", "second", "sleeper")
    heirs = {}
    for heir, others in (first, [second, first]), (second, [second]), (senior, []):
        group = boss.create(heir.name, senior)
        for it in sleeper, *others:
            boss.must("add", group, it.name)
        together([senior, sleeper, *others], lambda it: it.must("accept", group))
        heirs[group] = heir
    shared = boss.create("shared", senior, first, sleeper)
    boss.must("policy", shared, "--promote", "senior")
    heirs[shared] = senior
    restart_all(world)
    senior.online()
    for node, fault in zip(draw.sample(world.nodes, 2), ["kill", "pause"]):
        node.strike(fault, draw)
    world.order("offboard", "boss", "--successor=first", "--successor=second")
    restart_all(world)
    for node in world.nodes:
        world.wipe(node)
        world.start()
    (late,) = world.enrol("late")
    for group, heir in heirs.items():
        heir.say(group, "mine")
        heir.must("add", group, "late")
        seen = [it.must("show", group)[0]["policy"]["admins"] for it in (heir, senior, sleeper, late)]
        answer = heir.run("policy", group, "--promote", "late")
        is_right = seen == [[heir.name]] * 4 and answer.code == 0 and sleeper.texts(group) == ["mine"] and not boss.texts(group)
        expect("D222", f"all agree that {heir.name} is the only admin", is_right and not sleeper.troubles(group), seen)


main(revoked_clerk, scope_and_term, killed_roster, successors)
