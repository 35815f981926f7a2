"""UO6: a person's further device, which the backup has but the restarter has not seen seated, is never seated, and nobody is told."""
from zh_kit import *


def story(make, how):
    world, group, ana, ben, eve = crew(make, "ana", "ben", "eve")
    connect(ana)
    phone = link(eve, "phone") if how == "linked" else Phone(world, "phone").enrol(invite(world, "eve", "--another-device"))
    if how != "unseated":
        ben.must("send", group, "before")
        assert phone.texts(group) == ["before"]
    how == "control" and connect(ana)
    back_up(world), lose_and_restore(world)
    answer = ana.run("restart", group, plain=True)
    sent = [it.run("send", "quay", it.name) for it in (ana, ben, eve)]
    connect(phone, ana, ben, eve, phone)
    got = [it for it in all_texts(phone) if it != "before"]
    is_told = "eve" in answer.out + answer.error or any(it.error for it in sent[:2])
    expect("R3, R144", "her second phone gets the messages, or somebody is told", got == ["ana", "ben", "eve"] or is_told,
           f"{got}; restart: {answer.code}; sends: {[it.code for it in sent]}; awaited: {phone.must('status')[0]['awaited_groups']}")
    note(" ".join(phone.run("groups", plain=True).out.split()), "|", phone.run("send", "quay", "x", plain=True, timeout=2))


main(*(case(it, story, it) for it in ("unseated", "seated_by_another", "linked", "control")))
