# A queued push whose key is late takes the link from the sync

State: fixed

**Found by** a model that repeated `TestAMirrorSkipsThePushesThatItsLinkCannotCarry`. After its first cause was mended it still failed, in 1 run of 33. No release had this code.

**How it showed.** On a link too slow for a burst, five versions took 5.1 to 6.8 s, where the worst is otherwise 4.2.

**Cause.** A sync that is behind gives up an earlier version's large bundle, and closes its lanes. But it looked only at bundles whose key it had. This one's key was over a second behind its first shreds.
So the sync began to ask with the lanes still full, and shared the link with them for 4 s.

**Fix.** When it begins to ask, it also gives up such a bundle that is still sealed.

**Test.** `TestASyncThatIsBehindGivesUpAnEarlierBundleWhoseKeyIsLate`, seen to fail without the fix. The first test then passed 114 of 114, three of them by the new path.

**Cost.** That mirror's followers lose the rest of the bundle from it, as they do when its key is known.

**What is left.** With one version's key withheld altogether, half of 18 runs still took 6 to 6.8 s. The new path didn't run in those, probably as the bundle was whole by then. That wasn't traced.
