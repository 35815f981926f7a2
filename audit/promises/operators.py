#!/usr/bin/env python3
"""D270, D272, D273: an operator is revoked, and the directory is backed up and restored, while relays fail. SEED=N repeats a plan."""

import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from kit import FIVE, HAWSER, Phone, call, expect, main, note, within
from port import together


def seeded():
    seed = int(os.environ.get("SEED") or random.randrange(10**9))
    note("seed", seed)
    return random.Random(seed)


def revoked_operator(make):
    """Two relays are down for the revocation, and every relay has a disk from before it."""
    draw, world = seeded(), make(FIVE).start()
    world.enrol("ana")
    for name in "thief", "honest":
        world.order("certify-operator", name)
    for node in world.nodes:
        node.strike("kill", draw)
    world.start()

    def ask(name):
        return call([HAWSER, "admin", "--federation", world.federation / "operators" / name, "--timeout", "3s", "people"], None)

    def check(when, nodes):
        """The thief keeps asking as these relays start, and can reach no other."""
        rules = "".join(f"ip daddr {it.host} tcp dport 7402 reject\n" for it in world.nodes if it not in nodes)
        assert not call(["nft", "-f", "-"], None, "table ip wall { chain in { type filter hook input priority 0;\n" + rules + "}\n}\n").code
        for node in nodes:
            node.mend()
        until, answers = time.monotonic() + 4, []
        while time.monotonic() < until:
            answers.append(ask("thief"))
        is_obeyed = within(30, lambda: "ana" in ask("honest").out)
        answers.append(ask("thief"))
        call(["nft", "delete table ip wall"], None)
        is_refused = answers[-1].code == 3 and not any("ana" in it.out for it in answers)
        expect("D270", f"a relay refuses the thief, and obeys another operator, {when}", is_refused and is_obeyed, {it.code for it in answers})
        world.start()

    expect("D270", "an operator is obeyed before that", "ana" in ask("thief").out)
    away = draw.sample(world.nodes, 2)
    for node in away:
        node.kill()
    world.order("revoke-operator", "thief")
    check("after it was down for the revocation", away)
    for node in draw.sample(world.nodes, 5):
        fault = draw.choice(["roll back", "wipe"])
        node.strike(fault, draw)
        for path in (node.folder / "learned").iterdir():
            path.unlink()
        check(f"after it has forgotten that: {fault}", [node])
    for node in world.nodes:
        node.kill()
        shutil.rmtree(node.data)
        shutil.copytree(node.old_disks[0], node.data)
    check("after every data directory is put back", world.nodes)


def restored_directory(make):
    """People enrol and are revoked up to the backup. Relays fail during that and during the restore, which is also killed."""
    draw, world = seeded(), make(FIVE).start()
    file, plans = world.folder / "people.backup", [draw.choice(["stays", "stays", "revoke", "offboard", "unused"]) for _ in range(120)]

    def arrange(n):
        phone, code = Phone(world, f"p{n}"), world.invite(f"p{n}").out.strip()
        time.sleep(n / 10)
        if plans[n] != "unused":
            phone.enrol(code)
        if plans[n] in ("revoke", "offboard"):
            world.relays.order(plans[n], phone.device if plans[n] == "revoke" else phone.name)
        return phone, code, plans[n]

    with ThreadPoolExecutor() as pool:
        faults = pool.submit(world.relays.torment, draw, [["kill", "pause"], ["wipe", "kill"]])
        people = together(range(len(plans)), arrange)
        faults.result()
    # These two miss the last revocations, and wake as the backup begins.
    sleepers = draw.sample(world.nodes, 2)
    for node in sleepers:
        node.strike("pause", draw)
    late = [n for n, it in enumerate(people) if it[2] == "stays"][:12]
    together(late, lambda n: world.relays.order("revoke", people[n][0].device))
    for n in late:
        people[n] = (*people[n][:2], "revoke")
    for node in sleepers:
        node.mend()
    world.order("backup", file)

    for node in world.nodes:
        world.wipe(node)
        (node.folder / "may-found").touch()
    world.start()
    for node in draw.sample(world.nodes, 2):
        world.admin("restore", file, limit=draw.uniform(0.05, 0.3))
        node.strike(draw.choice(["kill", "pause", "wipe"]), draw)
    answer = world.admin("restore", file)
    expect("D273", "a restore that was killed can be repeated, with a minority down", answer.code == 0, answer)
    world.start()

    def fault(person):
        phone, code, plan = person
        again = Phone(world, f"{phone.name}-again").run("enrol", code, timeout=60).code
        works = plan != "unused" and phone.run("create", "quay", timeout=60).code == 0
        return (again, works) != (0 if plan == "unused" else 3, plan == "stays") and (phone.name, plan, again, works)

    wrong = list(filter(None, together(people, fault)))
    expect("D272", "just the devices and invitations that were valid work afterwards", not wrong, wrong)
    ana, *others = [phone for phone, _, plan in people if plan == "stays"]
    group = ana.create("hall", *others)
    ana.say(group, "again")
    expect("D272", "and those people can talk", all(together(others, lambda it: it.texts(group) == ["again"])), len(others))


main(revoked_operator, restored_directory)
