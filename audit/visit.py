#!/usr/bin/env python3
"""Has twelve people talk, change groups and send files on a cluster that is already running, and checks them.

The faults are yours to strike. Once the time is up, a majority of relays must be ready.
"""

import argparse
import sys
import time
from pathlib import Path

from port import Port
from scenes.backups import relive
from scenes.files import SIZES
from search import leaks


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hawser", type=Path, help="the program")
    parser.add_argument("federation", type=Path, help="what `hawser init` made. Each serves for one visit")
    parser.add_argument("out", type=Path, help="a new folder for the devices and their history")
    parser.add_argument("--regions", nargs="+", required=True)
    parser.add_argument("--until", type=float, required=True, help="in seconds since 1970")
    parser.add_argument("--seed", type=int, required=True)
    args = parser.parse_args()

    port = Port(args.hawser.resolve(), args.out.resolve(), args.federation, args.seed)
    admin, *crew, sleeper = port.enrol(12, args.regions)
    groups = [port.create(admin, [sleeper, *crew]) for _ in range(2)]
    port.settle([admin, *crew])
    routine = port.routine(admin, crew)

    def deed(person):
        action = person.draw.random()
        if action < 0.04:
            person.attach(person.draw.choice(groups), person.draw.choice(SIZES))
        elif action < 0.1 and person in crew[:3]:
            relive(person, groups)
        else:
            routine(person)

    with port.working([admin, *crew], deed):
        time.sleep(args.until - time.time())
    port.settle(port.people)
    summary, problems, _ = port.judge()
    problems += leaks(args.out)
    print(summary, *problems, sep="\n")
    sys.exit(bool(problems))


if __name__ == "__main__":
    main()
