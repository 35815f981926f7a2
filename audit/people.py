"""A person at the command line, who writes down what was asked and what `hawser` answered."""

import json
import random
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from math import inf
from pathlib import Path

from search import MARK

DONE, NO_SUCH, REFUSED, QUEUED, NO_ANSWER, UNKNOWN, PARTIAL, KILLED = 0, 2, 3, 4, 5, 8, 10, -9
# A message that fails for this reason gives up its `--once` key, so a repeat may send it.
NO_SEAT = "this device is no longer in the group"


def digest(content):
    return sha256(content if isinstance(content, bytes) else content.encode()).hexdigest()


def number(entry):
    return int(entry["text"].split()[0])


class Person:
    """One device. `names` gives the name of every device's id, and is shared."""

    def __init__(self, hawser, folder, name, seed, names, environment):
        self.name, self.draw, self.names = name, random.Random(f"{seed}/{name}"), names
        self.home, self.environment = folder / "homes" / name, environment
        self.command = [hawser, "--json", "--home", self.home, "--key-file", folder / f"{name}.key"]
        self.events, self.problems, self.kills = [], [], 0
        self.sent, self.read, self.read_at, self.saved = {}, {}, {}, set()
        # Only a phone that is to be revoked may be left not knowing how a request ended.
        self.lost = False
        # The messages that were given to a command, those given to several, and those that a repeat saved.
        self.posted, self.repeated, self.resent = set(), set(), set()
        # Only an addition or removal of one of these people, who have several devices, may be done in part.
        self.divisible = set()
        # The groups in which it may be changing its keys, and how often it has asked to in each.
        self.rotating, self.rotations = set(), Counter()

    def run(self, *words, lines="", kill_after=None, timeout="4s"):
        command = [*self.command, "--timeout", timeout, *words]
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        with subprocess.Popen(command, text=True, env=self.environment, **pipes) as process:
            try:
                out, self.error = process.communicate(lines, kill_after or 120)
            except subprocess.TimeoutExpired:
                process.kill()
                out, self.error = process.communicate()
        code = process.returncode
        self.kills += code == KILLED
        excused = code == KILLED and kill_after or code == UNKNOWN and self.lost
        excused = excused or code == PARTIAL and words[0] in ("add", "remove") and words[2] in self.divisible
        if code not in (DONE, NO_SUCH, REFUSED, QUEUED, NO_ANSWER) and not excused:
            self.problems.append(f"{self.name}: {words} exited with {code}: {self.error}")
        return code, [json.loads(line) for line in out.split("\n")[:-1]]

    def must(self, *words):
        code, answers = self.run(*words, timeout="60s")
        if code != DONE:
            raise RuntimeError(f"{self.name}: {words} exited with {code}: {self.error}")
        return answers

    def enrol(self, region, code):
        self.must("enrol", "--region", region, code)
        self.device = self.must("status")[0]["device"]
        self.names[self.device] = self.name

    def note(self, group, event, t=None, **keys):
        t = time.monotonic() if t is None else t
        self.events.append(dict(t=t, device=self.name, group=group, event=event, **keys))

    def risk(self):
        return self.draw.uniform(0.005, 0.25) if self.draw.random() < 0.35 else None

    def compose(self, group, size, **keys):
        n = self.sent[group] = self.sent.get(group, 0) + 1
        text = f"{n} {MARK} {self.draw.randbytes(size).hex()}"
        self.note(group, "send", n=n, hash=digest(text), **keys)
        return n, text

    def send(self, group, *options, sizes=(4, 40, 900), timeout="4s"):
        count = self.draw.choice([1, 1, 1, 3, 12])
        numbers, texts = zip(*(self.compose(group, self.draw.choice(sizes)) for _ in range(count)))
        self.post(group, numbers, ["send", group, *options], "\n".join(texts) + "\n", timeout)

    def attach(self, group, size):
        blocks = (MARK.encode() + self.draw.randbytes(1000) for _ in range(size // 1000 + 1))
        content = b"".join(blocks)[:size]
        n, text = self.compose(group, 4, file=digest(content))
        with tempfile.NamedTemporaryFile(prefix=MARK) as file:
            file.write(content)
            file.flush()
            self.post(group, [n], ["attach", group, file.name, text], "", "20s")

    def post(self, group, numbers, words, lines, timeout):
        """Repeats a killed `--once`, as docs/cli.md says a script may."""
        code, words = KILLED, [*words, "--once", f"{group}-{numbers[0]}"]
        messages = {(group, n) for n in numbers}
        while code in (KILLED, NO_ANSWER):
            self.repeated.update(self.posted & messages)
            self.posted |= messages
            code, answers = self.run(*words, lines=lines, kill_after=self.risk(), timeout=timeout)
            for n, answer in zip(numbers, answers):
                if "refused" in answer:
                    if code not in (KILLED, NO_ANSWER) or not answer["refused"].startswith(NO_SEAT):
                        self.note(group, "refused", n=n)
                elif "queued" not in answer:
                    self.resent |= self.repeated & {(group, n)}
                    self.note(group, "ack", n=n, epoch=answer["epoch"], record=answer["record"])
        if code in (NO_SUCH, REFUSED, UNKNOWN):
            for n in numbers[len(answers) :]:
                self.note(group, "unsure" if code == UNKNOWN else "refused", n=n)
        if code == DONE and len(answers) != len(numbers) and "--no-wait" not in words:
            self.problems.append(f"{self.name}: {len(answers)} answers to {len(numbers)} messages")

    def catch_up(self, group, *options, kill_after=None):
        """Resumes `read --after` from the last position that it handled."""
        read = self.read.setdefault(group, [])
        after = str(read[-1]["position"] if read else 0)
        new = self.run("read", group, "--after", after, *options, kill_after=kill_after)[1]
        self.read_at.update((entry["position"], time.monotonic()) for entry in new)
        read += new

    def save_files(self, group):
        """Saves every file that it has been sent. One that fails is missing from the record."""
        for entry in self.read[group]:
            if entry.get("file") and not entry["own"] and entry["position"] not in self.saved:
                code = KILLED
                while code == KILLED:
                    with tempfile.TemporaryDirectory() as folder:
                        words = ["save", group, str(entry["record"]), folder]
                        code, answers = self.run(*words, kill_after=self.risk(), timeout="60s")
                        content = Path(answers[0]["path"]).read_bytes() if code == DONE else None
                if code == DONE:
                    self.saved.add(entry["position"])
                    sender = self.names[entry["sender"]["device"]]
                    self.note(group, "saved", sender=sender, n=number(entry), file=digest(content))

    def change(self, group, verb, *people, answers_due=None):
        """With `answers_due`, it is not killed, and must exit with one of those codes within a minute."""
        asked, manner = time.monotonic(), dict(timeout="60s") if answers_due else dict(kill_after=self.risk())
        code, answers = self.run(verb, group, *people, **manner)
        if verb == "rotate":
            self.rotations[group] += 1
            (self.rotating.discard if code == DONE else self.rotating.add)(group)
        wish = dict(verb=verb, people=people or [self.name], asked=asked)
        if code == DONE and answers[0]["epoch"] is not None:
            self.note(group, "confirmed", epoch=answers[0]["epoch"])
            self.note(group, "wish", epoch=answers[0]["epoch"], **wish)
        elif answers_due and code not in answers_due:
            self.note(group, "wish", epoch=None, error=self.error, **wish)
        return code

    def confirm(self, group):
        """Accepts a group that nobody known has vouched for."""
        for answer in self.run("confirm", group)[1]:
            if answer["number"] is not None:
                self.run("confirm", group, str(answer["number"]))

    def act(self, groups, others=()):
        """Does one thing at random. Only the admin is given `others`, to add and remove."""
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
            self.converse(group, self.draw.uniform(0.1, 1))

    def converse(self, group, seconds):
        """Sends beside a `read --follow`, which is killed after `seconds`."""
        with ThreadPoolExecutor() as beside:
            following = beside.submit(self.catch_up, group, "--follow", kill_after=seconds)
            self.send(group)
            following.result()

    def settle(self, groups):
        """Connects, and returns what the device then has and what it has yet to send."""
        # As docs/cli.md says, a stranger's group is fetched only so far until the person accepts it.
        for it in self.run("requests")[1]:
            if it["request"]["paused"]:
                self.run("accept", it["group"])
        for group in groups:
            self.catch_up(group)
            if any(entry["kind"] == "unconfirmed" for entry in self.read[group]):
                self.confirm(group)
        return [len(read) for read in self.read.values()], self.must("status")[0]["queued"]

    def read_all(self, groups):
        return {group: self.run("read", group, "--all")[1] for group in groups}

    def has_rotations_since(self, group, timeline):
        """Whether the timeline is all that was read in pieces, and then only changes of keys."""
        read = self.read[group]
        later = timeline[len(read) :]
        rotations = [it for it in later if it["kind"] == "commit" and not (it["added"] or it["removed"] or it["policy"])]
        return timeline[: len(read)] == read and later and rotations == later

    def testify(self, group, timeline):
        """Turns the timeline into events, which happened no later than when they were read."""
        if timeline != self.read[group]:
            self.problems.append(f"{self.name}: reading in pieces gave another timeline than reading all")
        for entry in timeline:
            kind, epoch, t = entry["kind"], entry.get("epoch"), self.read_at.get(entry["position"], inf)
            if kind == "message":
                keys = dict(n=number(entry), epoch=epoch, record=entry["record"])
                if entry["own"]:
                    self.note(group, "ack", t, **keys)
                else:
                    keys.update(sender=self.names[entry["sender"]["device"]], hash=digest(entry["text"]))
                    self.note(group, "decrypt", t, **keys)
            elif kind in ("founded", "added", "commit", "rejoined"):
                if kind == "rejoined":
                    self.note(group, "rejoined", t, record=entry["record"])
                self.note(group, "epoch", t, epoch=epoch, commit=entry["agreement"], secret=entry["agreement"])
                if kind == "commit":
                    keys = {key: [self.names[it["device"]] for it in entry[key]] for key in ("added", "removed")}
                    self.note(group, "change", t, epoch=epoch, by=self.names[entry["committer"]["device"]], **keys)
            elif kind == "removed":
                self.note(group, "removed", inf, epoch=epoch)
            elif kind == "failed" and entry["text"]:
                if (group, number(entry)) not in self.resent or not entry["reason"].startswith(NO_SEAT):
                    self.note(group, "refused", t, n=number(entry))
            elif kind == "gap":
                self.note(group, "gap", t, record=entry["record"])
            elif kind in ("alarm", "undecryptable"):
                self.problems.append(f"{self.name}: {entry}")
