"""On a cluster that has ever been restored, one device's requests of 50 bytes are each answered with 3 MiB.

The device makes up a frozen group of 397,000 facts with itself as the admin, gets the permit, and asks for it again.
Each relay may use 3 GiB. The control sends as many requests about a made-up group of two facts.
"""

from xg_kit import *  # noqa: F403

from kit import THREE, expect, main, note  # isort: skip
from shared.people import gather  # isort: skip

REQUESTS = 3000


def flood(make, facts):
    world = make(THREE).start()
    ana, ben = world.enrol("ana", "ben")
    mallory = enrolled(world, "mallory")
    restored(world)
    quay = gather(ana, "quay", ben)
    ana.say(quay, "before")
    before, lines = [rss_mib(it) for it in world.nodes], []
    for home, node in enumerate(world.nodes):
        line, group, successor = Line(node, mallory), made_up(home), made_up(home)
        # Every relay counts his report to another against his rate, and each is to have one.
        time.sleep(3)
        line.send_frame(last_known(group, 1, seat(mallory) + NO_ADMINS + os.urandom(8 * facts), mallory.id, successor=successor))
        try:
            note("the first answer has", len(line.wait(FROZEN).raw), "bytes")
        except Refused as refusal:
            note(refusal)
        lines.append((line, last_known(group, 1, successor=successor)))
    note("it sends", REQUESTS, "requests of", len(lines[0][1]), "bytes to each relay, and gives no more credit")
    for line, _ in lines:
        line.close()
    lines = [(Line(node, mallory, {5: 1 << 16}), ask) for node, (_, ask) in zip(world.nodes, lines)]
    peaks, deadline = list(before), time.monotonic() + 20
    for line, ask in lines:
        line.send_frame(ask * REQUESTS)
    answers = []
    sender = background(lambda: answers.append(ana.run("send", quay, "during", timeout=15)))
    while time.monotonic() < deadline and any(alive(world)):
        peaks = [max(peak, peak_mib(it) or 0) if up else peak for peak, it, up in zip(peaks, world.nodes, alive(world))]
        time.sleep(0.05)
    sender.join()
    for it in world.nodes:
        if it.process.poll() is not None:
            note(it.name, "exited with", it.process.returncode, (it.folder / "log").read_text().strip().split("\n")[-2:])
    expect("D85", "no relay grows by 500 MiB", max(b - a for a, b in zip(before, peaks)) < 500, f"from {[round(it) for it in before]} to {[round(it) for it in peaks]} MiB")
    expect("D8", "every relay still runs", all(alive(world)), alive(world))
    expect("D85", "another person's message is confirmed within 5 s", answers[0].code == 0 and answers[0].seconds < 5, str(answers[0])[:200])
    if not all(alive(world)):
        for it in world.nodes:
            it.kill()
            it.start()
        time.sleep(15)
        note("15 s after all are started again, with the device gone, these run:", alive(world))


def a_large_made_up_group(make):
    flood(make, 397_000)


def control_a_small_one(make):
    flood(make, 0)


main(a_large_made_up_group, control_a_small_one)
