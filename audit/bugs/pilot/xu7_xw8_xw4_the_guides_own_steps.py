#!/usr/bin/env python3
"""XU7, XW8, XW4: the shell blocks of docs/operations.md, as they stand, set up three relays and an edge, and renew them.

Each machine has its own network, /etc, /var/lib and /run, with the archive's files in /usr/local. No systemd runs: a stand-in for
`systemctl` runs each unit's own command as its own user, and lets it write only where the unit does. It needs root.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

from xw_kit import HAWSER, expect, host, main, sh, within

GUIDE = Path("docs/operations.md").read_text()
NODES, EDGE = ["east-1", "west-1", "south-1"], "east-a"
SYSTEMCTL = r"""#!/bin/bash
set -eu
unit=${@: -1}
setting() { sed -n "s/^$1=-\?//p" /usr/local/lib/systemd/system/$unit.service; }
case $1 in
reload) kill -HUP "$(cat /run/$unit.pid)" ;;
stop) kill "$(cat /run/$unit.pid)" && tail --pid "$(cat /run/$unit.pid)" -f /dev/null ;;
enable | start)
    user=$(setting User)
    for it in $(setting RuntimeDirectory); do install -d -o $user -m 700 /run/$it; done
    sandbox="mount --bind -o ro /etc /etc"
    for it in $(setting ReadWritePaths); do [ ! -e $it ] || sandbox="$sandbox; mount --bind $it $it; mount -o remount,bind,rw $it"; done
    unshare --mount sh -ec "$sandbox; exec setpriv --reuid=$user --regid=$user --clear-groups $(setting ExecStart)" >>/run/$unit.log 2>&1 </dev/null &
    echo $! >/run/$unit.pid ;;
*) exit 1 ;;
esac
"""


def blocks(heading):
    return re.findall(r"```sh\n(.*?)```", GUIDE.split(f"\n## {heading}\n")[1].split("\n## ")[0], re.S)


class Machine:
    """A new one, to which the archive has been unpacked."""

    def __init__(self, site, name):
        self.site, self.name, self.root = site, name, site.folder / "machines" / name
        for it in "run", "local/bin", "local/lib/systemd/system":
            (self.root / it).mkdir(parents=True)
        shutil.copy(HAWSER, self.root / "local/bin")
        (self.root / "local/bin/systemctl").write_text(SYSTEMCTL)
        (self.root / "local/bin/systemctl").chmod(0o755)
        for unit in Path("deploy").glob("*.service"):
            shutil.copy(unit, self.root / "local/lib/systemd/system")
        site.plug_in(name)
        mounts = f"mount -t overlay overlay -o lowerdir=/etc,upperdir={self.root}/run/upper,workdir={self.root}/run/work /etc"
        mounts = f"mount -t tmpfs tmpfs {self.root}/run; mkdir -m 755 {self.root}/run/upper {self.root}/run/work; {mounts}"
        mounts += f"; mount --bind {self.root}/local /usr/local; mount -t tmpfs -o mode=755,size=8g tmpfs /var/lib; mount -t tmpfs -o mode=755 tmpfs /run"
        self.pid = site.spawn(f"machine-{name}", ["nsenter", f"--net=/run/netns/{name}", "unshare", "--mount", "sh", "-ec", f"{mounts}; exec sleep 600"]).pid
        assert within(10, lambda: Path(f"/proc/{self.pid}/comm").read_text() == "sleep\n"), site.log(f"machine-{name}")
        self.run(re.search(r"`(useradd [^`]*)`", GUIDE)[1])

    def run(self, lines, folder="/"):
        inside = ["nsenter", f"--target={self.pid}", "--mount", "--net", "bash", "-ec", f"cd {folder}\n{lines}"]
        answer = subprocess.run(inside, env={"PATH": "/usr/local/bin:/usr/sbin:/usr/bin"}, capture_output=True, text=True, timeout=60)
        assert not answer.returncode, f"on {self.name}: {lines}\n{answer.stderr}"
        # So that the site ends them.
        for pid in Path(f"/proc/{self.pid}/root/run").glob("*.pid"):
            (self.site.folder / f"{self.name}.pid").write_text(pid.read_text())
        return answer.stdout


def as_operator(site, lines):
    for name in NODES:
        lines = lines.replace(f"{name}.example.org", host(name))
    environment = site.environment | {"HOME": str(site.folder), "HAWSER_FEDERATION": str(site.federation), "PATH": f"{HAWSER.parent}:{os.environ['PATH']}"}
    answer = subprocess.run(["bash", "-ec", lines.replace("east-a.example.org", host(EDGE))], env=environment, capture_output=True, text=True, timeout=120)
    assert not answer.returncode, f"{lines}\n{answer.stderr}"
    return answer.stdout


def by_the_guide(site):
    (init, install, finish), (certify_edge, install_edge), (reload, reload_edge) = map(blocks, ["From nothing to a cluster", "Edges", "Certificates"])
    is_ready = lambda name: within(30, lambda: site.get(name, "/readyz")[0] == 200)  # noqa: E731
    as_operator(site, init)
    machines = {name: Machine(site, name) for name in (*NODES, EDGE)}
    for name in NODES:
        sh(f"""sed -i 's,^data_dir = .*,data_dir = "/var/lib/hawser",' {site.source(name)}/relay.toml""")
        machines[name].run(install.replace("NAME", name), site.source(name).parent)
    code = as_operator(site, finish).split()[-1]
    expect("XU7", "the guide's relays run as the unit's user, and enrol a phone", site.phone("ada").run("enrol", code).code == 0)

    as_operator(site, certify_edge)
    machines[EDGE].run(install_edge, site.source(EDGE).parent)
    expect("XU7", "so does its edge run", is_ready(EDGE), machines[EDGE].run("tail -n1 /run/hawser-edge.log").strip())
    for name, machine in machines.items():
        expect("XW4", f"{name} has saved the relays that it knows of", within(10, lambda: "nodes.toml" in machine.run("ls /etc/hawser/learned")))

    site.order("renew", "--valid-for", "100days")
    for name, machine in machines.items():
        machine.run(reload_edge if name == EDGE else reload, site.source(name))
    lifetimes = lambda: re.findall(r" (99|100) days", site.order("status"))  # noqa: E731
    expect("XW3", "`status` shows all four renewed", within(10, lambda: len(lifetimes()) == 4), site.order("status"))

    stray = "touch /etc/hawser/may-found; runuser -u hawser -- hawser relay --check --config /etc/hawser/relay.toml 2>&1"
    expect("KA39", "`relay --check` warns of a permit that the relay could not delete", "counts for nothing" in machines["east-1"].run(stray))


main(by_the_guide)
