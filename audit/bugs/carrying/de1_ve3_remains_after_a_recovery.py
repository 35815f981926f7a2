"""DE1: VE3 remains. After a recovery, `send NAME` posts in a stranger's group."""

import time

from kit import THREE, Phone, expect, main
from shared.people import gather, invite


def play(make, arrange):
    world = make(THREE).start()
    for n, (case, option) in enumerate([("a recovered phone", "--recovery"), ("the same again", "--recovery"), ("another device", "--another-device"), ("control, a member is online", "--recovery")]):
        boss, ana, mal = world.enrol(f"boss{n}", f"ana{n}", f"mal{n}")
        other = arrange(boss, ana, mal)
        mal.online(), n == 3 and boss.online()
        new = Phone(world, f"new{n}").enrol(invite(world, ana.name, option))
        time.sleep(4)
        groups = [(it["name"], it["status"], it["request"]) for it in new.must("groups")]
        answer = new.run("send", "Night crew", "secret")
        expect("D64", f"{case}: the stranger does not get the message", "secret" not in mal.texts(other), f"{groups} {answer}")


def added_while_the_phone_was_lost(make):
    def arrange(boss, ana, mal):
        gather(boss, "Night crew", ana)
        return mal.create("Night crew", ana)

    play(make, arrange)


def a_contact_made_the_true_group(make):
    def arrange(boss, ana, mal):
        (cho,) = ana.world.enrol(f"cho-{ana.name}")
        gather(cho, "Canteen", ana, boss), ana.must("status"), cho.online()
        boss.create("Night crew", ana)
        other = mal.create("Night crew", ana)
        ana.must("status")
        return other

    play(make, arrange)


def the_true_group_is_unanswered(make):
    def arrange(boss, ana, mal):
        boss.create("Night crew", ana)
        other = mal.create("Night crew", ana)
        ana.must("status")
        return other

    play(make, arrange)


main(added_while_the_phone_was_lost, a_contact_made_the_true_group, the_true_group_is_unanswered)
