#!/usr/bin/env python3
"""YF5: a relay that loses its peers in two steps keeps a revoked device's connection."""

from kit import main
from revoked_connection import revoke


def in_two_steps(make):
    """To the relay, that looks like the pause of one node of a bare majority."""
    revoke(make, True, in_two_steps=True)


main(in_two_steps)
