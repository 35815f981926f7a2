"""Each scene's `play(port, relays, draw)` has real command-line clients meet one kind of trouble.

It is given five relays that have not started, unless its `REGIONS` says otherwise. `SHOWS` names the
events without which it has shown nothing.
"""

from . import additions, backups, blackbox, expiry, files, parting, quota, readiness, resize, revocation, storm, upkeep

ALL = blackbox, expiry, resize, files, revocation, backups, storm, upkeep, additions, readiness, quota, parting
SCENES = {it.__name__.split(".")[1]: it for it in ALL}
