# pacman gets a stale mirror's signature

State: fixed

**Found by** a model that compared the redirector with what the real tools send.

**How it showed.** After packages were signed again, pacman got the old signature from a mirror that was behind, and refused the package.

**Cause.** It asks for the `.sig` where it was redirected to, and a mirror was chosen by the package's bytes alone.

**Fix.** By a model. For pacman a mirror's own version will do only if the `.sig` is the same there, or missing in both.

**Test.** `TestPacmanIsSentOnlyWhereThePackageHasItsSignature`, seen to fail without the fix.

**Cost.** Up to two more lookups in memory for each of pacman's packages.
