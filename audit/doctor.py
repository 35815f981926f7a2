"""Shows that the checker can fail: each doctoring of a sound history must break its promise."""

from math import inf

from check import check


def seat(event):
    return event["device"], event["group"]


def message(event):
    return event["group"], event.get("sender", event["device"]), event.get("n")


def is_message(event, of):
    return "sender" in event and message(event) == message(of)


class Patient:
    """A sound history, and ways to spoil a copy of it."""

    def __init__(self, history):
        self.history = history

    def find(self, kind, test=lambda event: True):
        for event in self.history:
            if event["event"] == kind and test(event):
                return event
        raise LookupError(f"the scene did less than it should: it has no {kind} to doctor")

    def without(self, test):
        return [event for event in self.history if not test(event)]

    def swap(self, old, *new):
        return [e for event in self.history for e in (new if event is old else [event])]

    def swallow(self, read):
        """Leaves nothing of a message but its sending."""
        return self.without(lambda event: event["event"] != "send" and message(event) == message(read))


# Each of these yields what was done, the promise that it breaks, and the history that results.


def blackbox(it, history):
    read = it.find("decrypt", lambda event: event["n"] > 3)
    earlier = it.find("decrypt", lambda e: seat(e) == seat(read) and e["sender"] == read["sender"])
    later = it.find("decrypt", lambda e: seat(e) == seat(read) and e["sender"] == read["sender"] and e["n"] > earlier["n"])
    removal = it.find("removed", lambda event: (event["epoch"] or 0) > 2)
    entry = it.find("epoch", lambda event: seat(event) == seat(removal))
    stay = [event for event in history if event["event"] == "epoch" and seat(event) == seat(history[0])]
    old = it.find("ack", lambda event: event["group"] == removal["group"] and event["epoch"] < removal["epoch"])
    old_send = it.find("send", lambda event: seat(event) == seat(old) and event["n"] == old["n"])
    joiner = it.find("change", lambda event: event["added"])
    accepted = dict(removal, event="confirmed", t=0)
    stale = dict(read, device=stay[0]["device"], group=removal["group"], n=inf, epoch=removal["epoch"] - 1)
    acks = {(seat(e), e["n"]): e["epoch"] for e in history if e["event"] == "ack"}
    first_out = {seat(e): e["epoch"] or 0 for e in reversed(history) if e["event"] == "removed"}
    amid = it.find("ack", lambda e: (seat(e), e["n"] - 1) in acks and acks.get((seat(e), e["n"] + 1), inf) < first_out.get(seat(e), inf))

    yield "an added device never joins", "P1", it.without(lambda e: seat(e) == (joiner["added"][0], joiner["group"]))
    yield "two commits for an epoch", "P3", it.swap(entry, dict(entry, commit="00"))
    yield "a refused message appears", "P3", history + [dict(old, event="refused")]
    yield "an epoch is skipped", "P4", it.swap(stay[2])
    yield "a device rolls back", "P4", it.swap(stay[2], stay[2], stay[1], stay[2])
    yield "a device is left behind", "P4", it.swap(stay[-1])
    yield "members' secrets differ", "P5", it.swap(entry, dict(entry, secret="00"))
    yield "a secret is used again", "P5", [dict(e, secret="00") for e in history]
    stolen = dict(read, device=removal["device"], group=removal["group"], epoch=removal["epoch"])
    yield "a removed device decrypts", "P6", it.swap(removal, removal, stolen)
    yield "old keys are used after a removal", "P7", it.swap(old_send, dict(old_send, t=inf), accepted)
    yield "an old message is served after a removal", "P7", history + [stale]
    yield "one member misses a message", "P9", it.swap(read)
    yield "an acknowledged message vanishes", "P9", it.without(lambda event: is_message(event, read))
    yield "a message is altered", "P9", it.swap(read, dict(read, hash="00"))
    yield "a message is forged", "P9", it.swap(read, read, dict(read, n=inf))
    yield "a message comes twice", "P10", it.swap(read, read, read)
    yield "messages change places", "P10", [later if e is earlier else earlier if e is later else e for e in history]
    yield "a member's message is refused", "P10", it.swallow(amid) + [dict(amid, event="refused")]
    yield "a send never ends", "P12", history + [dict(stay[0], event="send", n=inf, hash="00")]


def expiry(it, history):
    gap = it.find("gap", lambda event: any(e["event"] == "decrypt" and seat(e) == seat(event) for e in history))
    back = it.find("rejoined", lambda event: seat(event) == seat(gap))
    before = it.find("decrypt", lambda event: seat(event) == seat(gap) and event["record"] < gap["record"])
    after = it.find("decrypt", lambda event: seat(event) == seat(gap) and event["record"] > back["record"])
    held = it.find("ack", lambda event: seat(event) == seat(gap) and event["record"] > back["record"])

    yield "a gap at 29.9 days", "P11", [dict(e, days=29.9) if e["event"] == "absent" else e for e in history]
    between = [e for e in history[history.index(gap) : history.index(back)] if seat(e) == seat(gap) and e["event"] != "gap"]
    yield "keys are given up while the next commit is kept", "P11", it.without(lambda event: event in between and event.get("epoch") != back.get("epoch"))
    yield "a gap is not announced", "P9", it.without(lambda event: event["event"] == "gap")
    later = history[history.index(gap) + 1 :]
    yield "a device never rejoins", "P11", it.without(lambda event: seat(event) == seat(gap) and event in later)
    yield "a message before the gap is missed", "P9", it.swap(before)
    yield "a message after the rejoin is missed", "P9", it.swap(after)
    yield "a message is sent in doubt", "vouching", [*history, dict(held, event="doubt", since=-inf, t=inf)]


def files(it, history):
    saved = it.find("saved")
    yield "a file is altered", "files", it.swap(saved, dict(saved, file="00"))
    yield "one member cannot fetch a file", "files", it.swap(saved)


def backups(it, history):
    gap = it.find("gap")
    abandoned = {message(event) for event in history if event["event"] == "abandoned"}
    acks = {message(event): event["epoch"] for event in history if event["event"] == "ack"}
    restored = {seat(event) for event in history if event["event"] == "restored"}

    def amid_others(event):
        group, sender, n = message(event)
        neighbours = {acks.get((group, sender, n + step)) for step in (-1, 1)}
        return (sender, group) in restored and message(event) not in abandoned and neighbours == {event["epoch"]}

    read = it.find("decrypt", amid_others)
    yield "a copy sends a message again", "P10", it.swap(read, read, dict(read, record=inf))
    yield "a copy swallows a message", "P10", it.swallow(read)
    stretches = [(e, next((b for b in history[n:] if b["event"] == "rejoined" and seat(b) == seat(e)), e)) for n, e in enumerate(history) if e["event"] == "gap"]
    meanwhile = it.find("decrypt", lambda e: any(seat(e) == seat(a) and a["record"] <= e["record"] < b["record"] for a, b in stretches))
    yield "a copy misses a message before it has rejoined", "P9", it.swap(meanwhile)
    own = {(e["group"], e["epoch"]) for e in history if e["event"] == "change" and (e["by"], e["group"]) in restored}
    others = [dict(e, by="") if e["event"] == "change" and (e["group"], e["epoch"]) in own else dict(e, rotating=False) for e in history]
    yield "a copy skips the epoch of another's commit", "P11", others
    yield "a gap with no restore", "P11", it.without(lambda e: e["event"] == "restored" and seat(e) == seat(gap))


def revocation(it, history):
    revoked = it.find("revoked")
    out = it.find("change", lambda e: e["group"] == revoked["group"] and revoked["device"] in e["removed"])
    yield "a message follows under keys that it has", "revocation", it.swap(revoked, dict(revoked, t=0))
    stays = [dict(e, removed=[]) if e["event"] == "change" and e["epoch"] == out["epoch"] else e for e in history]
    yield "it is never removed", "revocation", stays
    late = [dict(revoked, event=kind, n=inf, hash="00", epoch=out["epoch"]) for kind in ("send", "ack")]
    yield "it sends after its removal", "revocation", history + late
    first = it.find("decrypt", lambda event: seat(event) == seat(revoked))
    yield "it misses a message before it is cut off", "P9", it.swap(first)
    # Nothing follows its last commit, and the message before that is missing.
    own = [event for event in history if seat(event) == seat(revoked) and event["event"] in ("decrypt", "epoch")]
    commit = max(at for at, event in enumerate(own) if event["event"] == "epoch" and any(e["event"] == "decrypt" for e in own[:at]))
    last = max(at for at in range(commit) if own[at]["event"] == "decrypt")
    gone = {id(event) for event in [own[last], *own[commit + 1 :]]}
    yield "it misses the message before its last commit", "P9", it.without(lambda event: id(event) in gone)


def storm(it, history):
    rotation, addition, removal = (it.find("wish", lambda e: e["verb"] == verb) for verb in ("rotate", "add", "remove"))
    yield "a request starves", "P14", it.swap(rotation, dict(rotation, epoch=None))
    yield "an old commit passes for a rotation", "P14", it.swap(rotation, dict(rotation, asked=inf))
    yield "an addition adds nobody", "P14", it.swap(addition, dict(addition, people=["nobody"]))
    yield "a removal removes nobody", "P14", it.swap(removal, dict(removal, people=[removal["device"]]))


def additions(it, history):
    done = it.find("asked", lambda event: event["answer"] == "done")
    change = it.find("change", lambda event: event["group"] == done["group"] and done["person"] in event["added"])
    yield "a refused addition is made", "additions", it.swap(done, dict(done, answer="failed"))
    yield "an addition is called done, and is not", "additions", it.swap(done, dict(done, person="nobody"))
    yield "one request adds twice", "additions", history + [dict(change, epoch=1 << 20)]


def readiness(it, history):
    ready, served, voted = (it.find("trusted", lambda event: event["deed"] == deed) for deed in ("ready", "served", "voted"))
    yield "a relay is ready without its share", "readiness", it.swap(ready, dict(ready, lacking=1))
    yield "a relay serves from logs that are behind", "readiness", it.swap(served, dict(served, lacking=1))
    yield "a relay votes with a log that is behind", "readiness", it.swap(voted, dict(voted, lacking=1))


def quota(it, history):
    rationed = it.find("rationed")
    yield "a restart renews a quota", "quota", it.swap(rationed, dict(rationed, taken=31))


def parting(it, history):
    delivered = {message(event) for event in history if event["event"] == "decrypt"}
    unsure = it.find("unsure", lambda event: message(event) in delivered)
    yield "a revoked device is told that a delivered message was refused", "P3", it.swap(unsure, dict(unsure, event="refused"))


def poison(it, history):
    poisoned, cut_off = it.find("poisoned"), it.find("cut_off")
    ends = {seat(event): event["until"] for event in history if event["event"] == "cut_off"}
    late = it.find("decrypt", lambda e: poisoned["cuts_off"] <= e["epoch"] < ends.get(seat(e), 0))
    yield "a message of a missed epoch never comes", "P9", it.swap(late)
    yield "it comes twice", "P10", it.swap(late, late, late)
    yield "epochs are skipped in silence", "P4", it.swap(cut_off)
    yield "epochs are skipped with no poison", "P4", it.swap(poisoned)
    yield "they are skipped from before the poison", "P4", it.swap(poisoned, dict(poisoned, cuts_off=inf))


ALL = blackbox, expiry, files, backups, revocation, storm, additions, readiness, quota, parting, poison
DOCTORINGS = {it.__name__: it for it in ALL} | dict(resize=files, upkeep=files)


def examine(scene, history):
    """Returns a summary, and the doctorings that went unnoticed."""
    doctorings = DOCTORINGS[scene](Patient(history), history)
    try:
        caught = {what: check(doctored).broken[promise] for what, promise, doctored in doctorings}
    except LookupError as error:
        return "", [str(error)]
    missed = [f"unnoticed: {what}" for what, count in caught.items() if not count]
    return f"{len(caught) - len(missed)} of {len(caught)} doctored histories caught", missed
