#!/usr/bin/env python3
"""Holds a history against the promises. Shares no code with Hawser or its own checker.

    hawser-load history DIR | audit/check.py

The format is in workloads/REPORT.md. Command-line clients tell more, which gives three more events:
`refused` (n), `change` (epoch, added, removed) and `confirmed` (epoch: a command has returned it).
"""

import json
import sys
from array import array
from bisect import bisect_left
from collections import Counter, defaultdict
from math import inf


class Message:
    """All that anyone said about one sender's nth message."""

    def __init__(self):
        self.sent_at = self.hash = self.epoch = None
        self.acknowledged = self.refused = False
        self.readers = array("I")


class Seat:
    """One device in one group. A tenure is the [first, last] epoch of one stay."""

    def __init__(self, number):
        self.number, self.tenures, self.inside = number, [], False
        self.heard = {}
        self.removed_at = []
        # The lowest epoch that it decrypted while in each epoch.
        self.oldest_read = {}

    def covers(self, epoch):
        return any(first <= epoch <= last for first, last in self.tenures)


class Group:
    def __init__(self):
        self.seats, self.epochs, self.changes = {}, {}, {}
        self.messages = defaultdict(Message)
        self.known_at = defaultdict(lambda: inf)
        self.removals = set()


class Checker:
    """Give it every event with `take`, each device's in its own order, and then call `finish`."""

    def __init__(self):
        self.groups = defaultdict(Group)
        self.secrets = {}
        self.counts, self.broken, self.examples = Counter(), Counter(), []
        self.where = None

    def fail(self, promise, detail):
        self.broken[promise] += 1
        if self.broken[promise] <= 3:
            self.examples.append(f"{promise}: group {self.where}: {detail}")

    def take(self, event):
        self.where = event["group"]
        group = self.groups[self.where]
        seat = group.seats.get(event["device"])
        if seat is None:
            seat = group.seats[event["device"]] = Seat(len(group.seats))
        self.counts[event["event"]] += 1
        getattr(self, "on_" + event["event"])(group, seat, event)

    def agree(self, message, field, value, event):
        if getattr(message, field) is None:
            setattr(message, field, value)
        elif getattr(message, field) != value:
            self.fail("P9", f"another had {field} {getattr(message, field)} for {event}")

    def on_send(self, group, seat, event):
        message = group.messages[event["device"], event["n"]]
        message.sent_at = event["t"]
        self.agree(message, "hash", event["hash"], event)

    def on_ack(self, group, seat, event):
        message = group.messages[event["device"], event["n"]]
        message.acknowledged = True
        self.agree(message, "epoch", event["epoch"], event)

    def on_refused(self, group, seat, event):
        group.messages[event["device"], event["n"]].refused = True

    def on_decrypt(self, group, seat, event):
        sender, n, epoch = event["sender"], event["n"], event["epoch"]
        message = group.messages[sender, n]
        if message.hash != event["hash"] or message.epoch != epoch:
            self.agree(message, "hash", event["hash"], event)
            self.agree(message, "epoch", epoch, event)
        message.readers.append(seat.number)
        if n <= seat.heard.get(sender, 0):
            self.fail("P10", f"after number {seat.heard[sender]} came {event}")
        seat.heard[sender] = n
        first, now = seat.tenures[-1] if seat.inside else (inf, -inf)
        if not first <= epoch <= now:
            self.fail("P6", f"a member only for {seat.tenures}, yet {event}")
        elif epoch < seat.oldest_read.get(now, now):
            seat.oldest_read[now] = epoch

    def on_epoch(self, group, seat, event):
        epoch = event["epoch"]
        commit, secret = group.epochs.setdefault(epoch, (event["commit"], event["secret"]))
        if commit != event["commit"]:
            self.fail("P3", f"another applied commit {commit}, but {event}")
        if secret != event["secret"]:
            self.fail("P5", f"another derived {secret}, but {event}")
        if self.secrets.setdefault(event["secret"], (self.where, epoch)) != (self.where, epoch):
            self.fail("P5", f"the secret of {self.secrets[event['secret']]} again in {event}")
        last = seat.tenures[-1][1] if seat.tenures else -1
        if epoch <= last or seat.inside and epoch != last + 1:
            self.fail("P4", f"after epoch {last} came {event}")
        if seat.inside:
            seat.tenures[-1][1] = epoch
        else:
            seat.tenures.append([epoch, epoch])
            seat.inside = True
        self.on_confirmed(group, seat, event)

    def on_removed(self, group, seat, event):
        if not seat.inside or event["epoch"] != seat.tenures[-1][1] + 1:
            self.fail("P4", f"a member for {seat.tenures}, and then {event}")
        seat.inside = False
        seat.removed_at.append(event["t"])
        group.removals.add(event["epoch"])
        self.on_confirmed(group, seat, event)

    def on_confirmed(self, group, seat, event):
        group.known_at[event["epoch"]] = min(group.known_at[event["epoch"]], event["t"])

    def on_change(self, group, seat, event):
        group.changes[event["epoch"]] = set(event["added"]), set(event["removed"])

    def finish(self):
        for self.where, group in self.groups.items():
            members = defaultdict(set)
            for seat in group.seats.values():
                for first, last in seat.tenures:
                    for epoch in range(first, last + 1):
                        members[epoch].add(seat.number)
            self.check_epochs(group, members)
            self.check_removals(group)
            self.check_messages(group, members)
            self.counts["commits"] += max(len(group.epochs) - 1, 0)
        return self

    def check_epochs(self, group, members):
        latest = max(group.known_at, default=0)
        for epoch in range(min(group.known_at, default=1), latest + 1):
            if epoch not in group.epochs:
                self.fail("P3", f"no member entered epoch {epoch}")
        for device, seat in group.seats.items():
            if seat.inside and seat.tenures[-1][1] != latest:
                self.fail("P4", f"{device} ended in epoch {seat.tenures[-1][1]} of {latest}")
        names = list(group.seats)
        for epoch, (added, removed) in group.changes.items():
            before, after = ({names[seat] for seat in members[e]} for e in (epoch - 1, epoch))
            if after != before - removed | added:
                wrong = after ^ (before - removed | added)
                self.fail("P1", f"the commit for epoch {epoch} did not take effect for {wrong}")

    def check_removals(self, group):
        """Neither by a device's order nor by the clock does an older message follow a removal."""
        removals = sorted(group.removals)
        for device, seat in group.seats.items():
            for now, old in seat.oldest_read.items():
                if bisect_left(removals, old + 1) != bisect_left(removals, now + 1):
                    self.fail("P7", f"{device} took epoch {old} in {now}, across a removal")
        for key, message in group.messages.items():
            if message.epoch is not None and message.sent_at is not None:
                for removal in removals[bisect_left(removals, message.epoch + 1) :][:1]:
                    if group.known_at[removal] < message.sent_at:
                        self.fail("P7", f"{key} was sent after removal {removal}, under older keys")

    def check_messages(self, group, members):
        names = list(group.seats)
        for key, message in group.messages.items():
            sender = group.seats.get(key[0])
            if message.sent_at is None:
                self.fail("P9", f"{key} was never sent")
            elif message.epoch is None:
                self.counts["moot"] += 1
                lost_seat = not sender.inside or any(t >= message.sent_at for t in sender.removed_at)
                if not lost_seat:
                    self.fail("P12", f"{key} was never acknowledged, though its sender is a member")
            else:
                if message.refused:
                    self.fail("P3", f"{key} was refused, and yet appeared")
                if not message.acknowledged:
                    self.fail("P12", f"{key} was delivered, and its sender never learned so")
                if not sender.covers(message.epoch):
                    self.fail("P7", f"{key} is from no member of epoch {message.epoch}")
                owed = members[message.epoch] - {sender.number} - set(message.readers)
                if owed:
                    some = [names[seat] for seat in owed][:5]
                    self.fail("P9", f"{key}, epoch {message.epoch}, missed {len(owed)}: {some}")

    def summary(self):
        count = self.counts
        return (
            f"{count['ack']} acknowledged, {count['moot']} moot, {count['decrypt']} decrypted, "
            f"{count['commits']} commits, {count['removed']} removals"
        )

    def problems(self):
        """What broke. A history with nothing in it to check is no pass."""
        empty = [kind for kind in ("ack", "decrypt", "commits", "removed") if not self.counts[kind]]
        totals = [f"broken: {dict(self.broken)}"] if self.broken else []
        return totals + self.examples + [f"the history has no {kind}" for kind in empty]


def check(events):
    checker = Checker()
    for event in events:
        checker.take(event)
    return checker.finish()


if __name__ == "__main__":
    verdict = check(map(json.loads, sys.stdin))
    print(verdict.summary(), *verdict.problems(), sep="\n")
    sys.exit(bool(verdict.problems()))
