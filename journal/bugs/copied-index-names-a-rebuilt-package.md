# A copied index names a rebuilt package

State: fixed

**Found by** a model that tested the latest fixes.

**How it showed.** `cp --version` restored an index with a package's old hash, and exited 0.

**Cause.** A copy's lists were searched only for deleted packages.

**Fix.** They are searched for replaced ones too.

**Test.** `named_old_hash.txt`. The tester's script passes.

**Cost.** None.
