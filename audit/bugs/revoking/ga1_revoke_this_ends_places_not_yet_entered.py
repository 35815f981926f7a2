"""GA1: `devices revoke-this` ends the place and role in a group whose seat the phone has not yet entered."""
from common import *


def scene(make, enters):
    world = make(ONE).start()
    ana, ben = world.enrol("ana", "ben")
    group = gather(ana, "quay", ben)
    phone = new_phone(world, invite(world, "ana", "--recovery"))
    tablet, _ = link(world, phone)
    running = ben.online()
    assert within(20, lambda: phone.device in str(show(ben, group)["members"]))
    stop(running)
    if enters:
        phone.must("status")
    answer = phone.run("devices", "revoke-this", plain=True)
    ben.online()
    is_in = within(10, lambda: seats(tablet))
    detail = f"{answer}; members {ben.members(group)}, admins {show(ben, group)['policy']['admins']}"
    expect("control" if enters else "GA1 Q116 D190", "her tablet has her group, or the revocation is refused", is_in or answer.code == 3, detail)


def control(make): scene(make, True)
def unentered(make): scene(make, False)


main(control, unentered)
