"""Having one member commit the additions that others have asked for."""

import time

from shared.commands import spawn, stop, together
from shared.people import gather


def abandon_additions(world, carrier, newcomer):
    """Each asker is killed a little later than the last, so some die between asking and committing. Returns their names, by group."""
    askers = world.enrol(*(f"sam{n}" for n in range(12)))
    groups = [gather(it, "crew", carrier) for it in askers]

    def ask(n):
        process = spawn(askers[n], "add", groups[n], newcomer.name)
        time.sleep(0.3 + 0.2 * n), stop(process)

    together(ask, range(len(askers)), len(askers))
    time.sleep(3)
    return {group: it.name for group, it in zip(groups, askers)}


def carry(carrier, groups):
    """Returns the groups in which the carrier has then added somebody."""
    carrier.online(), time.sleep(15)
    is_carried = lambda it: it["kind"] == "commit" and it["added"] and it["committer"]["person"] == carrier.name
    return [group for group in groups if any(map(is_carried, carrier.read(group)))]


def adders(phone, groups):
    return [it["request"]["adder"]["person"] for it in phone.must("requests") if it["group"] in groups]
