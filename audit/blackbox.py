"""Real command-line clients on real relays, with both being killed. Uses only `hawser`."""

import base64
import json
import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from math import inf

from check import check
from relays import REGIONS, Relays

# In every message and every group's name.
MARK = "Tallyman-Quarterdeck-Bollard"
DONE, NO_SUCH, REFUSED, QUEUED, NO_ANSWER, KILLED = 0, 2, 3, 4, 5, -9


def digest(text):
    return sha256(text.encode()).hexdigest()


class Person:
    """One device, its commands, and the record of what they answered."""

    def __init__(self, hawser, folder, name, seed):
        self.name, self.draw = name, random.Random(f"{seed}/{name}")
        self.command = [hawser, "--json", "--home", folder / "homes" / name]
        self.command += ["--key-file", folder / f"{name}.key"]
        self.events, self.problems, self.kills = [], [], 0
        self.sent, self.read = {}, {}

    def run(self, *words, lines="", kill_after=None, timeout="4s"):
        command = [*self.command, "--timeout", timeout, *words]
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        with subprocess.Popen(command, text=True, **pipes) as process:
            try:
                out, error = process.communicate(lines, kill_after or 120)
            except subprocess.TimeoutExpired:
                process.kill()
                out, error = process.communicate()
        code = process.returncode
        self.kills += code == KILLED
        if code not in (DONE, NO_SUCH, REFUSED, QUEUED, NO_ANSWER) and not (code == KILLED and kill_after):
            self.problems.append(f"{self.name}: {words} exited with {code}: {error}")
        return code, [json.loads(line) for line in out.split("\n")[:-1]]

    def must(self, *words):
        code, answers = self.run(*words, timeout="60s")
        if code != DONE:
            raise RuntimeError(f"{self.name}: {words} exited with {code}")
        return answers

    def note(self, group, event, t=None, **keys):
        t = time.monotonic() if t is None else t
        self.events.append(dict(t=t, device=self.name, group=group, event=event, **keys))

    def risk(self):
        return self.draw.uniform(0.005, 0.25) if self.draw.random() < 0.35 else None

    def send(self, group):
        """Repeats a killed `send --once`, as docs/cli.md says a script may."""
        first = self.sent.get(group, 0) + 1
        numbers = range(first, first + self.draw.choice([1, 1, 1, 3, 12]))
        self.sent[group] = numbers[-1]
        texts = [f"{n} {MARK} {self.draw.randbytes(self.draw.choice([4, 40, 900])).hex()}" for n in numbers]
        for n, text in zip(numbers, texts):
            self.note(group, "send", n=n, hash=digest(text))
        code, words = KILLED, ["send", group, "--once", f"{group}-{first}"]
        while code in (KILLED, NO_ANSWER):
            code, answers = self.run(*words, lines="\n".join(texts), kill_after=self.risk())
            for n, answer in zip(numbers, answers):
                self.note(group, "ack", n=n, epoch=answer["epoch"])
        if code in (NO_SUCH, REFUSED):
            for n in numbers[len(answers) :]:
                self.note(group, "refused", n=n)
        if code == DONE and len(answers) != len(numbers):
            self.problems.append(f"{self.name}: {len(answers)} answers to {len(numbers)} messages")

    def catch_up(self, group, *options, kill_after=None):
        """Resumes `read --after` from the last position that it handled."""
        read = self.read.setdefault(group, [])
        after = str(read[-1]["position"] if read else 0)
        read += self.run("read", group, "--after", after, *options, kill_after=kill_after)[1]

    def change(self, group, verb, *people):
        code, answers = self.run(verb, group, *people, kill_after=self.risk())
        if code == DONE and answers[0]["epoch"] is not None:
            self.note(group, "confirmed", epoch=answers[0]["epoch"])

    def live(self, groups, others, stop):
        """Acts at random. Only the admin is given `others`, to add and remove."""
        while not stop.wait(self.draw.expovariate(4)):
            group, action = self.draw.choice(groups), self.draw.random()
            if others and action < 0.7:
                self.change(group, "add" if action < 0.48 else "remove", self.draw.choice(others))
            elif action < 0.55 or action > 0.9:
                self.send(group)
            elif action < 0.65:
                self.change(group, "rotate")
            elif action < 0.66:
                self.change(group, "leave")
            elif action < 0.8:
                self.catch_up(group, kill_after=self.risk())
            else:
                with ThreadPoolExecutor() as beside:
                    kill_after = self.draw.uniform(0.1, 1)
                    following = beside.submit(self.catch_up, group, "--follow", kill_after=kill_after)
                    self.send(group)
                    following.result()

    def settle(self, groups):
        """Connects, and returns what the device then has and what it has yet to send."""
        for group in groups:
            self.catch_up(group)
        return [len(read) for read in self.read.values()], self.must("status")[0]["queued"]

    def testify(self, group):
        """Turns the timeline into events. They have no time: only a command's return dates anything."""
        timeline = self.run("read", group, "--all")[1]
        if timeline != self.read[group]:
            self.problems.append(f"{self.name}: reading in pieces gave another timeline than reading all")
        for entry in timeline:
            kind, epoch = entry["kind"], entry.get("epoch")
            if kind == "message":
                keys = dict(n=int(entry["text"].split()[0]), epoch=epoch)
                if entry["own"]:
                    self.note(group, "ack", inf, **keys)
                else:
                    keys.update(sender=entry["sender"]["person"], hash=digest(entry["text"]))
                    self.note(group, "decrypt", inf, **keys)
            elif kind in ("founded", "added", "commit"):
                agreement = entry["agreement"]
                self.note(group, "epoch", inf, epoch=epoch, commit=agreement, secret=agreement)
                if kind == "commit":
                    keys = {key: [peer["person"] for peer in entry[key]] for key in ("added", "removed")}
                    self.note(group, "change", inf, epoch=epoch, **keys)
            elif kind == "removed":
                self.note(group, "removed", inf, epoch=epoch)
            elif kind == "failed" and entry["text"]:
                self.note(group, "refused", inf, n=int(entry["text"].split()[0]))
            elif kind in ("gap", "alarm", "undecryptable", "rejoined"):
                self.problems.append(f"{self.name}: {entry}")


def files_holding(text, folder):
    """The files in which `text` appears: raw, in hex, in base64, or as a list of numbers."""
    raw = text.encode()
    forms = [raw, raw.hex().encode(), str(list(raw))[1:-1].encode()]
    forms += [base64.b64encode(raw[shift:])[:-4] for shift in range(3)]
    files = ((path, path.read_bytes()) for path in folder.rglob("*") if path.is_file())
    return [path for path, content in files if any(form in content for form in forms)]


def play(hawser, folder, seed):
    """Returns a summary, the problems found, and the history."""
    federation = folder / "federation"
    os.makedirs(folder / "homes")
    relays = Relays(hawser, federation)
    people = [Person(hawser, folder, f"stevedore-{n:02}", seed) for n in range(14)]
    # The sleeper is added while offline, and first connects when two relays are gone for good.
    admin, *crew, sleeper = people
    stop = threading.Event()
    try:
        relays.mend()
        for n, person in enumerate(people):
            invite = [hawser, "invite", "--federation", federation, person.name]
            code = subprocess.run(invite, check=True, capture_output=True, text=True).stdout.strip()
            person.must("enrol", "--region", REGIONS[n % len(REGIONS)], code)
        names = [person.name for person in crew]
        groups = [admin.must("create", f"{MARK} {n}", sleeper.name, *names)[0]["group"] for n in range(2)]
        with ThreadPoolExecutor(len(people)) as pool:
            lives = [pool.submit(p.live, groups, names if p is admin else [], stop) for p in [admin, *crew]]
            try:
                relays.torment(random.Random(seed))
            finally:
                stop.set()
            for life in lives:
                life.result()
            before, now, deadline = None, [], time.monotonic() + 90
            while now != before or any(queued for _, queued in now):
                if time.monotonic() > deadline:
                    raise RuntimeError(f"the devices did not settle within 90 s: {now}")
                before, now = now, list(pool.map(lambda person: person.settle(groups), people))
            list(pool.map(lambda person: [person.testify(group) for group in groups], people))
    finally:
        exited = relays.stop()

    history = [event for person in people for event in person.events]
    (folder / "history.jsonl").write_text("".join(json.dumps(event) + "\n" for event in history))
    verdict = check(history)
    problems = verdict.problems() + [problem for person in people for problem in person.problems]
    problems += [f"relay {name} exited by itself" for name in exited]
    problems += [f"P8: plaintext in {path}" for path in files_holding(MARK, folder)]
    # Relays do keep people's names, so a search that cannot find those is blind.
    if not any("data" in path.parts for path in files_holding(sleeper.name, federation)):
        problems.append("the search finds nothing on the relays' disks, not even a member's name")
    return f"{verdict.summary()}, {sum(person.kills for person in people)} clients killed", problems, history
