# The pacman script fails for another database in a service

State: fixed

**Found by** a model, reading the script.

**How it showed** `pacman -Sy --dbpath DIR` as root with no `HOME`, as under systemd, failed with "no folder for this client's state".

**Cause** The fix for bug 90 pins another database with the user's own state folder, since `checkupdates` only pretends to be root.

**Fix** With no home, the script uses the system's state folder. A state folder that can't be made now gets a message that names `--state`, which is
what dnf shows to a user with no home.

**Test** `TestPacmanRefreshesAnotherDatabaseForAServiceWithNoHome`. Seen to fail without the fix.

**Cost** None.

**For the changelog** None: 0.4.0 didn't have it.
