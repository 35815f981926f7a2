"""Real relay processes, their operator, and the harm that can be done to them from outside."""

import functools
import json
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from http.client import HTTPConnection, HTTPException

import cable
from clock import Clock

REGIONS = ["east", "east", "west", "west", "south"]
# Small enough that, within a minute, history leaves the log and is read from the archive.
SETTINGS = """
[disk]
reserve_mib = 64
[threads]
gateways = 1
workers = 1
[cluster]
snapshot_kib = 32
trim_delay_s = 1
[archive]
seal_kib = 16
seal_age_s = 3
"""


def wait_until(test, what, seconds=90):
    deadline = time.monotonic() + seconds
    while not test():
        if time.monotonic() > deadline:
            raise RuntimeError(f"not within {seconds} s: {what}")
        time.sleep(0.2)


@functools.cache
def needs_operator(hawser):
    """Whether this is one of the two releases whose cold starts may wait for an operator by default."""
    answer = subprocess.run([hawser, "admin", "resume", "--help"], capture_output=True, text=True)
    return answer.returncode == 0 and "say which it was" not in answer.stdout


def promised(hawser, words):
    """Lists never expire on loopback, so a cluster there grows only on the promise that no image will be started."""
    is_change = words[0] in ("add", "remove", "replace") and "--skip-wait" not in words
    return [*words, "--skip-wait"] if is_change and takes_promises(hawser) else words


@functools.cache
def takes_promises(hawser):
    return "--skip-wait" in subprocess.run([hawser, "admin", "add", "--help"], capture_output=True, text=True).stdout


def kept_votes(folder):
    """How many of the relays' processes under a folder have said that they kept their votes."""
    return sum(log.read_bytes().count(b"keeps its votes") for log in folder.glob("**/nodes/*/log") if log.is_file())


class Relay:
    def __init__(self, hawser, federation, name, host):
        self.hawser, self.name, self.host = hawser, name, host
        self.folder = federation / "nodes" / name
        self.data, self.process = self.folder / "data", None
        self.clock = Clock(federation, name)
        self.old_disks, self.has_operator = [], False
        self.configure(lambda text: text + SETTINGS)

    def configure(self, edit):
        config = self.folder / "relay.toml"
        config.write_text(edit(config.read_text()))

    def start(self):
        if not self.has_operator and needs_operator(self.hawser):
            unaided = "\n[cluster]\nlist_lifetime_s = 0\n"
            self.configure(lambda text: text if "\nlist_lifetime_s" in text else text.replace("\n[cluster]\n", unaided))
        command = [self.hawser, "relay", "--config", self.folder / "relay.toml"]
        with open(self.folder / "log", "a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=self.clock.environment)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = None

    def get(self, path):
        """The body of a 200, or None."""
        if self.process.poll() is not None:
            raise RuntimeError(f"relay {self.name} exited by itself")
        return self.fetch(path)

    def fetch(self, path):
        """Like `get`, for a relay that may be down."""
        try:
            connection = HTTPConnection(self.host, 7402, timeout=2)
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read() if response.status == 200 else None
        except (OSError, HTTPException):
            return None

    def ready(self):
        """Whether it takes devices, or would but for a restore."""
        if self.get("/readyz") is not None:
            return True
        status = json.loads(self.fetch("/status") or "{}")
        return status.get("ready", False) and status.get("phase", "open") != "open"

    def awaits_operator(self):
        status = json.loads(self.fetch("/status") or "{}")
        return status.get("list_expired") or status.get("ready") and status.get("invitations_held")

    def connections(self):
        return json.loads(self.get("/status") or "{}").get("connections", 0)

    def counts(self, *names):
        metrics = dict(line.split()[:2] for line in (self.get("/metrics") or b"").decode().splitlines())
        return [int(metrics[f"hawser_{name}"]) for name in names if metrics]

    def back_up(self):
        """Copies the disk of a stopped relay. The copy stays, to be searched for plaintext."""
        self.old_disks.append(self.folder / f"disk-{len(self.old_disks)}")
        shutil.copytree(self.data, self.old_disks[-1])

    def strike(self, fault, draw):
        if fault == "pause":
            return self.process.send_signal(signal.SIGSTOP)
        self.kill()
        older = list(self.old_disks)
        self.back_up()
        if fault != "kill":
            shutil.rmtree(self.data)
        if fault == "roll back":
            shutil.copytree(draw.choice(older), self.data)

    def mend(self):
        if self.process:
            self.process.send_signal(signal.SIGCONT)
        else:
            self.start()


class Relays:
    def __init__(self, hawser, federation, regions):
        self.hawser, self.federation = hawser, federation
        self.network = f"127.{random.randrange(2, 250)}.{random.randrange(250)}"
        self.named, self.cable, self.invitations = 0, None, "--keep-invitations"
        nodes = self.name(regions)
        options = [f"--node={','.join(node)}" for node in nodes]
        subprocess.run([hawser, "init", federation, *options], check=True, capture_output=True)
        self.all = [Relay(hawser, federation, name, host) for name, _, host in nodes]
        self.clock = Clock(federation, "operator")
        self.operator, self.timekeeper, self.stopping = None, None, threading.Event()
        # Each relay's process when all were last ready.
        self.last_ready = {}
        self.resumptions, self.needless_waits = 0, set()

    def put_operator_on_call(self):
        """Before the start, has the operator answer for each cold start."""
        for relay in self.all:
            relay.has_operator = True
        self.operator = threading.Thread(target=self.answer_calls, daemon=True)
        self.operator.start()

    def answer_calls(self):
        while not self.stopping.wait(0.3):
            last_ready = self.last_ready
            if any(relay.awaits_operator() for relay in list(self.all)):
                lost = [relay.name for relay, process in last_ready.items() if relay.process is not process]
                if 2 * len(lost) < len(last_ready):
                    self.needless_waits.add(f"the relays waited for the operator, though only {lost} had stopped")
                self.resumptions += "has resumed" in (self.admin("resume", self.invitations, seconds=10) or "")

    def name(self, regions):
        numbers = range(self.named, self.named + len(regions))
        self.named += len(regions)
        return [(f"{region}-{n}", region, f"{self.network}.{n + 1}") for n, region in zip(numbers, regions)]

    def admin(self, *words, seconds=120):
        """What `hawser admin` prints, or None if it failed or was killed after `seconds`."""
        command = [self.hawser, "admin", "--federation", self.federation, *promised(self.hawser, words)]
        with open(self.federation / "admin.log", "a") as log:
            print(*words, file=log, flush=True)
            options = dict(stdout=subprocess.PIPE, stderr=log, text=True, env=self.clock.environment)
            try:
                return subprocess.run(command, timeout=seconds, check=True, **options).stdout
            except (subprocess.TimeoutExpired, subprocess.CalledProcessError):
                return None

    def order(self, *words):
        """Repeats a command, as the guide says that one may."""
        wait_until(lambda: self.admin(*words) is not None, f"admin {words}")

    def certify(self, regions):
        """Starts new relays, which are not members yet."""
        nodes = self.name(regions)
        self.order("certify", *map(",".join, nodes))
        new = [Relay(self.hawser, self.federation, name, host) for name, _, host in nodes]
        self.all += new
        for relay in new:
            relay.has_operator = bool(self.operator)
            relay.start()
        wait_until(lambda: all(relay.get("/healthz") is not None for relay in new), "new relays start")
        return new

    def forget(self, relays):
        """Switches relays off for good, and gives the rest the operator's list."""
        for relay in relays:
            relay.kill()
            self.all.remove(relay)
        for relay in self.all:
            shutil.copy(self.federation / "federation.toml", relay.folder)

    def lay_cable(self, island):
        """Before the start, leads all of a relay's links to its peers through `self.cable`."""
        addresses = []
        for relay in self.all:
            peers = [peer for peer in self.all if peer is not relay and island in (peer, relay)]
            lines = "".join(f'"{peer.name}" = "{peer.host}:7403"\n' for peer in peers)
            relay.configure(lambda text: text.replace("[dial]\n", "[dial]\n" + lines))
            addresses += [f"{relay.host}:7403", f"{relay.host}:7401"]
        self.cable = subprocess.Popen([sys.executable, cable.__file__, "0", *addresses])

    def lay_slow_cable(self, delay):
        """Before the start, leads all devices' links through `self.cable`."""
        addresses = []
        for relay in self.all:
            relay.configure(lambda text: text.replace(":7400", ":7404"))
            addresses += [f"{relay.host}:7400", f"{relay.host}:7404"]
        self.cable = subprocess.Popen([sys.executable, cable.__file__, str(delay), *addresses])

    def set_clocks(self, days):
        """From now on the operator confirms each leap that her own clock bears out.

        A scene that plays that part itself sets HAWSER_FOLLOW_CLOCK_LEAPS.
        """
        for it in [self, *self.all]:
            it.clock.set(days)
        if not self.timekeeper and "HAWSER_FOLLOW_CLOCK_LEAPS" not in self.clock.environment:
            self.timekeeper = threading.Thread(target=self.confirm_leaps, daemon=True)
            self.timekeeper.start()

    def confirm_leaps(self):
        while not self.stopping.wait(0.1):
            pages = [json.loads(page) for relay in list(self.all) if relay.process and (page := relay.fetch("/status"))]
            # Off loopback only an operator's command can ask.
            if not pages or any(it.get("unconfirmed_leap_ms") for it in pages):
                self.admin("confirm-time", seconds=10)
                self.stopping.wait(0.4)

    def mend(self):
        """Brings back every relay. None is struck again before all are ready, as the promise asks."""
        for relay in self.all:
            relay.mend()
        wait_until(lambda: all(relay.ready() for relay in self.all), "all relays are ready")
        # A cold start's hold outlasts it, and must not be put down to the next fault.
        if self.operator:
            wait_until(lambda: not any(relay.awaits_operator() for relay in self.all), "the operator has answered")
        self.last_ready = {relay: relay.process for relay in self.all}

    def torment(self, draw, rounds):
        """Each round is a list of faults, which strike different relays at once."""
        for faults in rounds:
            time.sleep(draw.uniform(3, 5))
            if {"wipe", "roll back"} & set(faults):
                self.mend()
            for relay, fault in zip(draw.sample(self.all, len(faults)), faults):
                relay.strike(fault, draw)
            time.sleep(draw.uniform(1, 4))
            self.mend()

    def stop(self):
        """Kills them all, and returns the names of any that had exited by themselves."""
        exited = [r.name for r in self.all if r.process and r.process.poll() is not None]
        self.stopping.set()
        if self.operator:
            self.operator.join()
        for relay in self.all:
            relay.kill()
        if self.cable:
            self.cable.kill()
            self.cable.wait()
        return exited
