#!/usr/bin/env python3
"""A `send` or `remove` that a stranger's group refuses has accepted it, so names then pick his other groups."""
from kit import THREE, expect, main
from shared.clusters import cluster
from yb_kit import settle, words


def story(make, verb, argument):
    ana, sam = cluster(make, THREE).start().enrol("ana", "sam")
    offers, other = sam.create("Offers", ana), sam.create("Stewards", ana)
    sam.must("policy", offers, "--post", "admins", "--add", "admins"), settle(ana)
    answer = ana.run(verb, offers, argument)
    left = len(ana.must("requests"))
    ana.run("send", "Stewards", "the vote is on Friday")
    return answer.code == 3 and left == 2 and not words(sam, other), f"exit {answer.code}; {left} of 2 requests left; Sam reads {words(sam, other)}"


def refused(make):
    expect("D57 R49", "a refused send leaves a request a request", *story(make, "send", "please stop"))
    expect("D57 R49", "so does a refused remove", *story(make, "remove", "sam"))


def control(make):
    expect("D57 R49", "control: so does a refused rename", *story(make, "rename", "spam"))


main(refused, control)
