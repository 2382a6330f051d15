# member add undoes a longer retention

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** Versions expired early once the configs had been handed out again.

**Cause.** It rewrote the admin's copies, which never had the edit.

**Fix.** It writes the longer of the file's retention and the cluster's.

**Test.** `TestMemberAddKeepsARetentionThatWasRaisedOnTheNodes`

**Cost.** None.
