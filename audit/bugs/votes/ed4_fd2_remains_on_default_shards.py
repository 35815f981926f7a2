"""ED4: FD2 remains when all five relays lose power together: one cut link keeps `resume` from ending the cold start."""

import subprocess
import time

from kit import FIVE, THREE, expect, main, note
import shared.partitions  # noqa: F401
from shared.commands import collect, spawn
from shared.remote import group_of, power_cut, start, world_on


def cut(*pairs):
    number = lambda node: int(node.host.split(".")[-1])
    rules = "".join(f"meta skgid {50000 + number(a)} ip daddr {b.host} tcp dport {{ 7401, 7403 }} reject with tcp reset\n" for a, b in pairs)
    text = f"table inet cut\ndelete table inet cut\ntable inet cut {{ chain o {{ type filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def story(make, ends):
    cut()
    world = world_on(make, regions=FIVE, shards=None, round_trip_ms=80)
    ana, bo = world.enrol("ana", "bo")
    group = group_of(ana, "quay", bo)
    power_cut(world)
    if ends:
        a, b = (world.nodes[it] for it in ends)
        cut((a, b), (b, a))
    what = f"{a.name} cannot reach {b.name}" if ends else "control, no link is cut"
    start(*world.nodes), time.sleep(4)
    answer = world.admin("--timeout=30s", "resume", "--keep-invitations")
    expect("D3", f"{what}: the cluster resumes at the operator's word", answer.code == 0, answer)
    note(world.status())
    expect("D3", f"{what}: it takes a message", ana.run("send", group, "hello").code == 0)
    cut()
    answer = world.admin("--timeout=30s", "resume", "--keep-invitations")
    expect("D3", "control: it resumes with every link up", answer.code == 0, answer)


def fd2s_link(make):
    story(make, (1, 3))


def another_link(make):
    story(make, (0, 4))


def control(make):
    story(make, None)


main(fd2s_link, another_link, control)
