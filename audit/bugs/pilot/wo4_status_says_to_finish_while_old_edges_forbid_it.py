#!/usr/bin/env python3
"""WO4: with every relay upgraded and an edge of 0.2.0 linked, `admin status` says that only `finish-upgrade` is left, which then refuses."""

from xw_kit import HAWSER, OLD, THREE, expect, main, within


def story(site):
    site.tool = OLD
    site.found(THREE, ["east-a"])
    site.tool = HAWSER
    [site.swap(it, HAWSER) for it in THREE]
    for label in "", "control: ":
        assert site.ready("east-a") and within(20, lambda: "not linked" not in site.admin("status").out)
        line = next(it for it in site.admin("status").out.splitlines() if it.startswith("Formats"))
        answer = site.admin("finish-upgrade")
        expect("R159", f"{label}status says what is left", ("run `hawser admin finish-upgrade`" in line) == (not answer.code), f"{line} | {answer}")
        site.swap("east-a", HAWSER)


main(story)
