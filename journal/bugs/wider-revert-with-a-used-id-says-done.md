# A wider revert under a used id exits 0 and reverts nothing

State: fixed

**Found by** a model that tested the core under load.

**How it showed.** After `revert N --prefix a --id X`, `revert N --id X` printed the first one's version.

**Cause.** A revert's digest had neither its folder nor its command, and a differing digest was forgiven.

**Fix.** It has both, and another revert under that id exits 10.

**Test.** `rerun.txt`.

**Cost.** Two fields in the request.
