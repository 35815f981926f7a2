"""What the ZG scripts share: one relay, and a few devices."""

from shared.people import gather
from xd_kit import link  # noqa: F401


def start(make, **options):
    world = make(["east"], **options).start()
    ana, ben = world.enrol("ana", "ben")
    return world, ana, ben, gather(ana, "quay", ben)


def badges(phone):
    return {it["name"]: it["unread"] for it in phone.must("groups")}
