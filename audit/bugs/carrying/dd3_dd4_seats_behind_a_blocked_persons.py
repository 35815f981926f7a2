"""DD3: `read` succeeds without the seat that follows a blocked person's. DD4: her other device shows that person's seat."""

from kit import THREE, expect, main
from shared.links import Link
from shared.people import link


def seats(make):
    world = make(THREE).start()
    ana, ben, sam = world.enrol("ana", "ben", "sam")
    ana.must("accept", ben.create("home", ana))
    laptop = link(ana, "laptop")
    ana.must("block", "sam"), laptop.must("status"), ben.online()
    wire = Link(ana)
    for n, (wire.round_trip_ms, between) in enumerate([(80, sam), (200, sam), (80, ben)]):
        ben.must("accept", group := sam.create(f"crew {n}", ben))
        for adder, text in [(ben, "first"), (between, "between"), (ben, "last")]:
            if text != "first":
                sam.must("remove", group, "ana")
            adder.must("status"), adder.must("add", group, "ana"), adder.say(group, text)
        name = f"{wire.round_trip_ms} ms" if between is sam else "control, no blocked adder"
        answer = ana.run("read", group, "--all", timeout=30)
        texts = [it["text"] for it in answer.lines if it["kind"] == "message"]
        detail = (answer.code, answer.error, [it.get("text", it["kind"]) for it in answer.lines], "next read", ana.texts(group))
        expect("D143", f"{name}: `read` gives the newest message, or says that it is behind", "last" in texts or answer.code or answer.error, detail)
        ana.must("status")
        if between is sam:
            laptop.must("status")
            expect("D192", f"{name}: her laptop does not show the blocked person's addition", "between" not in (seen := laptop.texts(group)), seen)


def sending(make):
    world = make(THREE).start()
    ana, ben, sam = world.enrol("ana", "ben", "sam")
    ana.must("accept", ben.create("home", ana)), ana.must("block", "sam"), ben.online()
    Link(ana, 80)
    for n, (between, by_id) in enumerate([(sam, True), (sam, False), (ben, True)]):
        sam.must("accept", group := ben.create(f"crew {n}", sam, ana)), ana.say(group, "hello")
        for adder in between, ben:
            ben.must("remove", group, "ana"), adder.must("status"), adder.must("add", group, "ana")
        answer = ana.run("send", group if by_id else f"crew {n}", "on my way", timeout=30)
        name = f"by {'id' if by_id else 'name'}" if between is sam else "control, no blocked adder"
        expect("P14", f"{name}: a member's `send` is done", "on my way" in ben.texts(group), answer)
        ana.must("status")


main(seats, sending)
