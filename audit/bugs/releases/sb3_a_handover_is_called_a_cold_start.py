"""SB3: while shards change their leaders, the operator is told that a cold start waits for nodes that are running."""

from common import *


def story(make, act, what):
    world = world_on(make, regions=FIVE)
    ends, answers, views = time.monotonic() + 70, [], []

    def ask(delay):
        time.sleep(delay)
        while time.monotonic() < ends:
            answers.append(world.admin("status"))

    def scrape():
        while time.monotonic() < ends:
            views.extend(json.loads(it.get("/status") or "{}") for it in world.nodes[:4])
            time.sleep(0.1)

    threads = [threading.Thread(target=scrape), *(threading.Thread(target=ask, args=[n / 4]) for n in range(8))]
    for it in threads:
        it.start()
    while time.monotonic() < ends:
        answers += act(world, world.nodes[4])
        time.sleep(1)
    for it in threads:
        it.join()
    wrong = [it for it in answers if "cold start" in it.out + it.error]
    for it in wrong[:1]:
        note(it.out, it.error)
    expect("Q142, Q156", f"{what}: no command tells of a cold start", not wrong, f"{len(wrong)} of {len(answers)}")
    wrong = [(it["name"], it["ready"], it["awaited"]) for it in views if it.get("awaited")]
    expect("Q159", f"{what}: nor does any other relay's /status", not wrong, f"{len(wrong)} of {len(views)}: {wrong[:2]}")


def drained(make):
    story(make, lambda world, node: [world.admin("drain", node.name), world.admin("add", node.name)], "one node of five is drained and added again")


def killed(make):
    def act(world, node):
        node.kill()
        time.sleep(3)
        world.start()
        return []

    story(make, act, "one node of five is killed and started again")


def control(make):
    story(make, lambda *_: [], "control, with nothing done")


main(drained, killed, control)
