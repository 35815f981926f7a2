"""VD3: QUIC tries a relay's addresses in turn, so a network whose IPv6 is broken never gets to IPv4."""

import subprocess

from kit import THREE, expect, main
from shared.links import Link

import relays


def dual_stack(make):
    names = [(f"{it}-{n}", it, f"r{n}.harbor.test:{7400 + 10 * n}") for n, it in enumerate(THREE)]
    relays.Relays.name = lambda *_: names
    connect = relays.HTTPConnection
    relays.HTTPConnection = lambda host, _, **options: connect("127.0.0.1", int(host.split(":")[1]) + 2, **options)
    world = make(THREE)
    hosts = world.folder / "hosts"
    four, six = ("".join(f"{address} r{n}.harbor.test\n" for n in range(3)) for address in ["127.0.0.1", "2001:db8::1"])
    hosts.write_text(four)
    # Only this check's own mount namespace sees these.
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)
    subprocess.run("mount -t tmpfs tmpfs /run".split(), check=True)
    (ana,) = world.start().enrol("ana")
    group, wire = ana.create("quay"), Link(ana, 80)
    subprocess.run([*wire.inside, *f"ip addr add 2001:db8::2/64 dev {wire.names[1]} nodad".split()], check=True)
    four = four.replace("127.0.0.1", "10.93.1.1")
    for has_six, drops_tcp, only in [(False, True, ""), (False, False, "quic"), (True, False, ""), (True, True, ""), (True, False, "quic")]:
        hosts.write_text(six * has_six + four)
        wire.drops = lambda _, it: it[0] >> 4 == 6 or (drops_tcp and it[9] == 6)
        ana.clock.environment["HAWSER_TRANSPORT"] = only
        answer = ana.run("send", group, "hello", timeout=60)
        name = f"silent IPv6: {has_six}, TCP dropped: {drops_tcp}, HAWSER_TRANSPORT={only}"
        expect("D138", f"{'' if has_six and (drops_tcp or only) else 'control, '}{name}: a send is saved", answer.code == 0, answer)


main(dual_stack)
