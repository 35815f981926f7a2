#!/usr/bin/env python3
"""TL2: a relay that had lost a whole majority at once kept a revoked device's connection for 15 s."""

from kit import main
from revoked_connection import revoke


def control(make):
    revoke(make, False)


def cut_off(make):
    revoke(make, True)


main(control, cut_off)
