# The origin never repairs from a mirror that has the file

State: fixed

**Found by** a model's review of 0.5.0's known issues.

**How it showed** A file rotted on a one-node origin, which gave 503 for it while a listed mirror had a sound copy.

**Cause** A node asked only the other nodes.

**Fix** What they don't give is asked of eight mirrors, drawn anew at each try. That also holds for a node that can't be proven without a version. A mirror's refusal never counts towards
"no member has this", and mirrors aren't asked for whole versions while members are merely down. `status` gives the age of each node's last scrub.

Mirrors don't have the permanent record. A node that has lost its whole store has lost the signed list too, and knows only its config's mirrors.

**Test** `TestAFileThatRotsOnEveryNodeIsRepairedFromAMirror` and `TestNodesThatHaveAllLostTheirStoresAreProvenFromAMirror`, seen to fail without the fix.

**Cost** An object that nobody has is asked of eight mirrors every 15 s. They learn its hash.
