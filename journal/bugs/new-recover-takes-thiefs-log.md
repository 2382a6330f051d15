# `recover --up-to N --without THIEF` starts from the thief's log

State: fixed

**Found by** a model's independent test of the operator's tools. 0.4.0 also takes the best log, whoever has it.

**How it showed** A thief ran a copy of a node, with a higher term. The manual's drill exited 0, and the new key signed the thief's version 4 as the head. The real 3 and 4 were dropped, and
the thief's takedown erased the origin's own copy. Before that, `recover` advised recovering at the thief's address, since the mirrors had the thief's list.

**Cause** `--without` only skipped the checks that a node is stopped. Its log still took part in the choice.

**Fix** With `--up-to`, a node that is given up is never asked for its log, and none of its roots up to that number is taken (`admin/thief.go`). Its orders are asked about, as any server's are.
A node that gives a log, and that only a mirror list names, makes `recover` refuse, so the operator needn't know of the thief's address.

**Test** `TestARecoveryTakesNeitherLogNorVersionsFromAThiefsOrigin`, seen to fail without the fix. The tester's script passes, with the takedown too, once its thief has its own folder for `admin.key`.

**Cost** With `--up-to`, a true member that neither `repo.toml` nor a known node's log names must be added to `repo.toml`. A true one that is given up isn't read though it answers.

**For the changelog** `recover --up-to` uses no log of a node that is named with `--without`, or that only a mirror list names.
