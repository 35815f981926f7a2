#!/usr/bin/env python3
"""Holds a history against the promises. Shares no code with Hawser or its own checker.

    hawser-load history DIR | audit/check.py

The format is in workloads/REPORT.md. The audit's own people tell more: a message's `record`, a
send's `file` (its hash), and these events.

    refused    n                        A message was refused for good.
    unsure     n                        Its sender was revoked, and told that it may or may not have gone.
    abandoned  n                        Its sender's store was lost, so it may or may not have gone.
    saved      sender, n, file          A message's file was fetched, and had this hash.
    change     epoch, added, removed, by    What a commit did, and who made it.
    confirmed  epoch                    A command returned this epoch.
    wish       verb, people, asked, epoch    A change was reported done, or with no epoch, unjustly not.
    absent     days, kept_from          The device was away for so long. Nothing since that instant has expired.
    restored   rotating                 Its store was put back from a backup. The original may have proposed new keys.
    gap        record                   It was told that it has missed this record, and those after.
    rejoined   record                   It came back by this record.
    doubt      since                    From then until now, nobody that it knew had vouched for the group.
    revoked                             Its revocation was confirmed.
    asked      person, answer           The group's only request to add them was done, failed, moot or unanswered.
    carried    person                   Another member added them while the asker was away.
    trusted    relays, deed, lacking    One of these was ready and lacked so many fragments, or voted or served and lacked so many entries.
    rationed   taken, due               So many messages got past a spent quota as relays restarted.
"""

import argparse
import json
import sys
from array import array
from bisect import bisect_left
from collections import Counter, defaultdict
from math import inf


class Message:
    """All that anyone said about one sender's nth message."""

    def __init__(self):
        self.sent_at = self.hash = self.epoch = self.record = self.file = None
        self.acknowledged = self.refused = self.abandoned = False
        self.seen_at = inf
        # The earliest epoch that a reader was in as it read this. The log has it after that epoch's commit.
        self.read_in = None
        self.readers = array("I")


class Lapse:
    """What a device was told that it had missed."""

    def __init__(self, record, epoch):
        self.from_record, self.to_record = record, inf
        self.after_epoch, self.before_epoch = epoch, inf


class Seat:
    """One device in one group. A tenure is the [first, last] epoch of one stay."""

    def __init__(self, number):
        self.number, self.tenures, self.inside = number, [], False
        self.heard, self.last_record, self.last_read_in = {}, -1, -inf
        self.removed_at, self.removed_in = [], []
        # For each epoch, a time by which it had entered that. The audit's people tell of these after all their sends.
        self.entered_by = {}
        # The lowest epoch that it decrypted while in each epoch.
        self.oldest_read = {}
        # Each long absence or restore excuses one rejoin, and the lapses before it.
        self.excuses, self.lapses, self.lapse = 0, [], None
        self.restored, self.kept_from = False, -inf
        # How many of its originals may have had their new keys committed by another member.
        self.proposals = 0
        # From a gap until it rejoins. It may read on through commits meanwhile.
        self.rejoining = False
        # The epochs that a poisoned commit kept it out of, and by sender, the last in which it read from those.
        self.kept_out, self.recovered_in, self.oldest_late = range(0), {}, inf
        self.revoked_at, self.doubts, self.files = None, [], {}

    def last_epoch(self):
        return self.tenures[-1][1] if self.tenures else -1

    def covers(self, epoch):
        return any(first <= epoch <= last for first, last in self.tenures)

    def blind(self, epoch):
        """Whether it may have been a member of an epoch that it could not enter."""
        if self.revoked_at is not None and epoch > self.last_epoch():
            return True
        return any(lapse.after_epoch < epoch < lapse.before_epoch for lapse in self.lapses)

    def excused(self, message):
        # A revoked device is cut off at a place in the log, after its last commit and its last message.
        if self.revoked_at is not None and max(message.epoch, message.read_in or 0, self.last_read_in) >= self.last_epoch():
            if message.epoch >= self.last_epoch() if message.record is None else message.record > self.last_record:
                return True
        covers = (lapse for lapse in self.lapses if lapse.from_record <= message.record < lapse.to_record)
        # Only age excuses a message. The device enters its epoch even so, as commits are kept for longer.
        return message.sent_at < self.kept_from and any(covers)


class Group:
    def __init__(self):
        self.seats, self.epochs, self.changes, self.committers = {}, {}, {}, {}
        self.messages, self.poisoned = defaultdict(Message), None
        self.known_at = defaultdict(lambda: inf)
        self.removals, self.wishes, self.requests = set(), [], []


class Checker:
    """Give it every event with `take`, each device's in its own order, and then call `finish`."""

    def __init__(self, clock_error=0):
        self.clock_error = clock_error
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
        message.sent_at, message.file = event["t"], event.get("file")
        self.agree(message, "hash", event["hash"], event)

    def on_ack(self, group, seat, event):
        message = group.messages[event["device"], event["n"]]
        message.acknowledged = True
        message.seen_at = min(message.seen_at, event["t"])
        for field in "epoch", "record":
            if event.get(field) is not None:
                self.agree(message, field, event[field], event)

    def on_refused(self, group, seat, event):
        group.messages[event["device"], event["n"]].refused = True

    def on_unsure(self, group, seat, event):
        """This excuses nothing: only its revocation does."""

    def on_abandoned(self, group, seat, event):
        group.messages[event["device"], event["n"]].abandoned = True

    def on_saved(self, group, seat, event):
        seat.files[event["sender"], event["n"]] = event["file"]

    def on_decrypt(self, group, seat, event):
        sender, n, epoch = event["sender"], event["n"], event["epoch"]
        message = group.messages[sender, n]
        if message.hash != event["hash"] or message.epoch != epoch:
            self.agree(message, "hash", event["hash"], event)
            self.agree(message, "epoch", epoch, event)
        if "record" in event:
            self.agree(message, "record", event["record"], event)
            seat.last_record = max(seat.last_record, event["record"])
            message.seen_at = min(message.seen_at, event["t"])
        message.readers.append(seat.number)
        if n <= seat.heard.get(sender, 0):
            self.fail("P10", f"after number {seat.heard[sender]} came {event}")
        seat.heard[sender] = n
        # A victim of poison may get its gap, and what waited behind that, after its removal.
        is_late = seat.tenures and (epoch in seat.kept_out or sender in seat.recovered_in)
        first, now = seat.tenures[-1] if seat.inside or is_late else (inf, -inf)
        seat.last_read_in = now
        message.read_in = now if message.read_in is None else min(message.read_in, now)
        if seat.kept_out and epoch < first == seat.kept_out.stop:
            # A newcomer's seat begins at the poisoned commit, which `check_poison` holds it to.
            first = seat.oldest_late = min(epoch, seat.oldest_late)
        if epoch in seat.kept_out:
            seat.recovered_in[sender] = now
        if not first <= epoch <= now:
            self.fail("P6", f"a member only for {seat.tenures}, yet {event}")
        elif seat.recovered_in.get(sender) == now:
            pass  # It comes late, or has waited behind one that did. The clock still places it.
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
        seat.entered_by.setdefault(epoch, event["t"])
        last = seat.last_epoch()
        reads_on = seat.rejoining and seat.inside and epoch == last + 1
        self.end_lapse(seat, epoch)
        seat.inside |= reads_on
        if epoch <= last or seat.inside and epoch != last + 1:
            self.fail("P4", f"after epoch {last} came {event}")
        if seat.inside:
            seat.tenures[-1][1] = epoch
        else:
            seat.tenures.append([epoch, epoch])
            seat.inside = True
        self.on_confirmed(group, seat, event)

    def on_removed(self, group, seat, event):
        if event["epoch"] is None:
            if not (seat.lapse or seat.excuses):
                self.fail("P4", f"not away for 30 days, yet {event}")
            event = dict(event, epoch=seat.last_epoch() + 1)
        if seat.lapse and event["epoch"] > seat.last_epoch():
            self.end_lapse(seat, event["epoch"])
        elif not seat.inside or event["epoch"] != seat.last_epoch() + 1:
            self.fail("P4", f"a member for {seat.tenures}, and then {event}")
        seat.inside = seat.rejoining = False
        seat.removed_at.append(event["t"])
        seat.removed_in.append(event["epoch"])
        group.removals.add(event["epoch"])
        self.on_confirmed(group, seat, event)

    def on_poisoned(self, group, seat, event):
        group.poisoned = group.poisoned or event

    def on_cut_off(self, group, seat, event):
        """It stays a member of the epochs that it skips, and so is owed all their messages."""
        if seat.kept_out or seat.tenures and not seat.inside or event["until"] <= seat.last_epoch() + 1:
            return self.fail("P4", f"a member for {seat.tenures}, and then {event}")
        seat.kept_out = range(seat.last_epoch() + 1, event["until"])
        if seat.inside:
            seat.tenures[-1][1] = event["until"] - 1

    def on_confirmed(self, group, seat, event):
        group.known_at[event["epoch"]] = min(group.known_at[event["epoch"]], event["t"])

    def on_change(self, group, seat, event):
        group.changes[event["epoch"]] = set(event["added"]), set(event["removed"])
        group.committers[event["epoch"]] = event["by"]

    def on_wish(self, group, seat, event):
        group.wishes.append(event)

    def on_absent(self, group, seat, event):
        seat.excuses += event["days"] > 30
        seat.kept_from = event["kept_from"]

    def on_restored(self, group, seat, event):
        seat.excuses, seat.restored = seat.excuses + 1, True
        seat.proposals += event["rotating"]

    def on_gap(self, group, seat, event):
        if not seat.lapse:
            seat.lapse = Lapse(event["record"], seat.last_epoch())
            seat.lapses.append(seat.lapse)
        if not seat.rejoining:
            seat.rejoining = True
            self.use_excuse(seat, event)

    def on_rejoined(self, group, seat, event):
        for lapse in seat.lapses:
            lapse.to_record = min(lapse.to_record, event["record"])
        if not seat.rejoining:
            self.use_excuse(seat, event)
        seat.rejoining = False

    def use_excuse(self, seat, event):
        seat.excuses -= 1
        if seat.excuses < 0:
            self.fail("P11", f"neither away for 30 days nor restored, yet {event}")

    def end_lapse(self, seat, epoch):
        if seat.lapse:
            seat.lapse.before_epoch, seat.lapse, seat.inside = epoch, None, False

    def on_doubt(self, group, seat, event):
        seat.doubts.append((event["since"], event["t"]))

    def on_revoked(self, group, seat, event):
        seat.revoked_at = event["t"]

    def on_asked(self, group, seat, event):
        group.requests.append(event)

    def on_carried(self, group, seat, event):
        group.requests.append(dict(event, answer="done"))

    def on_trusted(self, group, seat, event):
        if event["lacking"]:
            self.fail("readiness", f"it had not caught up: {event}")

    def on_rationed(self, group, seat, event):
        if event["taken"] > event["due"]:
            self.fail("quota", f"a restart renewed it: {event}")

    def finish(self):
        for self.where, group in self.groups.items():
            self.check_poison(group)
            members = defaultdict(set)
            for seat in group.seats.values():
                for first, last in seat.tenures:
                    for epoch in range(first, last + 1):
                        members[epoch].add(seat.number)
            self.check_epochs(group, members)
            self.check_removals(group)
            self.check_messages(group, members)
            self.check_holes(group)
            self.check_wishes(group)
            self.check_additions(group)
            self.check_revocations(group)
            self.counts["acknowledged"] += sum(it.acknowledged for it in group.messages.values())
            self.counts["commits"] += max(len(group.epochs) - 1, 0)
        return self

    def check_poison(self, group):
        """Epochs are skipped only from a spoilt commit on. A newcomer was added by that commit."""
        for device, seat in group.seats.items():
            if not seat.kept_out:
                continue
            if not group.poisoned or not seat.tenures:
                self.fail("P4", f"{device} had no keys until epoch {seat.kept_out.stop}, and no poison explains that")
            elif seat.tenures[0][0] == seat.kept_out.stop:
                seat.tenures[0][0] = added = group.poisoned["epoch"]
                if added >= seat.kept_out.stop or seat.oldest_late < added:
                    self.fail("P6", f"{device} was not added at epoch {added}, or read from before it")
            elif seat.kept_out.start != group.poisoned["cuts_off"]:
                self.fail("P4", f"{device} skipped epoch {seat.kept_out.start}, which {group.poisoned} does not explain")

    def check_epochs(self, group, members):
        latest = max(group.known_at, default=0)
        for epoch in range(min(group.known_at, default=1), latest + 1):
            if epoch not in group.epochs and epoch != (group.poisoned or {}).get("epoch"):
                self.fail("P3", f"no member entered epoch {epoch}")
        for device, seat in group.seats.items():
            if seat.lapse or seat.rejoining:
                self.fail("P11", f"{device} never came back from its gap")
            elif seat.inside and seat.last_epoch() != latest and seat.revoked_at is None:
                self.fail("P4", f"{device} ended in epoch {seat.tenures[-1][1]} of {latest}")
            for lapse in seat.lapses:
                added = (epoch for epoch, (added, _) in group.changes.items() if device in added)
                first = lapse.after_epoch + 1 or min(added, default=0)
                if first >= lapse.before_epoch:
                    continue
                if not (seat.restored and self.needs_the_original(group, device, first)):
                    self.fail("P11", f"{device} never entered epoch {first}, whose commit had not expired")
        names = list(group.seats)
        for epoch, (added, removed) in group.changes.items():
            before, after = ({names[seat] for seat in members[e]} for e in (epoch - 1, epoch))
            unsure = {name for name, seat in group.seats.items() if seat.blind(epoch - 1) or seat.blind(epoch)}
            if wrong := (after ^ (before - removed | added)) - unsure:
                self.fail("P1", f"the commit for epoch {epoch} did not take effect for {wrong}")

    def needs_the_original(self, group, device, epoch):
        """Whether a commit gave a restored device a leaf whose key its backup may never have had."""
        seat = group.seats[device]
        if group.committers.get(epoch) == device or device in group.changes.get(epoch, [()])[0]:
            return True
        seat.proposals -= 1
        return seat.proposals >= 0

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
                    if group.known_at[removal] + self.clock_error < message.sent_at:
                        self.fail("P7", f"{key} was sent after removal {removal}, under older keys")

    def check_messages(self, group, members):
        names, seats = list(group.seats), list(group.seats.values())
        for key, message in group.messages.items():
            sender = group.seats.get(key[0])
            if message.sent_at is None:
                self.fail("P9", f"{key} was never sent")
            elif message.epoch is None:
                self.counts["moot"] += 1
                lost_seat = not sender.inside or any(t >= message.sent_at for t in sender.removed_at)
                if message.acknowledged:
                    self.fail("P9", f"{key} was called saved, and nobody has it")
                elif not (lost_seat or message.abandoned or sender.revoked_at is not None):
                    self.fail("P12", f"{key} was never acknowledged, though its sender is a member")
            else:
                if message.refused:
                    self.fail("P3", f"{key} was refused, and yet appeared")
                if not (message.acknowledged or message.abandoned or sender.revoked_at is not None):
                    self.fail("P12", f"{key} was delivered, and its sender never learned so")
                if not (sender.covers(message.epoch) or sender.blind(message.epoch)):
                    self.fail("P7", f"{key} is from no member of epoch {message.epoch}")
                owed = members[message.epoch] - {sender.number} - set(message.readers)
                if owed := [seat for seat in owed if not seats[seat].excused(message)]:
                    some = [names[seat] for seat in owed][:5]
                    self.fail("P9", f"{key}, epoch {message.epoch}, missed {len(owed)}: {some}")
                for reader in message.readers if message.file else ():
                    if seats[reader].files.get(key) != message.file:
                        self.fail("files", f"{names[reader]} has {seats[reader].files.get(key)} for {key}")
                if any(since <= message.sent_at and message.seen_at < end for since, end in sender.doubts):
                    self.fail("vouching", f"{key} went into a group that nobody known had vouched for")

    def check_holes(self, group):
        """Where a sender's message is missing between two that arrived, it was removed in between."""
        numbers = defaultdict(list)
        for device, n in group.messages:
            numbers[device].append(n)
        for device, seat in group.seats.items():
            removals = seat.removed_in + [epoch for epoch, (_, gone) in group.changes.items() if device in gone]
            before, hole, since, arrived = None, None, None, []
            for n in sorted(numbers[device]):
                message = group.messages[device, n]
                if message.epoch is not None:
                    if hole and not any(since < epoch <= message.epoch for epoch in removals):
                        self.fail("P10", f"{device}'s number {hole} was dropped, though it kept its seat")
                    before = since = message.epoch
                    hole = None
                    arrived.append(message)
                # An old copy may still think that it is out of the group, and say so.
                elif before is not None and not (message.abandoned or message.refused and seat.restored and removals):
                    # What is queued goes on in the next seat, so it may arrive after the removal for which this was refused.
                    saved = (it.epoch for it in arrived if not message.refused or it.seen_at <= message.sent_at)
                    sent_in = max((epoch for epoch, t in seat.entered_by.items() if t <= message.sent_at), default=0)
                    since = max(since if hole else 0, max(saved, default=0), min(sent_in, before))
                    hole = n

    def check_wishes(self, group):
        for wish in group.wishes:
            epoch = wish["epoch"]
            if epoch is None:
                self.fail("P14", f"starved, or refused without cause: {wish}")
            elif wish["verb"] == "rotate" and group.known_at[epoch] < wish["asked"]:
                self.fail("P14", f"an epoch older than the request is the answer to {wish}")
            else:
                for seat in (group.seats.get(name, Seat(None)) for name in wish["people"]):
                    if not seat.blind(epoch) and seat.covers(epoch) != (wish["verb"] in ("add", "rotate")):
                        self.fail("P14", f"called done, but without effect: {wish}")

    def check_additions(self, group):
        """One request gives one seat if it is called done, and none if it is called anything else."""
        for request in group.requests:
            seats = len(group.seats.get(request["person"], Seat(None)).tenures)
            commits = sum(request["person"] in added for added, _ in group.changes.values())
            if not seats == commits == (request["answer"] == "done"):
                self.fail("additions", f"{commits} commits and {seats} seats came of {request}")

    def check_revocations(self, group):
        """Whatever is sent once a revocation is confirmed is under keys that the device never had."""
        for device, seat in group.seats.items():
            if seat.revoked_at is not None and seat.tenures:
                came = max((epoch for epoch, (added, _) in group.changes.items() if device in added), default=0)
                out = min((epoch for epoch, (_, gone) in group.changes.items() if device in gone and epoch > came), default=inf)
                for key, message in group.messages.items():
                    if message.epoch is None or message.sent_at is None:
                        continue
                    too_early = message.epoch < out and message.sent_at > seat.revoked_at
                    if too_early or key[0] == device and message.epoch >= out:
                        self.fail("revocation", f"{device} left at epoch {out}, yet {key} is in {message.epoch}")

    def summary(self):
        count = self.counts
        words = dict(acknowledged="acknowledged", moot="moot", decrypt="decrypted", commits="commits")
        words |= dict(removed="removals", wish="changes answered", saved="files saved", restored="restores")
        words |= dict(gap="gaps", rejoined="rejoins", revoked="seats revoked", carried="added for an absent asker")
        return ", ".join(f"{count[kind]} {word}" for kind, word in words.items() if count[kind])

    def problems(self):
        """What broke. A history with nothing in it to check is no pass."""
        empty = [kind for kind in ("ack", "decrypt", "commits", "removed") if not self.counts[kind]]
        totals = [f"broken: {dict(self.broken)}"] if self.broken else []
        return totals + self.examples + [f"the history has no {kind}" for kind in empty]


def check(events, clock_error=0):
    checker = Checker(clock_error)
    for event in events:
        checker.take(event)
    return checker.finish()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    # This keeps skew between clocks from looking like a message sent after a removal. It is off
    # because it loosens that check. Give it for histories from several machines.
    parser.add_argument("--clock-error", type=float, default=0, help="seconds, between the machines that recorded")
    verdict = check(map(json.loads, sys.stdin), parser.parse_args().clock_error)
    print(verdict.summary(), *verdict.problems(), sep="\n")
    sys.exit(bool(verdict.problems()))
