"""What the promise checks share. It builds on audit/, so run them from the repository's root:

    audit/promises/NAME.py BINARIES [CASE...]

Each check enters a network and mount namespace of its own, prints `held` or `BROKEN` for each
statement, and exits 1 if any broke. A case that breaks keeps its folder if that has a history, and with KEEP=1 every case does.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

if not os.environ.get("INSIDE"):
    os.environ["INSIDE"] = "1"
    user = [] if os.geteuid() == 0 else ["--map-root-user"]
    os.execvp("unshare", ["unshare", *user, "--net", "--mount", sys.executable, "-B", "-u", *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
sys.path.insert(0, str(Path.cwd() / "audit"))

import cable  # noqa: E402
import relays as audit_relays  # noqa: E402
from clock import Clock  # noqa: E402
from relays import Relays, wait_until  # noqa: E402,F401

BINARIES = Path(sys.argv[1]).resolve()
HAWSER = BINARIES / "hawser"
FIVE = ["east", "east", "west", "west", "south"]
THREE = ["east", "west", "south"]
NINE = THREE * 3
MIB = 1 << 20
broken = []


def note(*words):
    print("       ", *words, flush=True)


def expect(promise, statement, holds, detail=""):
    print(f"{'held  ' if holds else 'BROKEN'}  {promise}: {statement}", f"[{detail}]" if detail else "", flush=True)
    if not holds:
        broken.append(promise)
    return holds


def within(seconds, test):
    try:
        wait_until(test, "", seconds)
        return True
    except RuntimeError as error:
        if "not within" not in str(error):
            raise
        return False


class Answer:
    def __init__(self, code, out, error, seconds):
        self.code, self.out, self.error, self.seconds = code, out, error.strip(), seconds

    @property
    def lines(self):
        return [json.loads(line) for line in self.out.split("\n")[:-1]]

    def __str__(self):
        return f"exit {self.code} after {self.seconds:.1f} s: {' '.join((self.error or self.out).split())[-400:]}"


def call(command, environment, lines="", limit=300):
    began = time.monotonic()
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(list(map(str, command)), text=True, env=environment, **pipes) as process:
        try:
            out, error = process.communicate(lines, limit)
        except subprocess.TimeoutExpired:
            process.kill()
            out, error = process.communicate()
    return Answer(process.returncode, out, error, time.monotonic() - began)


class Phone:
    """One device on the command line, with a wall clock of its own."""

    def __init__(self, world, name):
        self.world, self.name, self.home = world, name, world.folder / "homes" / name
        self.command = [HAWSER, "--home", self.home, "--key-file", world.folder / f"{name}.key"]
        self.clock = Clock(world.folder, f"phone-{name}")
        self.clock.set(world.day)
        world.phones.append(self)

    def enrol(self, code, region="east"):
        self.must("enrol", "--region", region, code)
        self.device = self.must("status")[0]["device"]
        return self

    def run(self, *words, lines="", timeout=10, limit=300, plain=False):
        options = ["--timeout", f"{int(timeout * 1000)}ms", *([] if plain else ["--json"])]
        return call([*self.command, *options, *words], self.clock.environment, lines, limit)

    def must(self, *words, lines=""):
        answer = self.run(*words, lines=lines, timeout=60)
        if answer.code:
            raise RuntimeError(f"{self.name}: {words}: {answer}")
        return answer.lines

    def online(self):
        """Stays connected until the world ends, or the process that this returns is killed."""
        command = list(map(str, [*self.command, "--json", "notify"]))
        quiet = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
        self.world.children.append(subprocess.Popen(command, env=self.clock.environment, **quiet))
        return self.world.children[-1]

    def create(self, name, *members):
        return self.must("create", name, *(it.name for it in members))[0]["group"]

    def say(self, group, *texts):
        return self.must("send", group, lines="\n".join(texts))

    def read(self, group, timeout=30):
        return self.run("read", group, "--all", timeout=timeout).lines

    def texts(self, group, timeout=30):
        return [it["text"] for it in self.read(group, timeout) if it["kind"] == "message" and not it["own"]]

    def troubles(self, group):
        return [it for it in self.read(group) if it["kind"] in ("gap", "alarm", "undecryptable", "unconfirmed")]

    def members(self, group):
        return sorted(it["person"] for it in self.must("show", group)[0]["members"])


def offline(phone, *words):
    command, phone.command = phone.command, ["unshare", "--net", *phone.command]
    answer = phone.run(*words, timeout=0.3)
    phone.command = command
    return answer


class World:
    def __init__(self, folder, regions, settings=None, disk_mib=None, islands=0):
        """`settings` are changes to the audit's relay.toml. With `islands`, `cut` can cut off so many nodes."""
        self.folder, self.day, self.phones, self.children, self.mounts = folder, 0, [], [], []
        (folder / "homes").mkdir(parents=True)
        tables = {
            "disk": dict(reserve_mib=64),
            "threads": dict(gateways=1, workers=1),
            "cluster": dict(snapshot_kib=32, trim_delay_s=1),
            "archive": dict(seal_kib=16, seal_age_s=3),
        }
        for table, keys in (settings or {}).items():
            tables.setdefault(table, {}).update(keys)
        lines = [f"[{table}]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in keys.items()) for table, keys in tables.items()]
        audit_relays.SETTINGS = "\n" + "".join(lines)
        self.federation = folder / "federation"
        self.relays = Relays(HAWSER, self.federation, regions)
        self.nodes = self.relays.all
        for node in self.nodes if disk_mib else ():
            self.mount(node.data, disk_mib)
        self.islands = self.nodes[len(self.nodes) - islands :] if islands else []
        if islands:
            addresses = []
            for node in self.nodes:
                across = [peer for peer in self.nodes if (peer in self.islands) != (node in self.islands)]
                dials = "".join(f'"{peer.name}" = "{peer.host}:7403"\n' for peer in across)
                node.configure(lambda text: text.replace("[dial]\n", "[dial]\n" + dials))
                addresses += [f"{node.host}:7403", f"{node.host}:7401"]
            self.relays.cable = subprocess.Popen([sys.executable, cable.__file__, "0", *addresses])

    def start(self):
        self.relays.mend()
        return self

    def resume(self):
        """The operator says that a cold start was no restore, so earlier invitations count again."""
        if any(node.awaits_operator() for node in self.nodes):
            self.order("resume", "--keep-invitations")
            wait_until(lambda: not any(node.awaits_operator() for node in self.nodes), "the hold has ended")

    def cut(self):
        self.relays.cable.send_signal(signal.SIGSTOP)

    def heal(self):
        self.relays.cable.send_signal(signal.SIGCONT)

    def mount(self, path, mib):
        path.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", path], check=True)
        self.mounts.append(path)

    def leave_free(self, path, free_bytes):
        """Another program fills a file system up to that, or with None lets go."""
        if free_bytes is None:
            return (path / "junk").unlink(missing_ok=True)
        assert path.stat().st_dev != self.folder.stat().st_dev, "only a file system of the check's own may be filled"
        with open(path / "junk", "ab") as file, suppress(OSError):
            size = max(1, file.tell() + shutil.disk_usage(path).free - free_bytes)
            file.truncate(min(size, file.tell()))
            os.posix_fallocate(file.fileno(), 0, size)

    def wipe(self, node):
        node.kill()
        for path in node.data.iterdir():
            for it in list(path.iterdir()) if path in self.mounts else [path]:
                shutil.rmtree(it) if it.is_dir() else it.unlink()

    def admin(self, *words, limit=120):
        return call([HAWSER, "admin", "--federation", self.federation, *audit_relays.promised(HAWSER, words)], self.relays.clock.environment, limit=limit)

    def order(self, *words, limit=120):
        answer = self.admin(*words, limit=limit)
        if answer.code:
            raise RuntimeError(f"admin {words}: {answer}")
        return answer.out

    def status(self):
        """The last lines of `admin status`."""
        answer = self.admin("status")
        return " | ".join(answer.out[answer.out.find("Shards ") :].split("\n")) or str(answer)

    def invite(self, *words):
        return call([HAWSER, "invite", "--federation", self.federation, *words], self.relays.clock.environment)

    def enrol(self, *names, region="east"):
        return [Phone(self, name).enrol(self.invite(name).out.strip(), region) for name in names]

    def skip_to(self, day, rest=3):
        """Moves every clock. The rest lets what was sent be sealed under the old time."""
        time.sleep(rest)
        self.day = day
        self.relays.set_clocks(day)
        for phone in self.phones:
            phone.clock.set(day)
        time.sleep(rest)

    def metric(self, node, name):
        return sum(node.counts(name))

    def end(self):
        self.is_full = False
        time.sleep(0.3)
        for child in self.children:
            child.kill()
            child.wait()
        exited = self.relays.stop()
        for path in reversed(self.mounts):
            subprocess.run(["umount", path])
        return exited


def main(*cases):
    """Each case takes a function that makes its World. Exits 1 if a promise broke, 2 if a case could not run."""
    failed = False
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    for case in cases:
        if sys.argv[2:] and case.__name__ not in sys.argv[2:]:
            continue
        print(f"== {case.__name__}", flush=True)
        folder, worlds, broken_before = Path(tempfile.mkdtemp(prefix=f"hawser-{case.__name__}-")), [], len(broken)

        def make(*arguments, **options):
            worlds.append(World(folder / str(len(worlds)), *arguments, **options))
            return worlds[-1]

        try:
            case(make)
        except Exception:
            traceback.print_exc(file=sys.stdout)
            failed = True
        finally:
            for world in worlds:
                if exited := world.end():
                    expect("D8", "no relay exits by itself", False, exited)
                if world.relays.operator:
                    waits = world.relays.needless_waits
                    expect("P2", "no operator is needed after a minority's faults", not waits, waits or f"she ended {world.relays.resumptions} cold starts")
            if kept := audit_relays.kept_votes(folder):
                note(kept, "restarts kept their votes")
            # KEEP=1 leaves the run's files to be examined. It is off because they take disk space.
            # Set it to trace a failure.
            is_evidence = len(broken) > broken_before and any(folder.rglob("history.jsonl"))
            note(folder) if is_evidence or os.environ.get("KEEP") else shutil.rmtree(folder)
    sys.exit(1 if broken else 2 if failed else 0)
