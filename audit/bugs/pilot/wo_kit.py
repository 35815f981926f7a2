"""What the WO scripts share: pilot's site, with a program for each machine. HAWSER_LAST names the folder of 598afa08's programs.

Run from the repository's root with PYTHONPATH=audit/bugs:audit/promises.
"""
import hashlib, json, os, shutil, signal, subprocess, sys, tempfile, threading, time, traceback
from pathlib import Path

import kit
from kit import call, expect, note, within
from pilot import xw_kit
from shared.clusters import PROXY
from pilot.xw_kit import host, sh, spec

NEW = kit.HAWSER
OLD = Path(os.environ.get("HAWSER_LAST", "")) / "hawser"
THREE = ["east-1", "west-1", "south-1"]
FIVE = [*THREE, "east-2", "west-2"]
NINE = [f"{r}-{n}" for n in (1, 2, 3) for r in ("east", "west", "south")]
HURRIED = "snapshot_kib = 64\ntrim_delay_s = 1\n[archive]\nseal_kib = 64\nseal_age_s = 3\n"


class Site(xw_kit.Site):
    tool, disk_mib, round_trip_ms = NEW, None, 0

    def __init__(self, folder):
        super().__init__(folder)
        self.program, self.mounts = {}, []

    def hawser(self, *words, limit=120, lines="", federation=None, tool=None):
        return call([tool or self.tool, *words], self.environment | {"HAWSER_FEDERATION": str(federation or self.federation)}, lines, limit)

    def install(self, name):
        super().install(name)
        if self.round_trip_ms and not self.is_edge(name):
            far = [it.name for it in (self.federation / "nodes").iterdir() if it.name.split("-")[0] != name.split("-")[0]]
            dials = "".join(f'"{it}" = "{host(it)}:7403"\n' for it in far)
            self.config(name).write_text(self.config(name).read_text().replace("[dial]\n", "[dial]\n" + dials))
            self.spawn(f"proxy-{name}", ["nsenter", f"--net=/run/netns/{name}", sys.executable, "-c", PROXY, self.round_trip_ms / 2000, host(name)])
        if self.disk_mib and not self.is_edge(name):
            founds = (self.data(name) / "may-found").exists()
            sh(f"mount -t tmpfs -o size={self.disk_mib}m,mode=700 tmpfs {self.data(name)}")
            self.mounts.append(self.data(name))
            if founds:
                (self.data(name) / "may-found").touch()

    def start(self, *names):
        for name in names:
            program = self.program.setdefault(name, self.tool)
            self.spawn(name, ["nsenter", f"--net=/run/netns/{name}", program, "edge" if self.is_edge(name) else "relay", "--config", self.config(name)])

    def stop(self, *labels, **options):
        pids = [self.pid(it) for it in labels]
        super().stop(*labels, **options)
        [it.wait() for it in self.children if it.pid in pids]
        time.sleep(0.3)

    def check(self, name, program):
        return call(["nsenter", f"--net=/run/netns/{name}", program, "relay", "--check", "--config", self.config(name)], self.environment)

    def ready(self, name, seconds=60):
        return within(seconds, lambda: self.get(name, "/readyz")[0] == 200)

    def swap(self, name, program, wait=True):
        """Step 2 of docs/upgrades.md."""
        if not self.is_edge(name) and (checked := self.check(name, program)).code:
            expect("R154", f"`relay --check` passes on {name}", False, checked)
        self.stop(name, keep_votes=True)
        self.program[name] = program
        self.start(name)
        if self.is_edge(name) or not wait:
            assert self.ready(name), (name, self.get(name, "/readyz"), self.log(name)[-1500:])
        else:
            self.order("wait")

    def wipe(self, name):
        self.stop(name, how=signal.SIGKILL)
        for it in self.data(name).iterdir():
            shutil.rmtree(it) if it.is_dir() else it.unlink()

    def fill(self, name, free):
        path = self.data(name)
        assert path in self.mounts
        (path / "junk").unlink(missing_ok=True)
        if free is not None:
            with open(path / "junk", "ab") as file:
                try:
                    os.posix_fallocate(file.fileno(), 0, max(1, shutil.disk_usage(path).free - free))
                except OSError:
                    pass

    def phone(self, name, program=None):
        phone = xw_kit.Phone(self, name)
        phone.command[0] = program or self.tool
        return phone

    def enrol(self, *names, program=None, region="east"):
        return [self.phone(name, program).enrol(self.invite(name), region) for name in names]

    def complaints(self):
        import collections, re
        lines = [re.sub(r"\x1b\[[0-9;]*m", "", it) for name in self.machines() for it in self.log(name).splitlines()]
        bad = [re.sub(r"\d+", "N", it[it.find(" "):])[:170] for it in lines if re.search("WARN|ERROR|panick", it)]
        bad = [re.sub("east|west|south", "R", it) for it in bad]
        for line, count in collections.Counter(bad).most_common(25):
            note(count, line)

    def end(self):
        super().end()
        for it in self.mounts:
            subprocess.run(["umount", "-l", it])


def gather(founder, name, *members):
    group = founder.create(name, *members)
    for it in members:
        it.must("accept", group)
    return group


def attach(phone, group, label, size, timeout=60):
    path = phone.site.folder / f"{label}.bin"
    path.write_bytes(data := os.urandom(size))
    answer = phone.run("attach", group, path, label, timeout=timeout)
    path.unlink()
    return answer, hashlib.sha256(data).hexdigest()


def files_of(phone, group, timeout=30):
    """Each file's digest, or why it could not be saved."""
    got = {}
    for it in phone.read(group, 60):
        if it["kind"] == "message" and it["file"]:
            path = phone.site.folder / f"saved-{phone.name}"
            answer = phone.run("save", group, str(it["record"]), path, timeout=timeout)
            got[it["text"]] = str(answer) if answer.code else hashlib.sha256(path.read_bytes()).hexdigest()
            path.unlink(missing_ok=True)
    return got


def main(*cases):
    failed = False
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    for case in cases:
        if sys.argv[2:] and case.__name__ not in sys.argv[2:]:
            continue
        print(f"== {case.__name__}", flush=True)
        site = Site(Path(tempfile.mkdtemp(prefix="hawser-wo-")))
        try:
            case(site)
        except Exception:
            traceback.print_exc(file=sys.stdout)
            failed = True
        finally:
            site.end()
            note(site.folder) if os.environ.get("KEEP") else shutil.rmtree(site.folder)
    sys.exit(1 if kit.broken else 2 if failed else 0)
