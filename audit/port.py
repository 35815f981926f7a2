"""What every scene has: people who enrol, work side by side, settle, and are then questioned."""

import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from check import check
from clock import Clock
from people import Person
from search import MARK, TRADE

# After this many, a timeline that still grows is a failure.
SETTLINGS_MAX = 20


def together(people, deed):
    with ThreadPoolExecutor(len(people)) as pool:
        return list(pool.map(deed, people))


class Port:
    def __init__(self, hawser, folder, federation, seed):
        self.hawser, self.folder, self.federation, self.seed = hawser, folder, federation, seed
        (folder / "homes").mkdir(parents=True)
        self.clock = Clock(folder, "people")
        self.people, self.settled, self.groups, self.names = [], [], [], {}

    def person(self, name):
        environment = self.clock.environment
        self.people.append(Person(self.hawser, self.folder, name, self.seed, self.names, environment))
        return self.people[-1]

    def enrol(self, count, regions):
        for n in range(count):
            person = self.person(f"{TRADE}-{len(self.people):02}")
            invite = [self.hawser, "invite", "--federation", self.federation, person.name]
            code = subprocess.run(invite, check=True, capture_output=True, text=True).stdout.strip()
            person.enrol(regions[n % len(regions)], code)
        return self.people[-count:]

    def create(self, founder, members):
        names = [member.name for member in members]
        self.groups.append(founder.must("create", f"{MARK} {len(self.groups)}", *names)[0]["group"])
        return self.groups[-1]

    def routine(self, admin, crew, groups=None):
        """What a person does next: anything, while the admin adds and removes the crew."""
        names = [person.name for person in crew]
        return lambda person: person.act(groups or self.groups, names if person is admin else ())

    @contextmanager
    def working(self, people, deed):
        """Each of `people` repeats `deed` until the block ends."""
        stop = threading.Event()

        def work(person):
            while not stop.wait(person.draw.expovariate(4)):
                deed(person)

        with ThreadPoolExecutor(len(people)) as pool:
            lives = [pool.submit(work, person) for person in people]
            try:
                yield
            finally:
                stop.set()
            for life in lives:
                life.result()

    def settle(self, people):
        """Waits until they have nothing queued, and nothing new to read. Then they save their files."""
        self.settled = list(people)
        before, now, deadline = None, [], time.monotonic() + 90
        while now != before or any(queued for _, queued in now):
            if time.monotonic() > deadline:
                raise RuntimeError(f"the devices did not settle within 90 s: {now}")
            before, now = now, together(people, lambda person: person.settle(self.groups))
        together(people, lambda person: [person.save_files(group) for group in self.groups])

    def final_timelines(self):
        """Reads every timeline whole. A device rotates its key unasked, at a time that it draws anew on
        each start, so this very read may set one off. If nothing else is new, the devices settle again."""
        for _ in range(SETTLINGS_MAX):
            timelines = together(self.people, lambda person: person.read_all(self.groups))
            pairs = [(person, *it) for person, all in zip(self.people, timelines) for it in all.items()]
            differing = [(person, group, timeline) for person, group, timeline in pairs if timeline != person.read[group]]
            excused = [person in self.settled and person.has_rotations_since(*rest) for person, *rest in differing]
            if not differing or not all(excused):
                break
            self.settle(self.settled)
        return timelines

    def judge(self):
        """Returns a summary, the problems found, and the history."""
        for person, timelines in zip(self.people, self.final_timelines()):
            for group, timeline in timelines.items():
                person.testify(group, timeline)
        history = [event for person in self.people for event in person.events]
        (self.folder / "history.jsonl").write_text("".join(json.dumps(event) + "\n" for event in history))
        verdict = check(history)
        problems = verdict.problems() + [problem for person in self.people for problem in person.problems]
        return f"{verdict.summary()}, {sum(person.kills for person in self.people)} clients killed", problems, history
