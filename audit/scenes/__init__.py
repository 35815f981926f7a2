"""Each scene's `play(port, relays, draw)` has real command-line clients meet one kind of trouble.

It is given five relays that have not started, unless its `REGIONS` says otherwise. `SHOWS` names the
events without which it has shown nothing.
"""

from . import backups, blackbox, expiry, files, resize, revocation, storm, upkeep

SCENES = {it.__name__.split(".")[1]: it for it in (blackbox, expiry, resize, files, revocation, backups, storm, upkeep)}
