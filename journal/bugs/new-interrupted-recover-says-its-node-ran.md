# The rerun of an interrupted `recover` names only a way that loses versions

State: fixed

**Found by** a model's independent test of the operator's tools.

**How it showed** `recover` was killed after it had replaced the log, and the old origin then acknowledged a version. The rerun rightly refused, but said that the first one's node had run, and only `--up-to` got past.
Started in that state, the node advised an empty folder.

**Cause** A log that `recover` has written looks the same whether or not its node has run, and the messages allowed for one case only.

**Fix** The refusal also names the way that keeps the version: to recover on the node that has it, with `--abandon-list`. The node says to run an interrupted recovery again.

**Test** `TestTheRerunOfAnInterruptedRecoveryNamesTheWayThatKeepsALaterVersion` sets up what the kill leaves, and follows the advice. The tester's script, which does kill `recover`, passes.

**Cost** None.

**For the changelog** Nothing.
