"""Shows that the checker can fail: each doctoring of a sound history must break its promise."""

from math import inf

from check import check


def doctorings(history):
    """Yields what was done, the promise that it breaks, and the history that results."""

    def find(kind, test=lambda event: True):
        return next(event for event in history if event["event"] == kind and test(event))

    def seat(event):
        return event["device"], event["group"]

    def without(test):
        return [event for event in history if not test(event)]

    def swap(old, *new):
        return [e for event in history for e in (new if event is old else [event])]

    def is_message(event, of):
        return (event["group"], event.get("sender"), event.get("n")) == (of["group"], of["sender"], of["n"])

    read = find("decrypt", lambda event: event["n"] > 3)
    earlier = find("decrypt", lambda e: seat(e) == seat(read) and e["sender"] == read["sender"])
    later = find("decrypt", lambda e: seat(e) == seat(read) and e["sender"] == read["sender"] and e["n"] > earlier["n"])
    removal = find("removed", lambda event: event["epoch"] > 2)
    entry = find("epoch", lambda event: seat(event) == seat(removal))
    stay = [event for event in history if event["event"] == "epoch" and seat(event) == seat(history[0])]
    old = find("ack", lambda event: event["group"] == removal["group"] and event["epoch"] < removal["epoch"])
    old_send = find("send", lambda event: seat(event) == seat(old) and event["n"] == old["n"])
    joiner = find("change", lambda event: event["added"])
    accepted = dict(removal, event="confirmed", t=0)
    stale = dict(read, device=stay[0]["device"], group=removal["group"], n=inf, epoch=removal["epoch"] - 1)

    yield "an added device never joins", "P1", without(lambda e: seat(e) == (joiner["added"][0], joiner["group"]))
    yield "two commits for an epoch", "P3", swap(entry, dict(entry, commit="00"))
    yield "a refused message appears", "P3", history + [dict(old, event="refused")]
    yield "an epoch is skipped", "P4", swap(stay[2])
    yield "a device rolls back", "P4", swap(stay[2], stay[2], stay[1], stay[2])
    yield "a device is left behind", "P4", swap(stay[-1])
    yield "members' secrets differ", "P5", swap(entry, dict(entry, secret="00"))
    yield "a secret is used again", "P5", [dict(e, secret="00") for e in history]
    stolen = dict(read, device=removal["device"], group=removal["group"], epoch=removal["epoch"])
    yield "a removed device decrypts", "P6", swap(removal, removal, stolen)
    yield "old keys are used after a removal", "P7", swap(old_send, dict(old_send, t=inf), accepted)
    yield "an old message is served after a removal", "P7", history + [stale]
    yield "one member misses a message", "P9", swap(read)
    yield "an acknowledged message vanishes", "P9", without(lambda event: is_message(event, read))
    yield "a message is altered", "P9", swap(read, dict(read, hash="00"))
    yield "a message is forged", "P9", swap(read, read, dict(read, n=inf))
    yield "a message comes twice", "P10", swap(read, read, read)
    yield "messages change places", "P10", [later if e is earlier else earlier if e is later else e for e in history]
    yield "a send never ends", "P12", history + [dict(stay[0], event="send", n=inf, hash="00")]


def examine(history):
    """Returns a summary, and the doctorings that went unnoticed."""
    caught = {what: check(doctored).broken[promise] for what, promise, doctored in doctorings(history)}
    missed = [f"unnoticed: {what}" for what, count in caught.items() if not count]
    return f"{len(caught) - len(missed)} of {len(caught)} doctored histories caught", missed
