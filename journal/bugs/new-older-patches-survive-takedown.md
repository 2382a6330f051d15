# A mirror's older patches survive a takedown

State: fixed

**Found by** a model reading the code of 0.4.0.

**How it showed** It was not seen in a run. A mirror could keep, and give, the patch that added a taken-down file, if that version had expired at the origin.

**Cause** An order names the versions that added the file only among those that the origin retains.

**Fix** An order also covers every patch below its lowest version.

**Test** `TestAnOrderCoversThePatchesThatTheOriginCouldNotSearch`, seen to fail with the rule of 0.4.0.

**Cost** A takedown deletes those patches everywhere, so a mirror that is that far behind fetches whole objects.

**For the changelog** A takedown also erases older patches on mirrors that may hold the file.
