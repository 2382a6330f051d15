# Many jobs' keys stop every `revoke`

State: fixed

**Found by** a model that compared the limits of the state with those of the replies.

**How it showed.** Past about 60,000 keys, `grants` and `revoke` exited 1, so any publisher could make all keys irrevocable.

**Cause.** Both read all grants in one reply of at most 16 MiB.

**Fix.** `revoke` asks for one name, and lists come in pages.

**Test.** `TestKeysCanBeListedAndRevokedThoughNoReplyHoldsThemAll`

**Cost.** One more call for a list.
