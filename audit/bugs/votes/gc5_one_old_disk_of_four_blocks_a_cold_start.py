"""GC5: four relays resume without one. After the next power cut all four are up, one on an old disk, and they never resume."""

from common import *


def story(make, is_restored):
    world, net = wired(make, 4, round_trip_ms=200)
    a, late, c, d = world.nodes
    ada, bob = together(lambda it: world.enrol(it, region="west")[0], ["ada", "bob"])
    group = group_of(ada, "quay", bob)
    snapshot([c], "backup")
    sender = subprocess.Popen([*map(str, ada.command), "send", group], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, bufsize=0)
    world.children.append(sender)
    for n in range(150):
        sender.stdin.write(b"line %d\n" % n), time.sleep(0.03)
    late.kill(), net.split([]), power_cut(world), sender.kill()
    time.sleep(0.5), net.split()
    start(a, c, d)
    expect("R21", "three resume", within(40, lambda: world.admin("resume", "--keep-invitations", limit=30).code == 0))
    ada.say(group, "on three")
    power_cut(world)
    if is_restored:
        put_back([c], "backup")
    start(*world.nodes)
    time.sleep(10)
    note(world.admin("resume", "--keep-invitations", limit=30))
    answer = ada.run("send", group, "after", timeout=40)
    expect("D1, D3", "all four resume at the operator's word", answer.code == 0, world.status())


def one_old_disk(make):
    story(make, True)


def control(make):
    story(make, False)


main(one_old_disk, control)
