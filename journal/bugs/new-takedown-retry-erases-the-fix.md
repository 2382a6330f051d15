# A takedown's own retry erases the mended file

State: fixed

**Found by** a model's independent test.

**How it showed** The reply to a takedown was lost, and the mended file was published meanwhile. The command's retry took that down too, and exited 0.

**Cause** Each attempt looked the path up in the newest version.

**Fix** The command first asks for the head, and names that version in every attempt. If it gives up, it says which `--version` to repeat it with.

**Test** `TestATakedownThatIsRetriedKeepsToTheVersionThatItBeganWith`, seen to fail without the fix. The finder's script passes.

**Cost** One more call, and a new field in its reply. With a leader or a command of 0.4.0 the fault remains, unless `--version` is given.

**For the changelog** If its reply was lost, `takedown` could erase a mended file that had been published meanwhile.
