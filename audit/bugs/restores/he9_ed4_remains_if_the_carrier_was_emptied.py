"""HE9: ED4 remains if the one relay that reaches all others has an empty disk."""

from common import *
import shared.partitions  # noqa: F401


def cut(nodes):
    number = lambda node: int(node.host.split(".")[-1])
    rules = "".join(f"meta skgid {50000 + number(a)} ip daddr {b.host} tcp dport 7401 reject with tcp reset\n" for a in nodes for b in nodes)
    text = f"table inet cut\ndelete table inet cut\ntable inet cut {{ chain o {{ type filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def story(make, label, wipes):
    cut([])
    world = small(make)
    ana, bo = world.enrol("ana", "bo")
    group = gather(ana, "quay", bo)
    ana.say(group, "one")
    power_cut(world), cut(world.nodes[1:])
    if wipes:
        world.wipe(world.nodes[0])
    start(*world.nodes)
    answer = world.admin("--timeout=40s", "resume", "--keep-invitations")
    expect("D3", f"{label}the cluster resumes with one link cut", answer.code == 0, answer)
    note("ballots:", sum(log(it).count("starting cold") for it in world.nodes), world.status())
    cut([])
    answer = world.admin("--timeout=30s", "resume", "--keep-invitations")
    expect("P12", "control: it resumes with every link up, and nothing is lost", answer.code == 0 and bo.texts(group) == ["one"], answer)


main(case("emptied", story, "", True), case("control", story, "control, whole disks: ", False))
