"""People ask to add someone, and their phones die. Meanwhile they may lose the right to, and relays fail."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from people import DONE, REFUSED
from port import together
from relays import REGIONS, wait_until

SHOWS = ["asked", "carried"]
ROUND_TRIP = 0.25
ROUNDS = [["kill"], ["pause", "wipe"], ["kill"] * 5, ["roll back", "kill"]]


class Gang:
    """One group. Its asker asks for each outsider once, while only its bystander stays connected."""

    def __init__(self, port, admin, asker, bystander):
        self.admin, self.asker, self.bystander, self.draw = admin, asker, bystander, asker.draw
        self.group = port.create(admin, [asker, bystander])

    def answers(self):
        """Brings the asker back. Returns how all its requests have ended."""
        self.asker.catch_up(self.group)
        wait_until(lambda: not self.asker.settle([self.group])[1], "the asker's queue empties")
        self.asker.catch_up(self.group)
        return [it for it in self.asker.read[self.group] if it["kind"] in ("done", "failed") and not it.get("text")]

    def time_one(self, outsider):
        self.answers()
        began = time.monotonic()
        self.asker.must("add", self.group, outsider.name)
        self.takes = time.monotonic() - began

    def ask(self, outsider):
        admin, asker, bystander, group = self.admin, self.asker, self.bystander, self.group
        bystander.send(group)
        earlier = len(self.answers())
        hindrance = self.draw.choice([None, None, ["policy", group, "--add", "admins"], ["remove", group, asker.name]])
        # The admin's command has as far to go, so it sets out at about the same time.
        lead, life = self.draw.uniform(0, 2.5), max(0.1, self.takes - self.draw.uniform(1, 4) * ROUND_TRIP)
        with ThreadPoolExecutor() as beside:
            deeds = [beside.submit(bystander.catch_up, group, "--follow", kill_after=self.takes + 5)]
            if hindrance:
                deeds.append(beside.submit(lambda: time.sleep(lead) or admin.must(*hindrance)))
            time.sleep(1)
            code, _ = asker.run("add", group, outsider.name, kill_after=life, timeout="60s")
            [deed.result() for deed in deeds]
        for entry in bystander.read[group]:
            if outsider.device in (it["device"] for it in entry.get("added", ())):
                if entry["committer"]["device"] != asker.device:
                    bystander.note(group, "carried", person=outsider.name)
                # The asker comes back to find it gone, and must not add it again.
                admin.must("remove", group, outsider.name)
                break
        answer = {DONE: "done", REFUSED: "failed"}.get(code)
        for entry in self.answers()[earlier:]:
            answer = "moot" if entry["kind"] == "done" and entry["epoch"] is None else entry["kind"]
        asker.note(group, "asked", person=outsider.name, answer=answer)
        if hindrance:
            admin.must(*(["add", group, asker.name] if "remove" in hindrance else ["policy", group, "--add", "anyone"]))


def play(port, relays, draw):
    relays.lay_slow_cable(ROUND_TRIP)
    relays.mend()
    first, *outsiders = port.enrol(7, REGIONS)
    gangs = [Gang(port, *port.enrol(3, REGIONS[n:] + REGIONS)) for n in range(7)]
    relays.cable.send_signal(signal.SIGUSR1)
    together(gangs, lambda gang: gang.time_one(first))
    with ThreadPoolExecutor() as beside:
        asking = beside.submit(together, gangs, lambda gang: [gang.ask(outsider) for outsider in outsiders])
        for faults in ROUNDS:
            time.sleep(draw.uniform(10, 20))
            relays.torment(draw, [faults])
        asking.result()
    relays.cable.send_signal(signal.SIGUSR1)
    together(gangs, lambda gang: gang.bystander.send(gang.group))
    port.settle(port.people)
    answers = [event["answer"] for gang in gangs for event in gang.asker.events if event["event"] == "asked"]
    return ", ".join(f"{answers.count(it)} {it or 'unanswered'}" for it in ("done", "failed", "moot", None))
