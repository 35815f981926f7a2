"""ZG2: a giver that was away for over 30 days drops its order and never tells the taker, which awaits it for ever."""
import time
from kit import MIB, expect, main
from xd_kit import settle
from zg_kit import link, start

def scene(make, days, which):
    world, ana, ben, group = start(make, disk_mib=400)
    ben.say(group, "one"); laptop = link(ana, "laptop", share=False)
    world.leave_free(world.nodes[0].data, 95 * MIB); time.sleep(3)
    ana.run("devices", "share", laptop.device)  # Exits with 4: no room for files.
    world.leave_free(world.nodes[0].data, None); settle(laptop)
    for day in days:
        world.skip_to(day, 1); settle(laptop, ben)
    settle(ana, laptop, rounds=3)
    said = laptop.run("status").error
    expect("R88", which + "once the giver is back, nothing is still on its way", "on their way" not in said, said)
    shared = laptop.run("devices", "share", link(laptop, "tablet", share=False).device)
    expect("R83", which + "the laptop can link another device", shared.code == 0, shared)
def control(make): scene(make, [15, 28], "control: ")
def expired(make): scene(make, [15, 29, 33], "")
main(control, expired)
