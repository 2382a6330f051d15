# 34. The tar recipe publishes what a failed tar wrote

State: fixed

**Found by** a model that tried other systems' public bug reports on 0.4.0.

**How it showed** tar couldn't read a package and still ended its archive properly. The index was published without it.

**Cause** A pipe doesn't carry its writer's exit status, and nothing in the stream shows the failure.

**Fix** The recipe writes the tar to a file, and publishes only if tar exits 0.

**Test** `tar_recipe.txt` runs the manual's own line with a tar that fails. The case piped-tar-that-failed passes with the new line.

**Cost** Room for the tar.

**For the changelog** Replace `tar -c . | slipway publish --tar -` by `tar -cf out.tar . && slipway publish --tar out.tar`.
