"""The set-up of audit/bugs/releases, with `cluster.list_lifetime_s` left unset, as it is by default.

Run the scripts from the project's root: python3 SCRIPT BIN_DIR [CASE...]
"""

import importlib.util

spec = importlib.util.spec_from_file_location("releases", "audit/bugs/releases/common.py")
releases = importlib.util.module_from_spec(spec)
spec.loader.exec_module(releases)
globals().update({name: it for name, it in vars(releases).items() if not name.startswith("_")})
releases.kit.audit_relays.has_list_lifetimes = lambda _: False


def snapshot(nodes, name):
    """Copies running relays' disks as of one moment."""
    for node in nodes:
        node.process.send_signal(releases.signal.SIGSTOP)
    releases.time.sleep(0.05)
    releases.copy_disks(nodes, name)
    for node in nodes:
        node.process.send_signal(releases.signal.SIGCONT)


def power_cut(world):
    for node in world.nodes:
        node.kill()
    releases.reboot()


def start(*nodes):
    for node in nodes:
        node.start()
    releases.wait_until(lambda: all(it.get("/healthz") is not None for it in nodes), "the relays start")


def certify(world, regions):
    named = world.relays.name(regions)
    world.order("certify", *map(",".join, named))
    new = [releases.kit.audit_relays.Relay(releases.kit.HAWSER, world.federation, name, host) for name, _, host in named]
    world.nodes.extend(new)
    for node in world.nodes:
        node.clock.set(world.day)
        releases.far_apart(node)
    start(*new)
    return new


def warns(world):
    answer = world.admin("status")
    return "count-nodes" in answer.out + answer.error
