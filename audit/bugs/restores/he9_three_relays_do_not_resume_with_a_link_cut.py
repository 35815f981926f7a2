"""HE9: ED4 remains on three relays: with one link cut, `resume` does not end a cold start."""

from common import *
import shared.partitions  # noqa: F401


def cut(nodes):
    number = lambda node: int(node.host.split(".")[-1])
    rules = "".join(f"meta skgid {50000 + number(a)} ip daddr {b.host} tcp dport 7401 reject with tcp reset\n" for a in nodes for b in nodes)
    text = f"table inet cut\ndelete table inet cut\ntable inet cut {{ chain o {{ type filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def story(make, label, wipes, ends=(1, 2)):
    cut([])
    world = small(make)
    ana, bo = world.enrol("ana", "bo")
    group = gather(ana, "quay", bo)
    ana.say(group, "one")
    yard = ana.create("yard")
    power_cut(world), cut([world.nodes[it] for it in ends])
    if wipes:
        world.wipe(world.nodes[0])
    start(*world.nodes)
    answer = world.admin("--timeout=25s", "resume", "--keep-invitations")
    expect("D3", f"{label}the cluster resumes", answer.code == 0, answer)
    sent, told = ana.run("send", yard, "hi", timeout=5), world.admin("status")
    expect("ops", f"{label}status says that writes have stopped only if they have", (told.code == 9) == (sent.code != 0), f"send {sent.code}, status {told.code}")
    note(told.out)
    note("ballots:", sum(log(it).count("starting cold") for it in world.nodes), world.status())
    cut([])
    answer = world.admin("--timeout=30s", "resume", "--keep-invitations")
    expect("P12", "control: it resumes with every link up, and nothing is lost", answer.code == 0 and bo.texts(group) == ["one"], answer)


main(
    case("whole", story, "whole disks: ", False),
    case("another", story, "another link: ", False, (0, 1)),
    case("emptied", story, "the middle one is empty: ", True),
    case("control", story, "control, no link is cut: ", False, ()),
)
