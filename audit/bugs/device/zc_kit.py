"""What the ZC scripts share."""

from kit import Phone


def link(phone, name, share=True):
    """Another device of the same person."""
    new = Phone(phone.world, name).enrol(phone.must("devices", "link", "--no-wait")[0]["code"])
    if share:
        phone.must("devices", "share", new.device)
    return new


def settle(*phones, rounds=2):
    for _ in range(rounds):
        for phone in phones:
            phone.must("status")


def texts(lines):
    return [it.get("text") for it in lines if it.get("kind", "message") == "message"]


def directs(phone):
    return [(it["group"][-4:], it["direct"]["state"], it["status"], it["wait"], it["request"]) for it in phone.must("groups") if it["direct"]]


def heard(phone, person):
    """Every message that the device has in any of its direct conversations with this person."""
    return texts(phone.run("read", "@" + person, "--after", "0").lines)
