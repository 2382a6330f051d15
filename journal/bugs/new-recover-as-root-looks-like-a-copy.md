# After `recover` by root, a node takes its folder for a copy

State: fixed

**Found by** a model's independent test of the fix for [bug 25](025-one-node-backup-reuses-numbers.md), which caused it.

**How it showed** Root ran `recover` with a umask of 077. The node, which ran as another user, then said that its folder was a copy and needed `recover`.

**Cause** Only root could read the new `log/original`, and one that can't be read counts as a copy's.

**Fix** The file's mode is set whatever the umask. It holds nothing secret.

**Test** `TestAnyUserCanReadAnIdentityWhateverTheUmask`, seen to fail without the fix. The tester's script passes.

**Cost** None. The file is not synced, so on Btrfs a power cut just after a vouch can ask for that vouch again. Nothing is lost by that.

**For the changelog** Nothing: no release had it.
