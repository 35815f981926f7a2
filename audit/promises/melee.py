#!/usr/bin/env python3
"""P1-P15, P18, D20, D37, D40, D41, D44, D55, D73, D76, D77: everybody's requests race, while relays fail and the operator changes their list.

Three admins add, remove, promote and demote the same people, and each other. Members add, leave and rename, often
offline, and tablets are revoked. SEED=N repeats a plan. It needs `nft`, and root.
"""

import json
import os
import random
import subprocess
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations
from math import inf

from kit import FIVE, HAWSER, expect, main, note, wait_until
from check import check
from people import DONE, KILLED, NO_ANSWER, NO_SEAT, NO_SUCH, QUEUED, REFUSED, number
from port import Port
from relays import Relay
from search import leaks


def gid(node):
    return 50_000 + int(node.host.split(".")[-1])


def start(node):
    """Each relay has a group id of its own, by which its packets are known."""
    with open(node.folder / "log", "a") as log:
        command = [node.hawser, "relay", "--config", node.folder / "relay.toml"]
        node.process = subprocess.Popen(command, stdout=log, stderr=log, env=node.clock.environment, group=gid(node))


Relay.start = start


def cut(pairs):
    rules = "".join(f"meta skgid {gid(a)} ip daddr {b.host} tcp dport 7401 drop\n" for pair in pairs for a, b in (pair, pair[::-1]))
    table = "table ip cuts\nflush table ip cuts\ntable ip cuts { chain out { type filter hook output priority 0;\n" + rules + "}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


class Faults:
    """No round damages more than a minority of the disks. The first node keeps its address, as the guide asks."""

    def __init__(self, world, draw):
        self.world, self.relays, self.nodes, self.draw = world, world.relays, world.nodes, draw

    def some(self, nodes, most):
        return self.draw.sample(nodes, self.draw.randint(1, most))

    def rest(self, most):
        time.sleep(self.draw.uniform(0.3, most))

    def partition(self):
        pairs, side = list(combinations(self.nodes, 2)), self.some(self.nodes, 3)
        cut(self.draw.choice([[(a, b) for a, b in pairs if (a in side) != (b in side)], self.some(pairs, len(pairs) // 2)]))

    def heal(self):
        cut([])
        self.relays.mend()

    def storm(self):
        self.partition()
        self.rest(3)
        for node in self.some(self.nodes, 3):
            node.strike(self.draw.choice(["kill", "pause"]), self.draw)
        self.rest(7)

    def disks(self):
        for node in self.some(self.nodes, 2):
            node.strike(self.draw.choice(["wipe", "roll back" if node.old_disks else "kill"]), self.draw)
        self.partition()
        self.rest(3)
        for node in self.nodes:
            node.mend()
        self.rest(5)

    def harried(self, words, victims):
        """Gives an order, which meets a partition and a crash, and is repeated until it is done."""
        with ThreadPoolExecutor() as beside:
            order = beside.submit(self.relays.admin, *words, seconds=self.draw.uniform(1, 8))
            time.sleep(self.draw.uniform(0, 1.5))
            self.partition()
            victim = self.draw.choice(victims)
            victim.strike(self.draw.choice(["kill", "pause"]), self.draw)
            self.rest(5)
            victim.mend()
            cut([])
            order.result()
        self.relays.order(*words)

    def replace(self):
        old = self.some(self.nodes[1:], 2)
        if self.draw.random() < 0.5:
            old[0].kill()
        new = self.relays.certify([node.name.split("-")[0] for node in old])
        self.harried(["replace", *(node.name for pair in zip(old, new) for node in pair)], [it for it in self.nodes if it not in old])
        self.relays.forget(old)

    def standings(self):
        return {it["name"]: it["standing"] for it in json.loads(self.nodes[0].get("/status") or '{"nodes": []}')["nodes"]}

    def call_off(self):
        """The replacement may be complete first, or never recorded. Either way the list must come to rest, and no shorter."""
        count, old = len(self.nodes), self.some(self.nodes[1:], 2)
        new = self.relays.certify([node.name.split("-")[0] for node in old])
        self.partition()
        self.relays.admin("replace", *(node.name for pair in zip(old, new) for node in pair), seconds=self.draw.uniform(0.3, 4))
        self.relays.admin("call-off", seconds=self.draw.uniform(0.5, 4))
        cut([])

        def is_at_rest():
            self.relays.admin("call-off", seconds=60)
            before = self.standings()
            time.sleep(3)
            return before and before == self.standings() and not {"joining", "leaving"} & set(before.values())

        wait_until(is_at_rest, "the list comes to rest", 180)
        standings = self.standings()
        note({node.name: standings.get(node.name) for node in old + new})
        for node in (it for it in new if it.name not in standings):
            self.relays.order("forget", node.name)
        self.world.order("wait")
        self.relays.forget([node for node in self.nodes if standings.get(node.name) != "active"])
        if len(self.nodes) < count:
            expect("D20", "calling off a replacement leaves the list no shorter", False, standings)

    def declare_dead(self):
        dead = self.some(self.nodes[1:], 2)
        rest = [node for node in self.nodes if node not in dead]
        for node in self.nodes if self.draw.random() < 0.5 else dead:
            node.kill()
        self.rest(3)
        for node in rest:
            node.mend()
        self.relays.order("declare-dead", *(node.name for node in dead))
        self.relays.forget(dead)
        self.relays.mend()
        new = self.relays.certify([node.name.split("-")[0] for node in dead])
        self.harried(["add", *(node.name for node in new)], self.nodes)
        self.relays.forget([])


def ask(requests, person, group, verb, *words):
    """One request in five is made with no network, and stays queued."""
    command, offline, asked, began = person.command, person.draw.random() < 0.2, time.monotonic(), time.time()
    person.command = ["unshare", "--net", *command] if offline else command
    code, answers = person.run(verb, group, *words, kill_after=person.risk(), timeout="200ms" if offline else "4s")
    person.command, epoch = command, answers[0].get("epoch") if code == DONE and answers else None
    requests.append(dict(by=person.name, group=group, verb=verb, words=words, code=code, epoch=epoch, began=began, ended=time.time(), error=person.error))
    if epoch is not None and verb in ("add", "remove", "rotate", "leave"):
        person.note(group, "confirmed", epoch=epoch)
        person.note(group, "wish", epoch=epoch, verb=verb, people=words or [person.name], asked=asked)
    if offline:
        time.sleep(person.draw.uniform(0, 3))


def edits(before, after):
    """The options of `hawser policy` that lead from one policy to another."""
    rules = [(f"--{rule}", after[rule]) for rule in ("add", "remove", "post") if before[rule] != after[rule]]
    was, now = set(before["admins"]), set(after["admins"])
    return rules + [("--promote", it) for it in now - was] + [("--demote", it) for it in was - now]


def examine(group, first, timelines, requests, names):
    """Holds every request against the log, as a device that was never removed has read it. Yields (promise, problem)."""
    log = [it for it in timelines["witness"] if it["kind"] == "commit" and it["epoch"] > first["epoch"]]
    requests = [it for it in requests if it["group"] == group]
    live = [it for it in requests if it["code"] not in (NO_SUCH, REFUSED, NO_ANSWER)]
    seats = {it["device"]: (it["person"], 0) for it in first["members"]}
    states, out_since, set_at = {first["epoch"]: (seats, first["policy"])}, {}, {}
    policy = first["policy"]

    def spend(verb, words, since, until):
        """A request has one effect. Takes the oldest that was asked for in that time."""
        fits = [it for it in live if (it["verb"], tuple(it["words"])) == (verb, words) and it["ended"] >= since and it["began"] <= until]
        if fits:
            live.remove(min(fits, key=lambda it: it["ended"]))
        return bool(fits)

    for commit in log:
        at, before, epoch = commit["time_ms"] / 1000, {person for person, _ in seats.values()}, commit["epoch"]
        gone = {it["device"] for it in commit["removed"]}
        seats = {device: it for device, it in seats.items() if device not in gone} | {it["device"]: (it["person"], at) for it in commit["added"]}
        after = {person for person, _ in seats.values()}
        for person in before - after:
            # The log dates a departure before its commit, but no sooner than it was asked for.
            causes = [it for it in requests if it["began"] <= at + 1 and it["code"] not in (NO_SUCH, REFUSED, NO_ANSWER)]
            causes = [it for it in causes if it["verb"] == "remove" and person in it["words"] or it["verb"] == "leave" and it["by"].startswith(person)]
            exact = [it["began"] for it in causes if it["epoch"] == epoch]
            out_since[person] = min(exact or [it["began"] for it in causes if it["ended"] >= set_at.get(person, 0)], default=0)
            if not causes and not any(names[device].endswith("tablet") for device in gone):
                yield "D73", f"nobody asked for the removal of {person} at epoch {epoch}"
        for person in after - before:
            set_at[person] = at
            if not spend("add", (person,), out_since.get(person, 0), at + 1):
                yield "D73", f"nobody asked since her removal for the addition of {person} at epoch {epoch}"
        new = commit["policy"] or policy
        for option, value in edits(policy, new):
            succession = set(policy["admins"]) - after and (option != "--demote" or value not in after)
            if not succession and not spend("policy", (option, value), 0, at + 1):
                yield "D41", f"nobody asked for {option} {value} at epoch {epoch}"
        policy = new
        if set(policy["admins"]) - after:
            yield "D41", f"an admin is no member at epoch {epoch}: {policy}"
        if not policy["admins"] and "admins" in (policy["remove"], policy["post"]):
            yield "D76", f"no admin is left at epoch {epoch}: {policy}"
        states[epoch] = seats, policy

    for it in (it for it in requests if it["epoch"] is not None and it["epoch"] > first["epoch"]):
        seats, policy = states[it["epoch"]]
        people = {person for person, _ in seats.values()}
        if it["verb"] in ("add", "remove") and (it["words"][0] in people) != (it["verb"] == "add"):
            yield "D55", f"called done, but without effect: {it}"
        if it["verb"] == "policy":
            option, value = it["words"]
            if not {"--promote": value in policy["admins"], "--demote": value not in policy["admins"]}.get(option, policy.get(option[2:]) == value):
                yield "D55", f"called done, but without effect: {it}"

    # An answer of "already so" must have been true at some moment while the command ran.
    times = {it["epoch"]: it["time_ms"] / 1000 for it in log}
    for it in (it for it in requests if it["code"] == DONE and it["epoch"] is None and it["verb"] in ("add", "remove")):
        during = [seats for epoch, (seats, _) in states.items() if times.get(epoch, 0) <= it["ended"] + 0.5 and times.get(epoch + 1, inf) >= it["began"] - 0.5]
        if not any((it["words"][0] in {person for person, _ in seats.values()}) == (it["verb"] == "add") for seats in during):
            yield "D55", f"called already so, and it was not: {it}"

    for name, timeline in timelines.items():
        for message in (it for it in timeline if it["kind"] == "message" and it["own"] and (it["epoch"] or 0) > first["epoch"]):
            seats, policy = states[message["epoch"]]
            if policy["post"] == "admins" and message["sender"]["person"] not in policy["admins"]:
                yield "D40", f"{name} posted in epoch {message['epoch']}, and was no admin"
            written = first["written"][name, group, number(message)]
            for it in requests:
                if it["by"] == name and it["verb"] == "remove" and it["code"] in (DONE, QUEUED) and it["ended"] < written:
                    endings = ("failed", "partial") if f"{it['words'][0]}-tablet" in names.values() else ("failed",)
                    was_told = any(e["kind"] in endings and not e.get("text") and it["began"] - 1 < e["time_ms"] / 1000 < written + 1 for e in timeline)
                    if not was_told and any(person == it["words"][0] and since < it["began"] - 0.5 for person, since in seats.values()):
                        yield "D44", f"message {number(message)}, of epoch {message['epoch']}, outran {it}"


def melee(make):
    seed = int(os.environ.get("SEED") or random.randrange(10**9))
    draw, requests, written, reasons = random.Random(seed), [], {}, {}
    note("seed", seed)
    world = make(FIVE, dict(archive=dict(presume_lost_s=4, recent_mib=1)))
    world.relays.put_operator_on_call()
    world.start()
    port, faults = Port(HAWSER, world.folder / "port", world.federation, seed), Faults(world, draw)
    founder, *crew, witness = port.enrol(8, FIVE)
    tablets = {owner: port.person(f"{owner.name}-tablet") for owner in crew[1:4]}
    for owner, tablet in tablets.items():
        tablet.enrol("south", owner.must("devices", "link", "--no-wait")[0]["code"])
        tablet.lost = True
    time.sleep(2)
    groups, firsts = [port.create(founder, [*crew, witness]) for _ in range(2)], {}
    for group in groups:
        founder.must("policy", group, "--promote", crew[0].name, "--promote", crew[1].name)
        firsts[group] = founder.must("show", group)[0] | dict(written=written)
    for person in port.people:
        def compose(group, size, person=person, inner=person.compose):
            written[person.name, group, person.sent.get(group, 0) + 1] = time.time()
            return inner(group, size)

        def run(*words, person=person, inner=person.run, **options):
            code, answers = inner(*words, **options)
            if words[0] == "send":
                first = int(options["lines"].split()[0])
                for n in range(len(options["lines"].splitlines())):
                    if reason := answers[n].get("refused") if n < len(answers) else code in (NO_SUCH, REFUSED) and person.error:
                        reasons[person.name, words[1], first + n] = reason
            return code, answers

        person.compose, person.run, person.divisible = compose, run, {owner.name for owner in tablets}
    port.settle(port.people)
    names, to_revoke = [person.name for person in [founder, *crew]], {}

    def deed(person):
        draw, group = person.draw, person.draw.choice(groups)
        if tablet := to_revoke.pop(person, None):
            wait_until(lambda: person.run("devices", "revoke", tablet.device, timeout="60s")[0] == DONE, "a revocation", 180)
            return [tablet.note(it, "revoked") for it in groups]
        action, other = draw.random(), draw.choice([it for it in names if not person.name.startswith(it)])
        if person is founder and action > 0.8:
            action = 0.37 * draw.random()
        if action < 0.23:
            ask(requests, person, group, "add", other)
        elif action < 0.27:
            ask(requests, person, group, "remove", other)
        elif action < 0.37:
            rules = [("--add", "anyone"), ("--remove", "admins"), ("--post", "anyone")] * 2 + [("--add", "admins"), ("--post", "admins")]
            ask(requests, person, group, "policy", *draw.choice([("--promote", other)] * 8 + [("--demote", other)] * 3 + rules))
        elif action < 0.41:
            ask(requests, person, group, draw.choice(["rename", "topic"]), f"quay {draw.randrange(10**6)}")
        elif action < 0.46:
            ask(requests, person, group, "rotate")
        elif action < 0.47 and person not in (founder, crew[0]):
            ask(requests, person, group, "leave")
        elif action < 0.55:
            person.catch_up(group, kill_after=person.risk())
            if any(it["kind"] == "unconfirmed" for it in person.read[group][-20:]):
                person.confirm(group)
        else:
            person.send(group) if action < 0.9 else person.converse(group, draw.uniform(0.1, 1))

    plan = [faults.storm, faults.disks] * 3 + [faults.replace, faults.declare_dead, faults.call_off] * 2
    plan, owners = [faults.storm, *draw.sample(plan, len(plan))], list(tablets)
    with port.working([founder, *crew, *tablets.values()], deed):
        for turn, fault in enumerate(plan):
            note(time.strftime("%T"), fault.__name__)
            if turn in (4, 8):
                owner = owners.pop()
                to_revoke[owner] = tablets[owner]
            faults.rest(3)
            fault()
            faults.heal()
    world.order("wait")
    for node in draw.sample(world.nodes[1:], 2):
        node.kill()
    revoked = [tablet for owner, tablet in tablets.items() if owner not in owners]
    staying = [person for person in port.people if person not in revoked]
    port.settle(staying)
    for tablet in revoked:
        for group in groups:
            tablet.catch_up(group)
    _, _, history = port.judge()
    expect("P8", "no disk holds plaintext", not leaks(world.folder))
    (world.folder / "requests.jsonl").write_text("".join(json.dumps(it) + "\n" for it in requests))

    # A message may be refused to one who keeps her seat. It must have a reason, and if anybody reads it, it was "never sent".
    for person in port.people:
        for group in groups:
            reasons |= {(person.name, group, number(it)): it["reason"] for it in person.read[group] if it["kind"] == "failed" and it["text"]}
        # A refusal for want of a seat frees the `--once` key. The checker judges what a repeat then saved.
        for message in ((person.name, *it) for it in person.resent):
            if reasons.get(message, "").startswith(NO_SEAT):
                del reasons[message]
    history = [it for it in history if not (it["event"] in ("send", "refused") and (it["device"], it["group"], it["n"]) in reasons)]
    note("messages refused:", dict(Counter(json.loads(it.splitlines()[-1])["error"] if it.strip().endswith("}") else it for it in reasons.values())))
    note("requests by exit code:", sorted(Counter((it["verb"], it["code"]) for it in requests if it["code"] != KILLED).items()))
    verdict = check(history)
    problems = verdict.problems() + [it for person in port.people for it in person.problems]
    expect("P1-P14", "the audit's checker passes the record", not problems, f"{verdict.summary()}; {problems[:6]}")
    found = defaultdict(list)
    for group in groups:
        timelines = {"witness" if person is witness else person.name: person.read[group] for person in port.people}
        for promise, problem in examine(group, firsts[group], timelines, requests, port.names):
            found[promise].append(f"{group[:8]}: {problem}")
        views = [it for person in staying for it in person.run("show", group)[1] if person.device in [m["device"] for m in it["members"]] and it["status"] == "member"]
        names, topics = {it["name"] for it in views}, {it["topic"] for it in views}
        if len(names) != 1 or len(topics) > 1 or any(it["policy"] != views[0]["policy"] for it in views):
            found["D77"].append(f"{group[:8]}: {names} {topics} {[it['policy'] for it in views]}")
    for promise, statement in {
        "D40": "only admins post where the policy says so",
        "D41": "each change of policy was asked for, and admins are members",
        "D44": "no message outruns its sender's removal of a reader",
        "D55": "what is called done, or already so, is",
        "D73": "each addition and removal was asked for, and no addition undoes a later removal",
        "D76": "a group that needs an admin has one",
        "D77": "no two members end with different names, topics or policies",
    }.items():
        expect(promise, statement, not found[promise], f"{len(found[promise])}: {found[promise][:3]}" if found[promise] else "")


main(melee)
