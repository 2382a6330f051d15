# A wrong `found` or vouch starts a second history

State: partly fixed (not where nothing speaks against the word)

**Found by** a model that read 0.6.0's journal.

**How it showed.** With the disks unmounted, `slipway found` founded the origin again. On the first day so did any admin command that used a backup of `init`'s files.

**Cause.** Neither looked at what the admin's machine already knew.

**Fix.** If the state folder has a root of the repository, a command deletes the token, and `found` only waits for a leader. Dropping the token altogether would break every script that follows the manual.

A vouch is not checked against the state folder: an honest follower may lack the newest version. After a wrong one, publishing stops as soon as a mirror or a publisher shows a later version. A false word with no witness can't be caught, since the nodes then have exactly what they would have if it were true.

**Test.** `TestNobodyWhoHasSeenAVersionFoundsTheOriginAgain`.

**Cost.** To start a repository afresh, run `init` again.

**A second reading,** by a model that wrote none of this: it holds where there is no witness at all. But `found` consults only the state folder, so on a new machine it gives the word though a mirror in `repo.toml` has versions.

That was then reproduced on three real nodes, and fixed. `found` and the token first ask every mirror in `repo.toml`, for up to 5 s. If one shows a signed root or a later key list, no word is given.
`TestAnOriginIsNotFoundedAgainWhileAMirrorInRepoTomlHasAVersion` fails without that. A new repository lists no mirrors, so it waits for none.
`TestKnownAnOriginIsNotFoundedAgainWithNoWitness` shows what remains.
