# The curl recipe hangs on a frozen mirror

State: fixed

**Found by** a model's independent test of the readers.

**How it showed** With the first mirror stopped in mid-download, the recipe still waited after 200 s, beside a sound origin.

**Cause** curl has no read timeout by default, and wget's is 15 minutes.

**Fix** Both recipes give up after a minute of silence. wget can't be told to stop at its first failure, so it waits that long for each file that it
has listed.

**Test** `TestARecipeLeavesASilentServer`. Seen to fail without the fix.

**Cost** None.
