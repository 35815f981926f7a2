"""Five real relay processes, and the harm that can be done to them from outside."""

import random
import shutil
import signal
import subprocess
import time
from http.client import HTTPConnection, HTTPException

REGIONS = ["east", "east", "west", "west", "south"]
# Small enough that, within a minute, history leaves the log and is read from the archive.
SETTINGS = """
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


class Relay:
    def __init__(self, hawser, folder, host):
        self.hawser, self.folder, self.host = hawser, folder, host
        self.data, self.process = folder / "data", None
        self.old_disks = []
        with open(folder / "relay.toml", "a") as config:
            config.write(SETTINGS)

    def start(self):
        command = [self.hawser, "relay", "--config", self.folder / "relay.toml"]
        with open(self.folder / "log", "a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = None

    def ready(self):
        if self.process.poll() is not None:
            raise RuntimeError(f"relay {self.folder.name} exited by itself")
        try:
            connection = HTTPConnection(self.host, 7402, timeout=2)
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        except (OSError, HTTPException):
            return False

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
    def __init__(self, hawser, federation):
        network = f"127.{random.randrange(2, 250)}.{random.randrange(250)}"
        nodes = [(f"{region}-{n}", region, f"{network}.{n + 1}") for n, region in enumerate(REGIONS)]
        options = [f"--node={','.join(node)}" for node in nodes]
        subprocess.run([hawser, "init", federation, *options], check=True, capture_output=True)
        self.all = [Relay(hawser, federation / "nodes" / name, host) for name, _, host in nodes]

    def mend(self):
        """Brings back every relay. None is struck again before all are ready, as the promise asks."""
        for relay in self.all:
            relay.mend()
        deadline = time.monotonic() + 90
        while not all(relay.ready() for relay in self.all):
            if time.monotonic() > deadline:
                raise RuntimeError("the relays were not all ready within 90 s")
            time.sleep(0.2)

    def torment(self, draw):
        """Damages at most two disks at once, and in the end destroys two relays for good."""
        rounds = [
            ["kill"] * 5,
            ["pause", "wipe"],
            ["roll back", "roll back"],
            ["pause", "pause", "pause"],
            ["wipe", "wipe"],
            ["kill", "kill", "kill", "roll back", "wipe"],
            ["pause", "roll back"],
            ["kill", "kill"],
        ]
        for faults in rounds[:1] + draw.sample(rounds[1:], len(rounds) - 1):
            time.sleep(draw.uniform(3, 5))
            for relay, fault in zip(draw.sample(self.all, len(faults)), faults):
                relay.strike(fault, draw)
            time.sleep(draw.uniform(1, 4))
            self.mend()
        time.sleep(2)
        for relay in draw.sample(self.all, 2):
            relay.strike("wipe", draw)
        time.sleep(8)

    def stop(self):
        """Kills them all, and returns the names of any that had exited by themselves."""
        exited = [r.folder.name for r in self.all if r.process and r.process.poll() is not None]
        for relay in self.all:
            relay.kill()
        return exited
