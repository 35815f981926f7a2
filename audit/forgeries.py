#!/usr/bin/env python3
"""Holds `check.py`'s two excuses to histories that are made by hand: each is taken where it is due, and nowhere else.

A hole in a sender's numbers is excused only by a removal that may have followed the lost message's sending.
A removal with no epoch is excused only by a long absence.
"""

import unittest
from math import inf

from check import check

Event = dict[str, object]


def event(kind: str, t: float, **fields: object) -> Event:
    return dict(event=kind, t=t, group="crew", device="ada", **fields)


def enter(epoch: int, t: float) -> Event:
    return event("epoch", t, epoch=epoch, commit=f"commit {epoch}", secret=f"secret {epoch}")


def send(n: int, t: float) -> Event:
    return event("send", t, n=n, hash=f"hash {n}")


def saved(n: int, t: float, epoch: int) -> Event:
    return event("ack", t, n=n, epoch=epoch)


def refused(n: int) -> Event:
    return event("refused", inf, n=n)


def holes(entered_at: float, *sends: Event) -> int:
    """Ada is removed in epoch 2, and says at this time that she is back in epoch 3. Her last message is saved there."""
    seats = [enter(1, 0), event("removed", 1, epoch=2), enter(3, entered_at)]
    return check([*seats, *sends, send(9, 50), saved(9, 51, 3)]).broken["P10"]


class Holes(unittest.TestCase):
    def test_a_removal_excuses_what_was_refused_for_it(self) -> None:
        self.assertEqual(holes(5, send(1, 0), saved(1, 0.5, 1), send(2, 0.7), refused(2)), 0)

    def test_even_if_an_earlier_message_went_on_in_the_next_seat(self) -> None:
        self.assertEqual(holes(5, send(1, 0), send(2, 2), refused(2), saved(1, 6, 3)), 0)

    def test_but_not_what_followed_a_message_that_was_saved_in_the_next_seat(self) -> None:
        self.assertEqual(holes(99, send(1, 6), saved(1, 7, 3), send(2, 8), refused(2)), 1)

    def test_nor_what_was_sent_from_the_next_seat(self) -> None:
        self.assertEqual(holes(5, send(1, 6), send(2, 7), refused(2), saved(1, 8, 3)), 1)

    def test_nor_does_an_excused_hole_cover_one_just_before_it(self) -> None:
        self.assertEqual(holes(99, send(1, 0), send(2, 2), send(3, 3), refused(3), saved(1, 8, 3)), 1)


class RemovalsWithNoEpoch(unittest.TestCase):
    def breaches(self, days: float) -> int:
        absence = event("absent", 1, days=days, kept_from=0)
        return check([enter(1, 0), absence, event("removed", 2, epoch=None)]).broken["P4"]

    def test_one_is_taken_after_30_days(self) -> None:
        self.assertEqual(self.breaches(30.1), 0)

    def test_and_no_sooner(self) -> None:
        self.assertEqual(self.breaches(29.9), 1)


if __name__ == "__main__":
    unittest.main()
