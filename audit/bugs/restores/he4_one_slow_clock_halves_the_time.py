"""HE4: with one relay of three down, one slow clock runs the cluster's time at half speed."""

from common import *


def story(make, label, days):
    world = small(make)
    stop(world.nodes[2]), world.nodes[1].clock.set(days)
    lag = lambda: time.time() - status(world.nodes[0])["time_ms"] / 1000
    lags = [round((time.sleep(15), lag())[1], 1) for _ in range(10 if days else 2)]
    expect("SE3's fix", f"{label}one slow clock does not hold the time back", lags[-1] < 3, f"lag every 15 s: {lags}")
    code = invite(world, "cy", "--expires-in=5s")
    time.sleep(20)
    answer = Phone(world, "cy").run("enrol", code)
    expect("D33", f"{label}an invitation of 5 s is refused after 20 s", answer.code != 0, answer)
    note("status warns:", [bool(world.admin("status").error.count("clock")) for _ in range(10) if not time.sleep(0.3)])


main(case("slow", story, "", -1), case("control", story, "control, right clocks: ", 0))
