# An old entry of a lifted file breaks off, and doesn't give 451

State: fixed

**Found by** a model's independent test of the fixes for bugs 1, 2 and 62.

**How it showed** With only some of the file's chunks back in the store, HTTP began a 200 and cut it short.

**Cause** The server asked the orders only if the chunk list or the first chunk was missing. The recount made that state common, but a half-done upload leads to
it too.

**Fix** Such an entry is given only while its chunk list is sealed.

**Test** `TestAnOldEntryWhoseFileIsPartlyBackGives451`, seen to fail without the fix. The finder's script passes.

**Cost** None.

**For the changelog** While a file was being published again after a lift, its old entries could break off in place of giving 451.
