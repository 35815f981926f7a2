"""Relays off loopback, on default settings. Run from src/, with PYTHONPATH=audit/bugs:audit/promises."""

import json, os, random, re, shutil, signal, subprocess, sys, threading, time
from pathlib import Path

import kit
from kit import FIVE, THREE, Phone, call, expect, main, note, offline, within
from shared.clusters import HURRIED, log
from shared.people import Office, gather, invite, link, seats
from shared.remote import *

wait_for_operator()
_connect = kit.audit_relays.HTTPConnection
kit.audit_relays.HTTPConnection = lambda host, port, **it: _connect(host, port, source_address=("127.0.0.1", 0), **it)


def case(name, function, *arguments):
    def it(make):
        reboot()
        function(make, *arguments)

    it.__name__ = name
    return it


def small(make, program=NEW, regions=THREE, **options):
    return world_on(make, program, regions, **(dict(shards=1, round_trip_ms=0) | options))


def certify(world, regions):
    named = world.relays.name(regions)
    world.order("certify", *map(",".join, named))
    new = [kit.audit_relays.Relay(kit.HAWSER, world.federation, name, host) for name, _, host in named]
    world.nodes.extend(new)
    for node in new:
        node.clock.set(world.day)
    start(*new)
    return new


def upgrade(world, *more):
    """docs/upgrades.md, steps 3 to 7."""
    stop(*world.nodes), reboot()
    use(world, NEW, world.nodes, world.phones)
    start(*world.nodes)
    world.order("resume", "--keep-invitations", *more)
    world.order("wait")


def status(node):
    return json.loads(node.fetch("/status") or "{}")
