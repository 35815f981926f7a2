"""What the ZC scripts share."""

from xd_kit import link, settle, texts  # noqa: F401


def directs(phone):
    return [(it["group"][-4:], it["direct"]["state"], it["status"], it["wait"], it["request"]) for it in phone.must("groups") if it["direct"]]


def heard(phone, person):
    """Every message that the device has in any of its direct conversations with this person."""
    return texts(phone.run("read", "@" + person, "--after", "0").lines)
