# Bugs

A page for each bug: who found it, how it showed, its cause, the fix, its test and what it cost. The testers and the developers are all models.
A "case" is a tester's script that shows the bug on the real programs. A test that ends in `testbug.Known` is expected to fail, and fails the suite once it passes.

## Known in 0.4.0

A number with several causes has a page for each.

| Bug | State |
|---|---|
| [1. A file that is published again after a lift is freed](001-republished-file-freed.md) | fixed |
| [2. A takedown erases objects that something else needs](002-takedown-erases-needed-objects.md) | fixed on servers of this release; one that runs 0.4.0 can still do it |
| [3. An old data folder keeps a mark of its own](003-old-folder-keeps-its-mark.md) | fixed |
| [4. A checkout through a repointed link mixes two versions](004-checkout-through-repointed-link.md) | fixed |
| [5. `--sync --overwrite` undoes publishes in an excluded folder](005-sync-overwrite-undoes-excluded.md) | fixed |
| [6. `checkout` deletes ignored local files](006-checkout-deletes-ignored.md) | fixed |
| [7. Removing a folder deletes the excluded paths in it](007-excluded-deleted-with-parent.md) | fixed |
| [8. `TREE --delete X --base N` rolls back other people's changes](008-delete-with-base-rolls-back.md) | fixed |
| [9. An adopted copy brings deleted files back](009-adopted-copy-restores-deleted.md) | fixed |
| [10. A working copy forgets its prefix](010-copy-forgets-prefix.md) | fixed |
| [11. An edit is never published](011-edit-never-published.md) | fixed |
| [12. A new command is taken for a retry](012-new-command-taken-for-retry.md) | fixed |
| [13. A retry lands twice](013-retry-lands-twice.md) | fixed |
| [14. After one restart, `member vouch` accepts a damaged log](014-vouch-accepts-damaged-log.md) | fixed |
| [15. A witness testifies to an old disk after a vouch](015-witness-proves-old-disk.md) | fixed |
| [16. `recover` keeps a damaged file, and fences the survivor that has it whole](016-recover-keeps-damaged-file.md) | fixed |
| [17. `recover` silently misses versions that a running mirror has](017-recover-misses-mirrors-versions.md) | fixed |
| [18. `recover` on an old backup neither asks nor fences today's members](018-recover-skips-newer-members.md) | fixed |
| [19. A rehearsed or abandoned `recover` blocks `rotate`, and makes the next one drop versions](019-abandoned-recovery.md) | fixed |
| [20. `recover` takes its irreversible step while a member that has more is only silent](020-recover-ignores-silent-member.md) | fixed |
| [21. A `recover` that refuses has already erased files](021-failed-recover-erases-files.md) | fixed |
| [22. Nodes that `recover` left behind go on acknowledging](022-left-behind-nodes.md) | partly fixed |
| [23. A node with another history counts as a follower, and can lead](023-forked-node-counts.md) | fixed |
| [24. A founder on an empty or old disk starts a second history](024-founder-starts-second-history.md) | fixed |
| [25. A one-node origin on a backup uses numbers again](025-one-node-backup-reuses-numbers.md) | fixed (unless `trust_own_disk` is set) |
| [26. A mark that was restored with its log proves an old disk](026-mark-restored-with-log.md) | partly fixed |
| [27. A publish is acknowledged over a rotten chunk](027-publish-acknowledged-over-rot.md) | fixed |
| [28. `verify` passes a backup that can't be used, and a hard-linked backup is spoilt](028-verify-passes-unusable-backup.md) | fixed |
| [29. Versions expire early](029-versions-expire-early.md) | fixed |
| [30. After `recover`, an acknowledged version's number reads as expired](030-acknowledged-number-lost.md) | partly fixed (when nobody at hand has the signed root) |
| [31. A failed read in the mount is an empty or cut file](031-mount-failed-read.md) | fixed |
| [32. The rclone recipe deletes most of a good copy](032-rclone-recipe.md) | fixed |
| [33. The curl and wget recipes replace a good copy with something else](033-curl-and-wget-recipes.md) | fixed |
| [34. The tar recipe publishes what a failed tar wrote](034-piped-tar-that-failed.md) | fixed |
| [35. A server offers a version whose packs are lost](035-version-offered-with-lost-packs.md) | fixed |
| [36. A mirror offers a version with a hole, after the order that made it is gone](036-hole-after-order-has-gone.md) | fixed |
| [37. What passed `--check` is not what is published](037-check-is-not-what-lands.md) | fixed |
| [38. `publish TREE --base` ignores the record and its lock](038-base-publish-ignores-record.md) | fixed |
| [39. `revert --to` misses a change that lands meanwhile](039-revert-to-misses-concurrent.md) | fixed |
| [40. A checkout after a recovery hides a lost deletion](040-checkout-after-recover.md) | fixed |
| [40. A publish under way skips the comparison after a recovery](040-publish-waits-through-recover.md) | fixed |
| [41. A deletion or revert through a symlink does nothing](041-undo-through-symlink.md) | fixed |
| [42. `revert --run` drops what it writes to an ignored path](042-revert-run-drops-ignored.md) | fixed |
| [43. Deletions are dropped with exit 0](043-deletions-dropped.md) | fixed |
| [44. After `recover`, stock tools keep the index of a lost version](044-recover-leaves-stock-index.md) | fixed; apt with a plain URL [now gets an error](plain-apt-keeps-a-lost-release.md) |
| [44. A `Release` date or a path's time goes back](044-times-go-back.md) | fixed, with [a later fix](new-relinked-folder-hides-older-release.md) for one layout of symlinks |
| [45. Ignore patterns differ from git's](045-ignore-differs-from-git.md) | fixed |
| [46. After `recover`, an `--id` lands twice](046-id-lands-twice-after-recover.md) | fixed, except for an id that no surviving log or checkpoint has, for which no fix is possible |
| [47. After `recover`, the record blames the wrong publisher](047-record-blames-wrong-publisher.md) | fixed |
| [48. A mirror that ran `--once` calls live versions expired](048-once-mirror-says-expired.md) | fixed |
| [49. `pin --write` can race to a lower version](049-pin-write-race.md) | fixed |
| [50. A restored mirror offers an older version](050-restored-mirror-goes-back.md) | fixed, with [a later fix](restored-mirror-believes-a-stale-peer.md) for an origin that is down |
| [51. 0.3.0 goes below the floor that a later release stored](051-old-release-ignores-floor.md) | fixed |
| [52. `get` exits 0 without a named file, or with one name's bytes under another](052-get-wrong-success.md) | fixed |
| [53. `fs.Glob` takes an outage for no matches](053-glob-hides-outage.md) | fixed |
| [54. An unpinned URL splices a file, keeps a dropped `InRelease`, or gives a new connection an old version](054-unpinned-wrong-answers.md) | fixed |
| [55. `log` leaves out retained versions, and `log --all --path` a takedown](055-log-omits-versions.md) | fixed |
| [56. `--dry-run` lists paths that won't change](056-dry-run-lists-unchanged.md) | fixed |
| [57. One wrong clock leaves every later time in the future](057-clock-jump-stays-in-stamps.md) | fixed |
| [58. A conflict on very long paths says "try again"](058-long-conflict-exits-6.md) | fixed (the other cases of 58 have their own entries) |
| [58. A revert that can never work says "try again"](058-revert-says-try-again.md) | fixed |
| [58. A taken-down file says "try again"](058-takedown-says-unavailable.md) | fixed (the other cases of 58 have their own entries) |
| [59. A publisher lands a false SHA-256](059-false-hash-lands.md) | fixed |
| [60. `recover` brings a revoked key back](060-recover-restores-revoked-key.md) | partly fixed (a revocation that reached no mirror, whose note is lost, and after which nothing that survives moved on) |
| [61. The mount serves a taken-down file](061-mount-serves-taken-down.md) | fixed |
| [62. Some taken-down bytes are never erased](062-erasure-never-finishes.md) | fixed |
| [62. Servers give taken-down bytes by hash](062-taken-down-bytes-by-hash.md) | fixed |
| [63. An origin node goes on giving a taken-down file](063-origin-node-serves-taken-down.md) | fixed (the restarted mirror has its own entry) |
| [63. A restarted mirror gives a taken-down file](063-restarted-mirror-serves.md) | fixed |
| [64. `recover` drops takedown orders](064-recover-drops-takedowns.md) | partly fixed (an order that no log, server or copy at hand has) |
| [65. Taken-down bytes stay on disk](065-taken-down-bytes-stay-on-disk.md) | fixed |
| [66. One mirror's URL wedges every client's pinned list](066-pin-list-wedged.md) | fixed |
| [67. Anonymous slow readers take a server past its memory](067-slow-readers-eat-memory.md) | fixed |
| [68. A tar's ignored members are uploaded](068-ignored-tar-member-uploaded.md) | fixed |
| [69. Slipway's own keys can be published](069-secret-guard-holes.md) | partly fixed |
| [70. A removed node is still believed, and can get the new online key](070-removed-node-is-trusted.md) | fixed |
| [71. A false takedown outlasts `rotate`, and a false serial blocks real orders](071-false-takedown-outlasts-rotate.md) | fixed |
| [72. A mirror can redirect origin nodes to their own loopback](072-mirror-redirects-origin.md) | fixed |
| [73. A publish that is refused in the log strands every node that must replay it](073-refused-entry-strands-follower.md) | fixed |
| [74. After a planned shutdown, a majority on its own disks can't publish](074-planned-shutdown-stalls.md) | fixed |
| [75. A follower whose disk fills never frees expired versions](075-full-follower-never-frees.md) | fixed |
| [76. A node whose store hangs or fails keeps or takes the lead](076-hung-store-keeps-lead.md) | fixed |
| [77. An entry that no majority can fetch blocks the log](077-unfetchable-entry-blocks-log.md) | partly fixed |
| [78. A mirror that filled its disk stays stuck](078-full-mirror-stays-stuck.md) | fixed |
| [79. A mirror keeps retrying a target that nobody has](079-unfetchable-target.md) | fixed |
| [80. A killed mount can't die, and hangs its readers](080-killed-mount-hangs.md) | fixed |
| [81. Starved mirrors flood the origin](081-starved-fleet-floods-origin.md) | partly fixed (not with fewer than eight working relays, nor until nine upgraded mirrors are starved at one node, nor at a fleet's very first start) |
| [82. One publisher crashes the leader with a nested chunk list](082-nested-list-crashes-leader.md) | fixed |
| [82. One publisher exhausts the leader's memory](082-publisher-exhausts-leaders-memory.md) | fixed (the crash on a nested list has its own entry) |
| [83. One publisher stops or fails the others](083-publisher-stops-others.md) | fixed |
| [84. `member remove` counts a stuck follower, and publishing stops](084-remove-counts-stuck-follower.md) | fixed |
| [85. Expiry stalls a leader with a slow disk](085-expiry-stalls-slow-leader.md) | fixed |
| [86. Many long messages keep a new node from joining](086-long-messages-block-new-node.md) | fixed |
| [87. The configs or credentials that an admin command leaves don't work](087-configs-after-admin-commands.md) | fixed |
| [88. A server can't start after one bad sector, or sync after losing its index folder](088-bad-sector-or-lost-index.md) | fixed |
| [89. An excluded path stops a checkout or a sync](089-stuck-on-excluded-path.md) | fixed |
| [90. Installs get 404 or 410 though live servers have the packages](090-installs-fail.md) | fixed |
| [91. A read fails though a live server has the file](091-read-fails-with-live-server.md) | partly fixed (a mirror that skipped the version can't give a file whose folder changed) |
| [92. One mirror or host holds up or bloats the others](092-one-server-holds-up-others.md) | fixed |
| [93. A piped publish fails when the leader dies](093-pipe-fails-with-leader.md) | fixed |
| [94. A page of the record passes 16 MiB](094-record-page-too-large.md) | fixed (`rotate` has its own entry) |
| [94. A reply past 16 MiB breaks `rotate` for good](094-rotate-fails-after-548.md) | fixed |
| [95. Publishing waits after a restart: the mark's file was deleted, or two members never started](095-publishing-waits-after-restart.md) | fixed |
| [96. Mirrors ignore `origin_urls`, and look up a host named `https`](096-mirrors-ignore-origin-urls.md) | fixed |
| [97. `takedown` sometimes exits 6 beside a publish](097-takedown-fails-beside-a-publish.md) | fixed |
| [98. A key held to a prefix is denied its own changes](098-held-key-denied.md) | fixed |
| [99. Three departures from HTTP](099-http-departures.md) | fixed (the other cases of 99 have their own entries) |
| [99. Opening a named pipe ignores a signal](099-named-pipe-ignores-signal.md) | fixed |
| [99. A read-only disk stops serving, and an old `--id` is refused](099-read-only-disk-and-old-id.md) | fixed (ids that an earlier release or a recovery without the log had forgotten are still refused) |
| [100. Every origin node had complied, and still had the bytes in a pack](100-complied-with-bytes-in-a-pack.md) | fixed |
| [101. `recover` on a member that was added seconds earlier strands every mirror](101-recover-on-new-member-strands-mirrors.md) | fixed |
| [102. `status` shows a stuck origin node as sound](102-status-hides-stuck-node.md) | fixed |
| [103. `--unpinned /debian=repo` also opens the rest of the tree](103-alias-opens-the-tree.md) | fixed |
| [104. `--https-only` uses a plain mirror](104-https-only.md) | fixed |
| [105. With the origin down, a new mirror doesn't sync from those in `repo.toml`](105-new-mirror-without-origin.md) | fixed |
| [106. A leader with a slow disk keeps the lead](106-slow-leader-keeps-lead.md) | fixed |
| [107. Publishes exit 1 under a minority's faults](107-publishes-exit-1.md) | fixed, if this was its cause: the first sighting's messages were not kept |
| [108. `--once` overruns its timeout, and a seed that vanishes stops the first copy](108-once-timeout-and-vanished-seed.md) | fixed |
| [109. A state folder that fills after the save gives exit 8](109-full-state-folder-exits-8.md) | fixed, but for copy-on-write file systems and a folder with no room for a reserve |
| [110. A mirror lacks a version for more than 10 s](110-mirror-lacks-a-version-for-too-long.md) | partly fixed (a wait of 20 to 80 s remains when more than eight relays keep requests waiting and give nobody anything, or all freeze in the middle of a change) |
| [111. Publishes were unfinished on 1 Mbit/s when a run ended](111-unfinished-on-slow-links.md) | only slow |
| [112. `slow outlast` and `slow first-copy` miss their limits on some seeds](112-slow-scenarios-miss-their-targets.md) | only slow |
| [113. Anyone can ask as a mirror, and readers behind a proxy can slow publishing](113-anyone-can-ask-as-a-mirror.md) | partly fixed (a false claim still goes ahead of readers, since a mirror with no key must; a proxy still needs `upload_limit`) |
| [114. Clean-up passes `--disk-limit`, and a full Btrfs volume can stay full](114-full-disks.md) | partly fixed |
| [115. The leader's memory grows with retained versions, and slow peers can hold a fast mirror](115-memory-and-slow-peers.md) | only costly and slow |

## Found while those were fixed

Some were in 0.4.0, and some came from a fix.

| Bug | State |
|---|---|
| [Two abandoned recoveries stop the node of the third](new-abandoned-fence-stops-recovered-node.md) | fixed |
| [The node of an abandoned recovery is never stopped](new-abandoned-recovery-node-never-fenced.md) | fixed |
| [A takedown on a restored origin erases the admin's copy of an earlier one](new-admins-copy-loses-order.md) | fixed |
| [A cluster that starts whole on old disks asks no mirror](new-all-on-old-disks-ask-no-mirror.md) | fixed |
| [A cluster that starts whole on old disks forgets a takedown](new-all-on-old-disks-forget-takedown.md) | fixed |
| [A file with an allowed key stops other copies' publishes](new-allowed-key-blocks-other-copies.md) | fixed |
| [An `apt-get update` of another source moves the pin](new-apt-partial-update-moves-pin.md) | fixed, but for 0.5.0's recipe |
| [A one-node origin on a backup forgets a takedown](new-backup-forgets-takedown.md) | fixed |
| [`recover` counts a backup's log as a vote](new-backups-log-counts-as-vote.md) | fixed |
| [One highly compressed member ends the search for keys](new-bomb-ends-key-search.md) | fixed |
| [A patch whose upload broke off outlasted a takedown](new-broken-off-patch-survives-takedown.md) | fixed (pieces that nothing ties to the order stay until their upload's lease ends, and since 0.6.0 [the report says `pending`](../refs.md#complied) until then) |
| [Frequent publishes keep a full mirror from trying an older version](new-busy-origin-defeats-mirrors-trial.md) | fixed |
| [A change of case deletes published files through a disk that ignores case](new-case-rename-deletes-published.md) | fixed |
| [A change of case is half checked out](new-case-rename-half-checked-out.md) | fixed |
| [`--check` conflicts with an excluded folder](new-check-conflicts-with-excluded.md) | fixed |
| [A checkout writes into a folder whose case was changed locally](new-checkout-merges-into-recased-folder.md) | fixed |
| [A copy on a disk that keeps no modes publishes every file as executable](new-checkout-on-exfat-publishes-modes.md) | fixed |
| [`checkout` undoes the deletion of a copy's last files](new-checkout-refills-emptied-copy.md) | fixed (in the manual) |
| [A checkout fails while another copy is being published](new-checkout-waits-for-other-copy.md) | fixed |
| [A change of mode with a new `--id` is refused after a recovery](new-chmod-with-id-refused-after-recover.md) | fixed |
| [A closed store stays locked while a child process starts](new-closed-store-stays-locked.md) | fixed |
| [A contained file's takedown strands mirrors on 0.4.0](new-contained-takedown-strands-old-mirror.md) | fixed |
| [A working copy forgets which run was interrupted](new-copy-forgets-which-run-was-interrupted.md) | fixed |
| [The curl recipe hangs on a frozen mirror](new-curl-recipe-hangs-on-frozen-mirror.md) | fixed |
| [A node whose catalog was cut calls retained versions expired](new-cut-catalog-expires-retained-version.md) | fixed |
| [A version that `rotate` cut off can't be copied once its number is used again](new-cut-off-copy-advice-fails.md) | fixed |
| [A follower that is cut off swallows a session's holds](new-cut-off-follower-swallows-holds.md) | fixed |
| [A mirror serves a retired key's versions under numbers that the new key has used](new-cut-off-version-served-under-reused-number.md) | fixed |
| [`recover` on a damaged log drops acts from the record unasked](new-damaged-log-drops-record.md) | fixed |
| [A dead relay has the origin ration mirrors of 0.4.0](new-dead-relay-rations-old-mirrors.md) | fixed |
| [A delayed copy of `revoke` ends the name's next grant](new-delayed-revoke-ends-next-grant.md) | fixed (but for a leader or an admin on 0.4.0) |
| [`--delete` does nothing if the source still has the file, and nor does a revert with a mistyped prefix](new-delete-undone-by-source.md) | fixed |
| [A deleted folder that holds an ignored file is published again](new-deleted-folder-comes-back-empty.md) | fixed |
| [`--discard` dates a file 1970](new-discard-dates-file-1970.md) | fixed |
| [A discard leaves a deletion under an ignored folder](new-discard-leaves-deletion-under-ignored-folder.md) | fixed |
| [`--discard` through a symlink keeps the edit](new-discard-through-symlink-keeps-edit.md) | fixed |
| [dnf takes one release's index for another's](new-dnf-cache-shared-between-paths.md) | fixed |
| [`dnf search` answers from an old index, and can mix two versions](new-dnf-search-keeps-old-index.md) | fixed |
| [One dripping mirror holds a read up beside a healthy origin](new-dripping-mirror-sets-its-own-deadline.md) | fixed (a mirror that sends over 64 kB/s keeps its readers, which spares the origin) |
| [`recover` suggests giving up a version where keeping a takedown would do](new-dropped-takedown-misleads-recover.md) | fixed |
| [`recover --dry-run` passes with a root key on a read-only medium](new-dry-run-passes-read-only-key.md) | fixed |
| [`recover --dry-run` refuses at random beside a working origin](new-dry-run-refuses-beside-working-origin.md) | fixed |
| [`mirror --dry-run` understates the disk](new-dry-run-understates-disk.md) | fixed |
| [An edit after an interrupted checkout can drop an acknowledged change](new-edit-after-failed-checkout-drops-change.md) | fixed |
| [A peer on an empty disk keeps a starting node from asking its mirrors](new-empty-peer-hides-takedown.md) | fixed for a node that starts (one that is cut off while it runs goes on serving) |
| [A publish with nothing to change prints someone else's number](new-empty-publish-prints-head.md) | fixed (in the manual; the program does as promised) |
| [Leaving a lost file out ends the guard after a recovery](new-exclude-ends-recovery-guard.md) | fixed |
| [`--exclude out/db/` excludes nothing](new-exclude-spelled-from-outside-tree.md) | fixed |
| [An `init` that fails blocks the next](new-failed-init-blocks-the-next.md) | fixed |
| [A restart after failed syncs of the log leaves a node unproven](new-failed-log-syncs-void-the-mark.md) | fixed |
| [A `rotate` that once failed switches off `recover`'s check of the state folder](new-failed-rotate-hides-acknowledged-versions.md) | fixed |
| [A failed sync stops a server that has no peer from publishing](new-failed-sync-wedges-store.md) | fixed |
| [A failed volume is reported as "file exists"](new-failed-volume-says-file-exists.md) | fixed |
| [Part of a file that filled the disk outlasts its takedown](new-failed-write-survives-takedown.md) | fixed |
| [One mirror's false 410 keeps a client from a mirror that skipped its version](new-false-expiry-defeats-saved-root.md) | fixed |
| [One heartbeat from a fast clock leaves mirror lists without an order](new-fast-heartbeat-dates-lists-ahead.md) | fixed |
| [A stamp from a fast clock makes a session skip its holds](new-fast-stamp-skips-hold.md) | fixed |
| [A survivor that `recover` has stopped still votes](new-fenced-survivor-still-votes.md) | fixed |
| [A survivor that knows of a recovery tells nobody who asks](new-fenced-survivor-tells-nobody-who-asks.md) | fixed |
| [A mirror that restarts in its first copy gives a taken-down object](new-first-copy-gives-taken-down-object.md) | fixed |
| [The first `pin` after a withdrawal still lists the mirror](new-first-pin-lists-withdrawn-mirror.md) | fixed |
| [A mirror on a link that drops chases versions](new-flaky-link-chases-versions.md) | fixed |
| [A build's folder replaces a published symlink to a folder](new-folder-replaces-published-symlink.md) | fixed |
| [A folder's own ignore file stops guarding when the folder goes](new-folders-own-ignore-file-lost.md) | fixed |
| [A follower counts for a version that it knows to be damaged](new-follower-counts-over-known-damage.md) | fixed |
| [A node with another history gives a taken-down file by its hash](new-fork-gives-taken-down-by-hash.md) | fixed |
| [A node with another history spreads its takedown orders](new-fork-spreads-its-orders.md) | fixed |
| [After `recover` drops the log's own history, its ids still count as landed](new-forked-id-says-landed.md) | fixed |
| [A recovery that missed a rotation doesn't stop the old nodes](new-forked-recovery-stops-no-old-node.md) | fixed |
| [A read whose servers freeze in mid-transfer ignores `--timeout`](new-frozen-server-outlasts-timeout.md) | fixed |
| [A full mirror gives up a target that would fit](new-full-mirror-chases-newest.md) | fixed |
| [A full mirror keeps a target that never fits](new-full-mirror-keeps-target-that-never-fits.md) | fixed |
| [A full state disk stops the mount's copiers](new-full-state-stops-mounts-copiers.md) | fixed |
| [A file of a version that was given up stays newer than the recovered one](new-given-up-file-keeps-later-time.md) | fixed |
| [The patch of a given-up version survives a takedown](new-given-up-patch-survives-takedown.md) | fixed |
| [`recover` drops a version that the state folder has seen, once any server is given up](new-given-up-server-hides-acknowledged.md) | fixed |
| [`recover --up-to` gives new times only for a server's newest version](new-given-up-version-on-mirror-not-restamped.md) | fixed |
| [Mirrors serve a version that `recover` gave up, and it can't be taken down](new-given-up-version-served.md) | fixed |
| [The origin doesn't ask a mirror at an address in its own config](new-guard-hides-configured-mirror.md) | fixed |
| [Nodes that were left behind don't hear of a recovery on a private address](new-guard-hides-recovery-from-members.md) | fixed |
| [After the shutdown of a half-upgraded cluster, a majority can't start](new-half-upgraded-shutdown-stalls.md) | fixed |
| [An `--id` lands again if its revert comes after the recovery](new-id-relands-after-later-revert.md) | fixed |
| [A mount with everything cached hears of no order](new-idle-mount-misses-orders.md) | fixed |
| [An ignored folder hides the deletion of what it replaced](new-ignored-folder-hides-deletion.md) | fixed |
| [`init` accepts two origin nodes](new-init-accepts-two-origins.md) | fixed |
| [The rerun of an interrupted `recover` names only a way that loses versions](new-interrupted-recover-says-its-node-ran.md) | fixed |
| [An interrupted `up` leaves a mirror that is never granted](new-interrupted-up-never-grants-mirror.md) | fixed |
| [A published ignore file guards only if the publish deletes it](new-kept-ignore-file-guards-nothing.md) | fixed |
| [`recover --keep-takedown` keeps an order as lifted](new-kept-takedown-stays-lifted.md) | fixed |
| [A key that follows a compressed file in a zip is published](new-key-after-stored-member-published.md) | fixed |
| [Archives and diffs hide a key from the search](new-key-search-misses-members.md) | fixed |
| [A keyless mirror misses a takedown while its relays are cut off](new-keyless-mirror-misses-takedown.md) | fixed |
| [An adoption that is killed early loses its guard](new-killed-adoption-restores-deleted.md) | fixed |
| [A follower that is behind drops holds](new-lagging-follower-drops-holds.md) | fixed |
| [A healthy mirror says that its disk has gone back, at a switch](new-latest-503-at-a-switch.md) | fixed |
| [A founder on the machine that it left ignores its config](new-left-founder-ignores-its-config.md) | fixed |
| [A revoked mirror stays in clients' lists by claiming a later mirror list](new-liar-freezes-clients-mirror-list.md) | fixed |
| [A refused lift stops an origin node that runs 0.3.0](new-lift-stops-old-origin-node.md) | fixed |
| [An old entry of a lifted file breaks off, and doesn't give 451](new-lifted-file-cut-not-451.md) | fixed |
| [A listed deletion takes an excluded folder](new-listed-base-deletes-excluded-folder.md) | fixed |
| [A copy that has published only a list isn't adopted](new-listed-copy-restores-deleted.md) | fixed |
| [The retry of a listed deletion isn't taken for one](new-listed-deletion-retry-lands-twice.md) | fixed |
| [A listed deletion is dropped if its folder is listed too](new-listed-deletion-under-listed-folder-dropped.md) | fixed |
| [Two local IPv6 ranges pass as public](new-local-ipv6-passes-as-public.md) | fixed |
| [`log` leaves out versions that a lagging origin node lacks](new-log-omits-what-a-lagging-node-lacks.md) | fixed |
| [An origin node that starts alone gives a taken-down file](new-lone-node-serves-taken-down.md) | fixed |
| [A long publish is decided again with the head locked](new-long-stream-redone-under-head-lock.md) | fixed |
| [A server that loses its index during an erasure complies too soon](new-lost-index-cuts-erasure-short.md) | fixed |
| [A malformed ignore file blocks the checkout of its correction](new-malformed-ignore-file-blocks-checkout.md) | fixed |
| [Many revocations in a row freeze the mirror list](new-many-revokes-freeze-mirror-list.md) | fixed |
| [A mark of 0.4.0 proves the disk of a machine that the node has left](new-mark-of-0.4.0-proves-left-machine.md) | fixed |
| [`member add` and `recover` spoil a relative `access_log`](new-member-add-breaks-relative-access-log.md) | fixed |
| [`member remove` replaces a symlinked `repo.toml`](new-member-remove-replaces-symlinked-repo.md) | fixed |
| [Two wrong clocks of five leave every later time in the future](new-minority-clocks-stay-in-stamps.md) | fixed |
| [A mirror's hold goes to one origin node](new-mirror-holds-at-one-node.md) | fixed |
| [A mirror can redirect clients and other mirrors to their own loopback](new-mirror-redirects-clients-to-loopback.md) | fixed |
| [A mirror that has the new key list still switches to the retired key's version](new-mirror-switches-to-thiefs-version-after-rotate.md) | fixed |
| [A mirror takes another repository's origin folder](new-mirror-takes-other-repos-origin-folder.md) | fixed |
| [A list's misspelt deletion is dropped](new-misspelt-deletion-dropped.md) | fixed |
| [`--delete` of a mistyped path says nothing](new-mistyped-delete-is-silent.md) | not a fault |
| [A `--keep-takedown` that names no order is ignored](new-mistyped-keep-takedown-drops-order.md) | fixed |
| [An edit through a mapping is never published from some overlays](new-mmap-edit-lost-on-volatile-overlay.md) | fixed |
| [A mount hears of no order while its first mirror is frozen](new-mount-deaf-beside-frozen-mirror.md) | fixed |
| [A mount that is killed as it starts never ends](new-mount-killed-as-it-starts-hangs.md) | fixed |
| [A mount refuses copiers once its state folder has been tidied](new-mount-refuses-copiers-after-state-cleanup.md) | fixed |
| [The mount refuses `cp` as a script's last command](new-mount-refuses-last-command-of-script.md) | fixed |
| [Between two mounts, rsync takes its files for vanished](new-mount-stop-shows-files-as-vanished.md) | fixed |
| [A moved mirror can't be accepted once it has heard the origin](new-moved-mirror-cannot-be-accepted.md) | fixed |
| [A one-node origin that once had a peer takes a tried backup, or is locked out](new-moved-sole-voter-takes-tried-backup.md) | fixed |
| [One named mirror's false 410 makes the newest version "expired"](new-named-mirrors-410-is-believed.md) | fixed |
| [`recover` loses the ids that an upgraded mirror has, if one on 0.4.0 answers sooner](new-nearer-old-mirror-costs-the-ids.md) | fixed |
| [After a recovery, a new `--id` can never repeat a change of the versions taken from mirrors](new-new-id-refused-for-good-after-recover.md) | fixed |
| [A revert with a new `--id` is refused after a recovery](new-new-id-revert-refused-after-recover.md) | fixed |
| [An origin that has lost a takedown takes changes, and its next takedown ends the guard](new-next-takedown-hides-missed-order.md) | fixed |
| [Notes beside a symlink hide those beside the key](new-notes-beside-link-hide-others.md) | fixed |
| [An order that 0.4.0 gave for a contained file is never completed](new-old-contained-order-never-erased.md) | fixed |
| [A leader on 0.4.0 strands a node that returns from a spare machine](new-old-leader-strands-returned-node.md) | fixed |
| [A member on 0.4.0 drops the notes of lost ids](new-old-member-drops-notes-of-lost-ids.md) | fixed |
| [An origin on 0.4.0 ignores `expect`](new-old-origin-ignores-expect.md) | fixed |
| [A file with an earlier `Date:` made the origin read the whole tree](new-older-date-scans-whole-tree.md) | fixed |
| [A mirror's older patches survive a takedown](new-older-patches-survive-takedown.md) | fixed |
| [A standby that was once served stays full for good under `--once`](new-once-after-serving-stays-full.md) | fixed |
| [One lying mirror ends a client's wait for the origin](new-one-liar-ends-clients-wait.md) | fixed |
| [One failed lookup of the origin loosens the rule on addresses for good](new-origin-scope-kept-after-failed-lookup.md) | fixed |
| [A command that asks for more is taken for a retry](new-other-command-taken-for-retry.md) | fixed |
| [Using another working copy makes a checkout fail](new-other-copy-breaks-checkout.md) | fixed |
| [Another copy's damaged record stops a checkout](new-other-copys-damage-breaks-checkout.md) | fixed |
| [An outage is reported as a takedown that was lifted](new-outage-blamed-on-lifted-order.md) | fixed |
| [`--overwrite` of a file deletes the excluded paths of a folder that has replaced it](new-overwrite-of-a-leaf-deletes-excluded.md) | fixed |
| [A site's own mirror is refused for its address](new-own-lan-mirror-refused.md) | fixed |
| [With the repository in an included file, `checkupdates` never sees an update](new-pacman-nested-include-reads-system-pin.md) | fixed |
| [The pacman script fails an offline install into another root](new-pacman-offline-root-install-fails.md) | fixed |
| [`pacman --config` with another database moves the system's pin](new-pacman-other-config-moves-main-pin.md) | fixed |
| [The pacman recipe never makes its first pin](new-pacman-recipe-never-starts.md) | fixed |
| [The pacman script fails for another database in a service](new-pacman-service-has-no-home.md) | fixed |
| [Parallel `ReadAt` calls on one file panic](new-parallel-readat-panics.md) | fixed |
| [A passing read error during a takedown loses a chunk, or blocks the erasure](new-passing-read-error-spoils-erasure.md) | fixed |
| [A passing read error stalls a server that has no peer](new-passing-read-error-stalls-sole-node.md) | fixed |
| [A patch that the origin was still making outlasted a takedown](new-patch-being-made-survives-takedown.md) | fixed |
| [`pin --origin` believes nodes that `recover` left behind](new-pin-origin-believes-left-behind-nodes.md) | fixed |
| [A quick move of the origin strands running mirrors](new-quick-move-strands-running-mirrors.md) | fixed |
| [The rclone recipe loses empty folders and some names](new-rclone-recipe-loses-names.md) | fixed |
| [A mirror on a read-only disk misses every takedown after a rotation](new-read-only-mirror-misses-takedown-after-rotate.md) | fixed |
| [A read stays on a trickling mirror once the other servers have had a short outage](new-read-stays-on-trickling-mirror.md) | fixed |
| [The curl and rclone recipes can fail for ever on what an earlier run left](new-recipes-stick.md) | fixed |
| [A follower frees nothing while the record is archived often](new-record-job-pins-followers-disk.md) | fixed |
| [`recover` soon after `rotate` asks no mirror](new-recover-after-rotate-asks-no-mirror.md) | fixed |
| [`recover` lifts a takedown on the word of an uncommitted entry](new-recover-applies-uncommitted-lift.md) | fixed |
| [After `recover` by root, a node takes its folder for a copy](new-recover-as-root-looks-like-a-copy.md) | fixed |
| [`recover` on a machine whose clock is ahead leaves every later time in the future](new-recover-clock-stays-in-stamps.md) | fixed |
| [`recover` drops the order that made the origin ask for it](new-recover-drops-shown-order.md) | fixed |
| [`recover` ignores what made the origin halt](new-recover-forgets-what-halted-the-origin.md) | fixed |
| [`recover` passes over a `--key` that isn't there](new-recover-ignores-missing-admin-key.md) | fixed |
| [`recover` ignores a later version that the state folder has seen](new-recover-ignores-newer-state.md) | fixed |
| [`recover` passes over a `--mirror` that it can't use](new-recover-ignores-unusable-mirror-flag.md) | fixed |
| [`recover` from an old backup leaves newer members valid](new-recover-leaves-newer-members-valid.md) | fixed, with [a later fix](members-newer-than-the-backup-lose-a-publish.md) |
| [`recover` misses the admin's orders when `admin.key` leads nowhere](new-recover-misses-orders-beside-absent-key.md) | fixed |
| [`recover` drops a publish that was acknowledged while it ran](new-recover-misses-publish-made-meanwhile.md) | fixed |
| [`recover` takes a lone leader's last entry for a working origin](new-recover-refuses-beside-deposed-leader.md) | fixed |
| [After `recover` from a backup, a revoked mirror is listed until `grant resume`](new-recover-relists-revoked-mirror.md) | fixed (a revocation that no note at hand records is [bug 60](060-recover-restores-revoked-key.md)) |
| [Without `root.key.lists`, a second `recover` uses the first one's numbers again](new-recover-reuses-range-without-lists.md) | fixed |
| [`recover` doesn't say which nodes it failed to stop](new-recover-silent-on-untold-nodes.md) | fixed |
| [`recover` doesn't ask the mirror whose versions `rotate` cut off](new-recover-skips-mirror-that-rotate-cut-off.md) | fixed |
| [`recover` on a node's backup discards that node's newer log](new-recover-skips-own-survivors-log.md) | fixed |
| [`recover` drops the versions of a survivor that has lost its log](new-recover-skips-unproven-survivors-versions.md) | fixed |
| [`recover --up-to N --without THIEF` starts from the thief's log](new-recover-takes-thiefs-log.md) | fixed |
| [`recover` believes a rotation that was never committed](new-recover-trusts-uncommitted-rotation.md) | fixed |
| [`recover` without `--repo` ignores the state folder](new-recover-without-repo-flag-skips-state.md) | fixed |
| [A takedown that `recover` finds is not in the record](new-recovered-takedown-not-in-record.md) | fixed |
| [A mirror's redirect can reach a named mirror on loopback](new-redirect-reuses-named-connection.md) | fixed |
| [A refill repeats the reverted deletion of the copy's own file](new-refill-repeats-reverted-deletion.md) | fixed |
| [A publish that is refused again and again can exit 8](new-refused-publish-exits-8.md) | fixed |
| [The manual's rehearsal of `recover` can stop the real origin for good](new-rehearsal-fences-real-origin.md) | fixed |
| [A relay's zstd encoding reaches stock clients](new-relay-poisons-zstd-for-stock-clients.md) | fixed |
| [Repointing a folder hid an older `Release` behind a second symlink](new-relinked-folder-hides-older-release.md) | fixed |
| [`member remove` counts an idle follower whose disk is full](new-remove-counts-idle-full-follower.md) | fixed |
| [`pin --renew` drops a site's own mirror from its list](new-renew-drops-own-lan-mirror.md) | fixed |
| [`pin --renew` keeps an expired list whose mirrors are silent](new-renew-fails-beside-silent-mirrors.md) | fixed |
| [`pin --renew` keeps a list whose servers are all down](new-renew-keeps-dead-list.md) | fixed |
| [`pin --renew` overruns its timeout](new-renew-overruns-timeout.md) | fixed |
| [A repair on a slow link fetches each object many times](new-repair-fetches-many-copies.md) | fixed |
| [A repeated `--id` leaves no record](new-repeated-id-leaves-no-record.md) | fixed |
| [Two more ways for a file to replace a folder with excluded paths](new-replaced-folder-loses-excluded.md) | fixed |
| [A second recovery revives a key that a `grant` replaced](new-replaced-key-revived.md) | fixed |
| [A replaced order makes a mirror of 0.4.0 erase part of another file](new-replaced-order-breaks-old-mirror.md) | fixed |
| [A node that starts warns that patches failed](new-replay-warns-of-patches.md) | fixed |
| [A second look at a pack brings back chunks that a takedown had freed](new-reread-revives-shredded-chunks.md) | fixed |
| [A restarted origin forgets its last mirror list](new-restart-forgets-last-mirror-list.md) | fixed |
| [A full mirror that restarts drops what it had fetched](new-restarted-full-mirror-drops-progress.md) | fixed |
| [`recover` can't read from a survivor that waits for takedown orders](new-restarted-survivor-hangs-recover.md) | fixed |
| [Restarts put off the erasure of a contained file](new-restarts-put-off-contained-erasure.md) | merged into [bug 62](062-erasure-never-finishes.md), which is fixed |
| [An `--id` that a recovery restored is refused for good after `--up-to`](new-restored-id-refused-after-up-to.md) | fixed |
| [`grant resume` succeeds on a node that can't resume](new-resume-passes-on-old-release.md) | fixed |
| [A node back from a spare machine offers its old head, though its peer knows better](new-returned-node-offers-old-head.md) | fixed |
| [A refilled slot is judged by its old record](new-reused-slot-undoes-revert.md) | fixed |
| [An amended revert keeps files that its command never saw](new-revert-run-overwrite-keeps-unseen-files.md) | fixed |
| [A revocation made through a symlink to `admin.key` is undone after a recovery](new-revocation-noted-beside-symlink.md) | fixed |
| [A revoked key's open calls hold up the key that replaces it](new-revoked-key-holds-its-successor.md) | fixed |
| [`rotate` on a backup makes `recover` drop versions in silence](new-rotate-on-backup-hides-lost-versions.md) | fixed |
| [`rotate` on a backup undoes a real takedown everywhere](new-rotate-on-backup-undoes-real-takedown.md) | fixed |
| [After `rotate`, a mirror forgets where the origin has moved](new-rotate-strands-mirror-after-move.md) | fixed |
| [Rot on the leader makes a mirror of 0.4.0 erase part of another file](new-rotten-list-hides-container.md) | closed |
| [An rsync connection mixes versions across a restart of the mount](new-rsyncd-mixes-after-mount-restart.md) | fixed |
| [A second `--check` silently replaces the first](new-second-flag-replaces-first.md) | fixed |
| [A second recovery resumes a key whose name was revoked](new-second-recovery-resumes-revoked-name.md) | fixed |
| [A server dies when the reader of its log ends](new-server-dies-of-sigpipe.md) | fixed |
| [A session ends for good if its mirror restarts after the origin has let the version go](new-session-expires-while-its-mirror-restarts.md) | fixed |
| [Two mirrors on one key blank the slower](new-shared-key-blanks-slower-mirror.md) | partly fixed |
| [A silent member keeps takedown orders from a restarted origin node](new-silent-leader-hides-orders-from-node.md) | fixed |
| [A mirror that restarts beside a silent origin gives a taken-down file](new-silent-origin-skips-peers-orders.md) | fixed |
| [Easy slips exit 0, having done something else](new-slips-exit-0.md) | fixed |
| [A slot that is checked out under its own name is judged by its old record](new-slot-checked-out-before-flip.md) | fixed; with `--prune`, a restore that leaves the same disk as edits do is taken for edits |
| [A leader's slow clock freezes the mirror list](new-slow-leader-clock-freezes-mirror-list.md) | fixed |
| [A mirror's slow clock dates a recovery before a lost version](new-slow-mirror-dates-recovery-before-lost-index.md) | fixed |
| [One slow mirror hides a publish from `recover`](new-slow-mirror-reopens-recover-window.md) | fixed |
| [Slow read errors stall a one-node origin for long after they end](new-slow-read-errors-stall-tenfold.md) | fixed |
| [One slow relay holds back every mirror, beside an idle origin](new-slow-relay-holds-back-fleet.md) | partly fixed |
| [A small archive stalls the search for keys](new-small-archive-stalls-key-search.md) | fixed |
| [Sound tars are refused](new-sound-tars-refused.md) | fixed, but for xz's filters for Itanium and RISC-V |
| [What a checkout had spared is taken for lost after a recovery](new-spared-path-taken-for-lost.md) | fixed |
| [An object whose parts didn't fit is fetched several times at once](new-spoiled-objects-asked-for-twice.md) | fixed |
| [A reader refuses a restored file on an order that has been lifted](new-stale-order-refuses-restored-file.md) | fixed |
| [A start on a copy locks a one-node origin out of its own folder](new-start-on-copy-locks-out-right-disk.md) | fixed |
| [`status` says nothing of suspended keys, and misdescribes a node that lacks an order](new-status-hides-why-origin-waits.md) | fixed |
| [`status` offers a vouch that the node refuses](new-status-offers-refused-vouch.md) | fixed |
| [Stopping a mount detaches the one that replaced it](new-stopped-mount-detaches-successor.md) | fixed |
| [A stray start locks a one-node origin out of its own folder](new-stray-start-locks-out-right-disk.md) | fixed |
| [A cluster on backups can't hear a mirror that is over 250 ms away](new-survey-misses-distant-mirror.md) | fixed |
| [A sync's `--id` fails once its base has expired](new-sync-id-with-expired-base.md) | fixed |
| [Folders that stay hide a mass delete](new-sync-skeleton-passes-mass-delete.md) | fixed |
| [A takedown takes an origin with one rotten chunk list off the air](new-takedown-blacks-out-damaged-origin.md) | fixed |
| [With `SLIPWAY_VERSION` set, `takedown` erases another file than `cat` shows](new-takedown-ignores-pinned-version.md) | fixed |
| [A takedown's own retry erases the mended file](new-takedown-retry-erases-the-fix.md) | fixed |
| [Every takedown stalls publishing](new-takedown-stalls-publishing.md) | fixed |
| [A takedown wedges a server whose disk is full](new-takedown-wedges-full-disk.md) | fixed |
| [`--exclude` switches off a tar's ignore file](new-tar-exclude-disables-ignore-file.md) | fixed |
| [A tar that is written again during its publish gives a torn file](new-tar-rewritten-while-read.md) | fixed |
| [An archive with a test's key in it can't be published](new-test-key-in-archive-blocks-publish.md) | fixed |
| [A backup that was tried on another machine leads past the mark](new-tried-backup-leads-past-mark.md) | fixed |
| [After a tried rollback to 0.4.0, a vouch is refused for good](new-tried-rollback-refuses-vouch.md) | fixed |
| [Beside a switched-off node, the loss of the leader makes a publish wait 6.7 s](new-two-dark-nodes-publish-waits-over-5s.md) | fixed |
| [One slow or uncallable follower limits the origin to two publishes a second](new-uncallable-follower-serialises-publishes.md) | fixed |
| [Undoing what an interrupted checkout did is taken for no edit](new-undo-after-interrupted-checkout-dropped.md) | fixed |
| [A spared file is published once it is no longer ignored](new-unignored-file-comes-back.md) | fixed |
| [An unpinned URL gives another file if a folder is named like the public prefix](new-unpinned-prefix-taken-off-twice.md) | fixed |
| [`up` stops its cluster when the sample has a conflict](new-up-conflicts-after-practised-recovery.md) | fixed |
| [`up` doesn't resume after a change of members](new-up-fails-after-member-change.md) | fixed |
| [`up` doesn't resume once a new member has a founder's address](new-up-fails-after-practised-recovery.md) | fixed |
| [After `--up-to` below an earlier recovery, an older backup can't be recovered without a mirror](new-up-to-below-recovery-ignores-lists.md) | fixed |
| [`recover --up-to` leaves the versions of an earlier key valid](new-up-to-below-rotation-stays-valid.md) | fixed |
| [`recover --up-to` misses a thief's fork below that number](new-up-to-hides-thiefs-fork.md) | fixed (the numbers [have two contents](limit-forked-number-has-two-contents.md) unless they are given up) |
| [`recover --up-to N` gives up versions below N unasked](new-up-to-keeps-less-than-asked.md) | fixed |
| [`recover --up-to` undoes a lift in silence](new-up-to-undoes-lift-silently.md) | fixed |
| [A node that is upgraded after a vouch says that it has moved](new-upgrade-after-vouch-says-moved.md) | fixed |
| [Acts from while some nodes ran 0.3.0 vanish from the record](new-upgrade-drops-recorded-acts.md) | fixed |
| [`verify` passes a backup whose store is older than its log](new-verify-passes-store-behind-its-log.md) | fixed |
| [A publish that begins three times during a failover waits 5.2 s](new-waits-for-absent-member-add-up.md) | fixed |
| [Counting a listing's length lets one host keep every core busy](new-wide-listing-burns-cpu.md) | fixed |
| [A reader with a wrong clock waits ten seconds beside a frozen server](new-wrong-clock-read-waits.md) | fixed |

## Known in 0.5.0

Those that had no page above.

| Bug | State |
|---|---|
| [The publisher's guards see an old head, and a dry run passes what a publish refuses](v5-02-guards-see-an-old-head.md) | fixed |
| [One dead address hides a mirror from every safety check](v5-06-dead-address-hides-mirror.md) | fixed |
| [A reused id drops another change](v5-07-reused-id-drops-another-change.md) | fixed, with [a later fix](reused-id-drops-other-bytes.md) for changes to the same paths |
| [The origin never repairs from a mirror that has the file](v5-08-origin-never-repairs-from-mirror.md) | fixed |
| [A restore orphans every key that was granted after the backup](v5-09-restore-orphans-keys.md) | fixed |
| [A running mount keeps a version that a recovery gave up](v5-10-mount-keeps-given-up-version.md) | fixed |
| [A second apt source freezes the first](v5-12-second-apt-source.md) | fixed |
| [An index lands without a package that another job has deleted](v5-13-index-lands-without-its-package.md) | fixed |
| [dnf 5 misses a new version, and prints expired URLs](v5-16-dnf5-recipe.md) | fixed |
| [17. Some HTTP clients stop at the first Zstandard frame](v5-17-zstd-frames-cut-a-download.md) | fixed |
| [A key that is given in place of a file's name is printed](v5-20-key-in-variable-is-printed.md) | fixed, but for short parts of a key |
| [A folder that is closed to others is published without a word](v5-21-closed-folder-goes-public.md) | partly fixed (a source that is closed throughout still passes; [closed files](file-closed-to-others-is-published.md) are refused since 0.9.0) |
| [systemd never restarts a server that has crashed](v5-26-crash-exits-as-a-config-mistake.md) | fixed |
| [27. A far follower replays an entry a second](v5-27-far-follower-stalls-failover.md) | fixed |
| [28. A busy mirror looks dead](v5-28-busy-mirror-looks-dead.md) | fixed |
| [A mirror drops its only live source for a list of dead ones](v5-30-mirror-drops-live-source.md) | fixed |
| [A mirror behind a cache that takes only GET is listed, and can't be read](v5-31-get-only-cache.md) | fixed |
| [Recipes that assumed one kind of machine](v5-32-recipes-proxy-and-outage.md) | fixed |
| [33. A container's restart counts as a reboot](v5-33-container-restart.md) | fixed in the manual |
| [34. pip can't read a published Python index](v5-34-pip-cant-read-index.md) | fixed |
| [A state folder needs chmod](v5-34-state-folder-needs-chmod.md) | fixed |

## Found while 0.6.0 was made

| Bug | State |
|---|---|
| [A staged file lands though it is known to be damaged](damaged-staged-file-lands.md) | fixed |
| [A fix from a working copy publishes what that has staged](fix-publishes-staged-release.md) | fixed |
| [A write that was given up survived a takedown](given-up-write-survives-takedown.md) | fixed |
| [The guards on a landing's own changes don't see the stage](landing-rules-miss-the-stage.md) | fixed |
| [When most relays begin to trickle, one change goes at their pace](limit-most-relays-trickle.md) | fixed (with 70% of 45 relays trickling, a change still takes about 15 s) |
| [Two removed nodes and one listed address pass for the origin](new-endorsement-needs-no-address.md) | fixed, and in no release |
| [Across regions, a publish waits 5.3 s when the leader goes dark](new-far-failover-waits-over-5s.md) | partly fixed (the limit is [still missed](#what-is-left) after most nodes have restarted, if a far follower has missed many files) |
| [A mount refuses a file that has just been restored](mount-refuses-a-file-that-has-been-restored.md) | fixed |
| [A leader with a full disk fails publishes while it hands over](new-full-leader-fails-while-handing-over.md) | fixed |
| [Nodes that a recovery left behind acknowledge publishers who can reach the recovered node](new-shared-silence-hides-recovery.md) | fixed, and in no release |
| [A recovery drops one of two stages with one name, and doesn't say so](recovery-drops-stage-unnamed.md) | fixed |
| [A recovery loses a stage that its backup has](recovery-loses-backups-stage.md) | fixed |
| [A refusal names staged paths outside the grant](refusal-names-embargoed-paths.md) | fixed |
| [Three ways in which SIGHUP left a mirror unusable](reload-mistakes.md) | fixed |
| [Staging a file again after its takedown is lifted shows it at its old path](restaged-bytes-show-at-old-path.md) | fixed |
| [Wrong bytes under a right CRC were served for good](scrub-trusts-the-crc.md) | fixed |
| [A response completed with bytes that changed after their check](sendfile-sends-unchecked-bytes.md) | fixed |
| [Spreading a stage discloses the files that were dropped from it](spread-discloses-dropped-files.md) | fixed |
| [Running a publish to a stage again fails, or doubles its size](stage-reruns.md) | fixed |
| [Stages give a needless conflict, and three misleading answers](stage-rough-edges.md) | fixed |
| [A stage doesn't hold the files that equal its publish's base](stage-with-base-omits-unchanged-files.md) | fixed |
| [A fix can still publish a tree's staged changes](staged-changes-guard-has-gaps.md) | fixed |
| [A release lacks a staged file that the head once had](staged-file-equal-to-head-is-lost.md) | fixed |
| [A recovery lets a revoked key's staged changes land](suspended-keys-stage-lands.md) | fixed |
| [A symlink confirms a guessed path under embargo](symlink-confirms-staged-path.md) | fixed |
| [A takedown cut no download until earlier erasures had ended](takedown-waits-for-earlier-erasure.md) | partly fixed |
| [A staged file lands though it has rotted unseen](unseen-damage-in-a-stage-lands.md) | fixed |
| [Four dead ends in restoring](v6-backup-dead-ends.md) | fixed |
| [The secret filter hides the repository's name](v6-filter-hides-repository-name.md) | fixed |
| [The first relay to be measured stays a holder among faster ones](v6-first-measured-relay-stays-promising.md) | fixed |
| [Two relays could wait for each other after a change of plan](v6-holders-wait-for-each-other.md) | fixed |
| [An install after a recovery leaves apt on the lost index](v6-install-keeps-lost-release.md) | fixed |
| [`--keep-times` forgets expired versions while the first is retained](v6-kept-first-version-hides-history.md) | fixed |
| [A relay that has lied is asked again after two minutes](v6-liar-is-back-in-two-minutes.md) | fixed |
| [Takedowns that a recovery merges stop mirrors, or lapse](v6-merged-takedowns.md) | fixed |
| [`recover` takes a version that expires meanwhile for damage](v6-recover-asks-about-expired-versions.md) | fixed |
| [A starved mirror goes on at the origin after its relay has recovered](v6-rescue-outruns-recovered-relay.md) | fixed |
| [A rotation or a theft discredits the backup](v6-rotation-discredits-backup.md) | fixed |
| [A second recovery ignores late checkpoints](v6-second-recovery-ignores-late-checkpoints.md) | fixed |
| [A sync that excludes a path vouches for it in a refilled tree](v6-sync-cures-excluded-paths.md) | fixed |
| [A version stayed private after a restart](version-private-after-restart.md) | fixed |
| [A mirror gave a withdrawn file's chunks until its erasure began](chunks-given-before-the-erasure.md) | fixed |
| [A full leader refuses a publish while a member restarts](full-leader-refuses-while-a-member-restarts.md) | fixed |
| [After a killed checkout, a hard link is named as a local edit](hard-link-named-as-local-edit.md) | fixed |
| [A spreading stage demotes the strong relays](stage-lowers-ratings.md) | fixed |
| [A publisher who knows its hashes can publish a file under embargo](staged-file-published-by-hash.md) | fixed |
| [With both followers full, a publish exits 1 or 8](v6-full-followers-wrong-exit.md) | fixed, and in no release |
| [An origin node's open files grew from 716 to 853 in a soak](v6-origin-open-files-grow.md) | not a bug |
| [A publish that 20,000 others overtake never lands](v6-overtaken-publish-starves.md) | fixed, and in no release |
| [check-indexes passes lists that it has not read](new-check-indexes-passes-unread-lists.md) | fixed, and in no release |
| [An empty source deletes a folder of up to 10 files](new-empty-source-deletes-a-handful.md) | fixed, and in no release |
| [A removed node's credential reads stages under embargo](new-removed-node-reads-embargo.md) | fixed, and in no release |
| [A rerun believes nodes that a recovery left behind](new-rerun-believes-left-behind-nodes.md) | fixed |
| [A cache fetches a taken-down chunk again, and keeps it](v6-cache-keeps-taken-down-chunk.md) | fixed |
| [A following export goes on serving a taken-down file](v6-export-is-late-for-takedowns.md) | fixed |
| [The manual's way to leave an export can delete the only copy](v6-leaving-an-export-deletes-the-tree.md) | fixed |
| [The redirector goes on linking to a taken-down file](v6-redirector-is-late-for-takedowns.md) | fixed |
| [Odd requests fill the redirector's disk, and close a cache's version](v6-requests-exhaust-redirector-and-cache.md) | fixed |
| [A job whose stage has landed adds again after a recovery from mirrors](limit-staged-id-is-lost-in-a-recovery.md) | fixed |
| [A follower that answers but gets nowhere holds up every addition to a stage](new-stalled-follower-holds-up-builders.md) | fixed, and in no release |
| [A publish that withdrew its own request exits 1](new-withdrawn-request-exits-1.md) | fixed |
| [A mirror joins the fleet as the admin, and can't be removed](v6-mirror-joins-as-admin.md) | fixed |
| [A tree conflicts with its own landed stage](v6-own-stage-conflicts.md) | fixed |
| [A staged tree's next publish goes to the root](v6-staged-tree-forgets-prefix.md) | fixed |
| [`recover` advises giving up versions that other mirrors hold](recover-advises-up-to-after-one-mirror.md) | fixed, but for a mirror that nothing names |
| [A backup's stage lands twice, and undoes a revert](limit-backup-revives-landed-stage.md) | fixed |
| [The oldest of a majority of old disks only says "electing a leader"](oldest-disk-says-electing.md) | fixed |
| [A flood of small requests starves a crowd's downloads](small-requests-starve-downloads.md) | partly fixed (not for a flood that connects anew for each request) |
| [A server with room says that it is busy as a takedown arrives](takedown-answers-busy.md) | fixed |
| [A takedown takes effect only once the one before it is saved](v6-order-waits-for-the-one-before.md) | fixed |
| [One unreachable mirror makes `recover` give up all that are silent](v6-silent-mirrors-are-all-or-nothing.md) | fixed |
| [An interrupted slow-disk bench hangs every loop mount](interrupted-bench-hangs-loop-devices.md) | fixed, but for SIGKILL |
| [A read waits 20 s for a frozen mirror, though another is idle](standby-waits-for-frozen-mirror.md) | fixed |
| [A dry run uploads its files if the leader changes](v6-dry-run-uploads-to-new-leader.md) | fixed |
| [A new leader that is late with its ticket is believed without its doubt](v6-late-ticket-skips-doubt.md) | fixed |
| [Behind nginx, `Last-Modified` can be after `Date`](nginx-dates-file-after-response.md) | fixed |
| [A follower keeps a taken-down file's pieces for as long as publishing goes on](reuploaded-piece-stays-on-follower.md) | fixed |
| [With no `InRelease`, apt's update fails while the origin is down](apt-fails-on-absent-index.md) | fixed |
| [A dropped stage returns in a recovery, and spreads what is added to it](v6-dropped-stage-returns.md) | fixed, but a drop or revision that survives nowhere is still missed |
| [An expired version keeps a taken-down file's pieces readable](v6-expired-version-keeps-taken-down-pieces.md) | fixed |
| [A backup from before an earlier recovery gives no stages](v6-old-backup-gives-no-stages.md) | fixed |
| [After a recovery, a renumbered version's id refuses its own job, and swallows another](v6-renumbered-id-has-no-paths.md) | fixed |
| [After a restart, a taken-down file's expired pieces are readable again](v6-restart-shows-expired-pieces.md) | fixed |
| [A revision that comes back from a backup loses its `--id`](v6-restored-revision-loses-its-id.md) | fixed |
| [A mirror waits a minute to fetch its tagged versions after an outage](v6-tags-wait-after-an-outage.md) | fixed |
| [A server that was silent, and has answered since, is given no time](v6-early-silence-outlasts-an-answer.md) | fixed |
| [A new leader that has read no other clock ends keys by its own](v6-unchecked-clock-expires-keys.md) | fixed |

## Limits, and what was once taken for one

| Bug | State |
|---|---|
| [A burst of versions runs stamps ahead of the clock](limit-burst-runs-stamps-ahead.md) | fixed (for changes to different paths) |
| [A new client, or a mount with `--mirror`, can see an older version than its user has](limit-each-client-has-its-own-floor.md) | fixed, but for a new client that can't reach the origin or is told not to |
| [An excluded path stays published](limit-excluded-path-stays.md) | fixed, but for distant folders of a large prefix; see [the later fix](excluded-path-stays-public-in-silence.md) |
| [After a fork, one number has two contents until it expires](limit-forked-number-has-two-contents.md) | fixed |
| [A mirror on 0.3.0 goes on giving a taken-down file](limit-old-mirror-serves.md) | open |
| [`recover` without `--up-to` adopts a thief's versions](limit-recover-adopts-stolen-versions.md) | partly fixed (on an empty folder, a backup or a minority's log, nothing shows a theft, so the admin must say `--stolen`) |
| [Readers that name no session can mix versions](limit-requests-that-name-no-session.md) | fixed for the defaults; open for those who choose `--unpinned` |
| [A revert can restore an index whose package is gone](limit-revert-breaks-set.md) | fixed, but for unknown formats that give no paths |
| [Nodes whose copies have rotted count as sound](limit-rotten-nodes.md) | partly fixed |
| [rsync through a repointed symlink keeps the old folder's file](limit-rsync-through-repointed-link.md) | fixed |

## Known in 0.6.0, or found since

| Bug | State |
|---|---|
| [An add-only key makes a .slipwayignore folder](add-only-key-makes-an-ignore-folder.md) | fixed |
| [Adoption dates stale hard link](adoption-dates-stale-hard-link.md) | fixed |
| [Adoption empties downstream mirrors](adoption-empties-downstream-mirrors.md) | fixed |
| [Adoption runs out of links](adoption-runs-out-of-links.md) | fixed |
| [Another archive's deletion refused a sound index](another-teams-deletion-refuses-a-sound-index.md) | fixed |
| [Apt hangs on a dead mirror](apt-hangs-on-a-dead-mirror.md) | fixed |
| [An install hides a change of folder from apt's update](apt-keeps-old-folders-index-after-an-install.md) | fixed |
| [Apt keeps old folders index](apt-keeps-old-folders-index.md) | fixed |
| [Apt update hangs on a dead source](apt-update-hangs-on-a-dead-source.md) | fixed |
| [Apt update moves pin under install](apt-update-moves-pin-under-install.md) | fixed |
| [Apt waits on a frozen mirror for each file](apt-waits-on-a-frozen-mirror-for-each-file.md) | fixed |
| [A backup copies nodes that were left behind](backup-copies-left-behind-nodes.md) | fixed |
| [Backup fails for good after many rotations](backup-fails-for-good-after-many-rotations.md) | fixed |
| [Backup is overwritten after rotate](backup-is-overwritten-after-rotate.md) | fixed |
| [Local users could read stages during a backup](backup-shows-embargo-to-local-users.md) | fixed |
| [Backup without catalog loses versions](backup-without-catalog-loses-versions.md) | fixed |
| [A bad sector in the log stops every start](bad-sector-in-log-stops-start.md) | fixed |
| [`--base` sends a working copy's outdated files](base-on-a-working-copy-undoes-others.md) | fixed |
| [A builder is refused for a file that has landed](builder-is-refused-for-a-landed-file.md) | fixed |
| [A cache missed a takedown behind a cut-off mirror](cache-misses-takedown-behind-cut-off-mirror.md) | fixed |
| [Cache never expires after mirror leaves](cache-never-expires-after-mirror-leaves.md) | fixed |
| [Slipway's client can't read through a cache a file that contains a taken-down one](cache-refuses-a-file-that-contains-a-taken-down-one.md) | fixed |
| [A cached checkout on a new runner brings back a deleted file](cached-checkout-on-a-new-runner-undoes-a-deletion.md) | fixed |
| [A carried disk could leave out a takedown](carried-disk-can-leave-out-a-takedown.md) | fixed |
| [`check-indexes` took a broken index for some other file](check-indexes-passes-a-broken-index.md) | fixed |
| [`check-indexes` passed a `Release` with an empty line between its lists](check-indexes-passes-a-split-release.md) | fixed |
| [`check-indexes` passed a stale `Packages.gz`](check-indexes-passes-a-stale-gzip.md) | fixed |
| [`check-indexes` passed a wrong weaker hash](check-indexes-passes-a-wrong-md5.md) | fixed |
| [`check-indexes` refused apt-ftparchive's `InRelease`](check-indexes-refuses-apt-ftparchive.md) | fixed |
| [`check-indexes` refused aptly's `by-hash` folders](check-indexes-refuses-aptly.md) | fixed |
| [`check-indexes` took release notes for an index](check-indexes-takes-release-notes-for-an-index.md) | fixed |
| [Two checks make a read outlast its timeout](checks-outlast-a-reads-timeout.md) | fixed |
| [A checksum opens an embargo](checksum-opens-embargo.md) | fixed |
| [A copy of a chunk list defeated a takedown](chunk-list-as-file-defeats-takedown.md) | fixed |
| [Clean-up passes the disk limit](clean-up-passes-the-disk-limit.md) | fixed |
| [Clients behind one address all fail on a limited link](clients-behind-one-address-all-fail.md) | fixed |
| [An empty index in a stage keeps every other from being published](common-file-in-a-stage-blocks-others.md) | fixed |
| [Another runner publishes a staged file](copy-of-a-tree-ends-an-embargo.md) | fixed |
| [A copy of a linked folder stays live](cp-of-a-linked-folder-stays-live.md) | fixed |
| [Deep paths stalled a shared stage](deep-paths-stall-a-shared-stage.md) | fixed |
| [A deletion misses a folder that has moved](deletion-misses-a-moved-folder.md) | fixed |
| [Dnf and pacman take a forged index](dnf-and-pacman-take-a-forged-index.md) | fixed |
| [Dnf cache goes back with another source](dnf-cache-goes-back-with-another-source.md) | fixed |
| [Dnf goes round its cache](dnf-goes-round-its-cache.md) | fixed |
| [Another source's older plugin makes dnf 4 refuse a signed index](dnf4-old-plugin-refuses-a-new-source.md) | fixed |
| [dnf 4 takes an index that a replaced key has signed](dnf4-trusts-a-replaced-key.md) | fixed |
| [Dnf5 cache only prints no urls](dnf5-cache-only-prints-no-urls.md) | fixed |
| [Dnf5 cached index gets new versions urls](dnf5-cached-index-gets-new-versions-urls.md) | fixed |
| [dnf 5 refused a signed index with no terminal](dnf5-refuses-a-signed-index.md) | fixed |
| [Dnf5 user takes roots old index](dnf5-user-takes-roots-old-index.md) | fixed |
| [A drain cuts a pipelined download](drain-cuts-a-pipelined-download.md) | fixed |
| [A dropped file goes on spreading](dropped-file-spreads-and-cant-be-taken-down.md) | fixed |
| [An interrupted job can't be staged again after a drop](dropped-job-cant-be-staged-again.md) | fixed |
| [A drop succeeds though its stage has landed](dropped-stage-has-landed.md) | fixed |
| [Dropped tar undoes the kept history](dropped-tar-undoes-the-kept-history.md) | fixed |
| [A dry run hides the cost of tagged content](dry-run-hides-the-cost-of-tagged-content.md) | fixed |
| [A dry run told an embargoed file's date](dry-run-tells-an-embargoed-files-date.md) | fixed |
| [A dry run to a stage kills the origin](dry-run-to-a-stage-kills-the-origin.md) | fixed |
| [Each version makes a stage start over](each-version-makes-a-stage-start-over.md) | fixed |
| [An edit of a file that was put back replaces the landed one](edit-after-put-back-replaces-landed-file.md) | fixed |
| [A cache that was emptied while it ran kept nothing more](emptied-cache-never-caches-again.md) | fixed |
| [Expired apt pin reads another version](expired-apt-pin-reads-another-version.md) | fixed |
| [Export behind nginx mixes versions](export-behind-nginx-mixes-versions.md) | fixed |
| [Export drops published lost and found](export-drops-published-lost-and-found.md) | fixed |
| [Export keeps lost index after recover](export-keeps-lost-index-after-recover.md) | fixed |
| [An export missed a takedown behind a cut-off mirror](export-misses-takedown-behind-cut-off-mirror.md) | fixed |
| [An export never restored a lifted file](export-never-restores-lifted-file.md) | fixed |
| [An export of a deleted tag skipped takedowns](export-of-deleted-tag-skips-takedowns.md) | fixed |
| [Export repair fails on bad sector](export-repair-fails-on-bad-sector.md) | fixed |
| [Export rewrites a tree under its reader](export-rewrites-a-tree-under-its-reader.md) | fixed |
| [Export serves file whose sync failed](export-serves-file-whose-sync-failed.md) | fixed |
| [Export serves rot for good](export-serves-rot-for-good.md) | fixed |
| [Export trusts damaged state](export-trusts-damaged-state.md) | fixed |
| [A failed --allow-staged ends the guard](failed-allow-staged-ends-the-guard.md) | fixed |
| [Failed apt update moves the pin](failed-apt-update-moves-the-pin.md) | fixed |
| [A failed start of 0.5.0 ended an embargo](failed-downgrade-ends-embargo.md) | fixed |
| [A failed refresh leaves pacman's pin ahead of its database](failed-pacman-refresh-moves-the-pin.md) | fixed |
| [Failed rotate costs every tag](failed-rotate-costs-every-tag.md) | fixed |
| [A false hash turned a takedown on another file](false-hash-turns-takedown-on-another-file.md) | fixed |
| [A fix publishes a stage's folder names](fix-publishes-a-stages-folder-names.md) | fixed |
| [A fix publishes a release that was reverted during its upload](fix-republishes-a-reverted-release.md) | fixed |
| [`check-indexes` refused Debian's own layout](follow-never-publishes-a-debian-archive.md) | fixed |
| [`follow` stayed refused after the guide's advice on an embargo](follow-stays-refused-after-its-embargo-advice.md) | fixed |
| [`follow` stopped after the guide's advice on a takedown](follow-stops-after-its-takedown-advice.md) | fixed |
| [A stuck follower says 409 for an expired version](follower-says-409-for-an-expired-version.md) | fixed |
| [A forgotten request loses its receipt, and lands twice](forgotten-request-lands-twice.md) | fixed |
| [A fresh build folder deletes the last build](fresh-build-folder-deletes-the-last-build.md) | fixed |
| [Full export ignores revert](full-export-ignores-revert.md) | fixed |
| [A full export kept a taken-down file in its adopted folder](full-export-keeps-taken-down-in-adopted.md) | fixed |
| [A full export missed a takedown after a rotation](full-export-misses-takedown-after-rotate.md) | fixed |
| [A full leader refuses what the others could take](full-leader-refuses-what-others-could-take.md) | fixed |
| [A full mirror keeps a spent patch](full-mirror-keeps-a-spent-patch.md) | fixed |
| [A full mirror never fetches a lost pack again](full-mirror-never-refetches-a-lost-pack.md) | fixed |
| [A full mirror never repairs rot](full-mirror-never-repairs.md) | fixed |
| [A node on a full disk stops with an error](full-node-fails-to-stop.md) | fixed |
| [A full origin raises no alert](full-origin-raises-no-alert.md) | fixed |
| [A node that lacks an order gives a staged file](halted-node-gives-a-taken-down-staged-file.md) | fixed |
| [A huge refusal failed its whole group](huge-refusal-fails-its-whole-group.md) | fixed |
| [A hung `on_switch` blocks the purge](hung-on-switch-blocks-the-purge.md) | fixed |
| [An id swallows any change after a recovery](id-swallows-any-change-after-recover.md) | fixed |
| [An id that changed nothing swallows any change](id-that-changed-nothing-swallows-any-change.md) | fixed |
| [An incremental tar ignores its stage](incremental-tar-ignores-its-stage.md) | fixed |
| [An incremental tar is checked on an old head](incremental-tar-is-checked-on-an-old-head.md) | fixed |
| [The indexer landed packages with the old index](indexer-lands-packages-without-their-index.md) | fixed |
| [The indexer named a package that had been reverted](indexer-names-a-reverted-package.md) | fixed |
| [Interrupted fork recovery can't be repeated](interrupted-fork-recovery-cant-be-repeated.md) | fixed |
| [An interrupted publish lands twice after a recovery](interrupted-publish-lands-twice-after-recover.md) | fixed |
| [`recover` ends a key early when stamps have run ahead](key-expires-early-in-a-recovery.md) | fixed |
| [A key in a larger archive was published](key-in-a-larger-archive-is-published.md) | partly fixed (not far into a package that lists no key's file) |
| [Killed adoption keeps the copys mode](killed-adoption-keeps-the-copys-mode.md) | fixed |
| [Killed export loses large download](killed-export-loses-large-download.md) | fixed |
| [A killed job is told a version that a recovery lost](killed-job-is-told-a-lost-version.md) | fixed |
| [A landing is taken for the retry of an interrupted publish](landing-after-a-kill-lands-nothing.md) | fixed |
| [A landing copies and checks without its stage](landing-copies-and-checks-without-the-stage.md) | fixed |
| [A landing's job is refused after a recovery](landing-job-is-refused-after-recover.md) | fixed |
| [A landing redoes a reverted fix](landing-redoes-a-reverted-fix.md) | fixed |
| [A landing takes a Release's date back](landing-takes-a-release-date-back.md) | fixed |
| [A landing undoes the revert of a file that it kept](landing-undoes-a-revert-of-a-staged-path.md) | fixed |
| [A landing from a working copy ignores --overwrite](landing-with-a-tree-ignores-overwrite.md) | fixed |
| [A landing's --overwrite deletes what the head has gained](landing-with-overwrite-skips-the-guards.md) | fixed |
| [A landing with the tree publishes other staged files](landing-with-the-tree-ends-an-embargo.md) | fixed |
| [Large publishes together date files centuries ahead](large-publishes-date-files-centuries-ahead.md) | fixed |
| [Large publishes together wait for minutes](large-publishes-together-wait-minutes.md) | fixed |
| [A large stage lands over rot](large-stage-lands-over-rot.md) | fixed |
| [A large tag keeps out smaller ones](large-tag-keeps-out-smaller-tags.md) | fixed |
| [One late answer makes a pin fail behind apt-cacher-ng](late-answer-to-a-probe.md) | fixed |
| [A late checkpoint on a mirror with no address is ignored](late-checkpoint-behind-nat-is-ignored.md) | fixed |
| [A tag's deletion that only a late mirror knows of is undone](late-mirror-leaves-a-deleted-tag-in-force.md) | fixed |
| [A leader behind an MTU black hole keeps the lead](leader-that-loses-full-packets-keeps-the-lead.md) | fixed |
| [The advice for a leaked key stopped the indexer](leaked-key-advice-stops-the-indexer.md) | fixed |
| [Left-behind nodes with no mirror acknowledge a publish](left-behind-nodes-lose-a-publish.md) | fixed |
| [Long symlink stops exports on xfs](long-symlink-stops-exports-on-xfs.md) | fixed |
| [A store that had lost a chunk list said that it had complied](lost-chunk-list-counts-as-complied.md) | fixed |
| [A lost disk's key erased a file after a recovery](lost-disks-key-erases-a-file-after-recover.md) | partly fixed (for a week the retired key can still use up names; the fix that was built gave true tags a second meaning) |
| [An object that is lost everywhere keeps new nodes out](lost-object-keeps-new-nodes-out.md) | partly fixed (not for the head) |
| [Without `--depends`, an index landed without its package](manuals-index-lands-without-its-package.md) | fixed |
| [Many chunk lists blocked all takedowns](many-chunk-lists-block-takedowns.md) | fixed |
| [A mark on a rolled-back disk proves it current](mark-on-a-rolled-back-disk-loses-a-publish.md) | fixed |
| [member add undoes a longer retention](member-add-undoes-a-longer-retention.md) | fixed |
| [Members newer than the backup acknowledge an old publisher](members-newer-than-the-backup-lose-a-publish.md) | fixed |
| [A resume from a Metalink left a mixed file](metalink-resume-leaves-mixed-bytes.md) | fixed |
| [A mirror gave chunks of a taken-down file that it had skipped](mirror-gives-chunks-of-a-file-it-skipped.md) | fixed |
| [A mirror on an origin node's folder ended an embargo](mirror-on-origins-folder-ends-embargo.md) | fixed |
| [Mirrors that name each other never give `/latest`](mirrors-that-source-each-other-never-give-latest.md) | fixed |
| [A missing tag stops all clean-up](missing-tag-stops-all-clean-up.md) | fixed |
| [A mount gives EIO for a file that is being taken down](mount-gives-eio-during-a-takedown.md) | fixed |
| [After a recovery, a mount dated an index back](mount-keeps-lost-index-after-recover.md) | fixed |
| [Mount misses symlink put back](mount-misses-symlink-put-back.md) | fixed |
| [Mount waits for a silent origin](mount-waits-for-a-silent-origin.md) | fixed |
| [A mirror that has moved stops publishing](moved-mirror-stops-publishing.md) | fixed |
| [A `mv` that landed says that nothing was published](mv-that-landed-says-nothing-was-published.md) | fixed |
| [Named mirror gets 8s whatever the timeout](named-mirror-gets-8s-whatever-the-timeout.md) | fixed |
| [A narrow key spread a release's stage in advance](narrow-key-spreads-stage-in-advance.md) | fixed |
| [An export that is made after a recovery dates an index back](new-export-dates-an-index-back.md) | fixed, but for an older export's packages |
| [A new publisher's request is called malformed by a leader on 0.6.0](new-publisher-fails-at-an-old-leader.md) | fixed |
| [A new redirector misses a change that is older than every retained version](new-redirector-misses-an-old-change.md) | fixed |
| [`SlipwayNoLeader` misses a dead origin](no-leader-alert-misses-a-dead-origin.md) | fixed |
| [A noted revocation is dropped, and a late mirror brings the key back](noted-revocation-is-dropped-and-key-returns.md) | fixed |
| [An offline site never got a lifted file](offline-site-never-gets-lifted-file.md) | fixed |
| [A leader on 0.6.0 spreads a file that was taken out](old-leader-spreads-a-removed-file.md) | fixed |
| [Left-behind nodes serve a publish that failed](old-nodes-serve-a-publish-that-failed.md) | fixed |
| [A publisher on 0.6.0 is told to give the flag that it gave](old-publisher-cant-allow-staged.md) | the advice is mended, and the refusal stays |
| [A publisher on 0.5.0 deletes an excluded file](old-publisher-deletes-an-excluded-file.md) | fixed |
| [`--once` is stuck behind half a tag](once-is-stuck-behind-half-a-tag.md) | fixed |
| [`--once` never frees anything after a stage](once-never-frees-after-a-stage.md) | fixed |
| [One bad file blocks all recovery](one-bad-file-blocks-all-recovery.md) | fixed |
| [One dead source withholds `/latest`](one-dead-source-withholds-latest.md) | fixed |
| [One download keeps a whole expired version](one-download-keeps-a-whole-expired-version.md) | fixed |
| [One dead node and most mirrors stop publishing](one-node-and-most-mirrors-stop-publishing.md) | fixed |
| [One slow clock sets the origin's time](one-slow-clock-sets-the-origins-time.md) | fixed |
| [An open file on a mount outlived a recovery or a takedown](open-file-outlives-its-version-on-a-mount.md) | fixed |
| [An origin node redirected out of its CDN's prefix](origin-redirect-drops-cdn-prefix.md) | fixed |
| [Local users could read an origin node's stages](origin-shows-embargo-to-local-users.md) | fixed |
| [The folder above publishes a staged release](outer-folder-publishes-a-staged-release.md) | fixed |
| [pacman's wrapper replaces a version that a build has chosen](pacman-config-for-a-fixed-version-gets-the-newest.md) | fixed |
| [Pacman image build gets an old version](pacman-image-build-gets-an-old-version.md) | fixed |
| [Pacman package empties the pin](pacman-package-empties-the-pin.md) | fixed |
| [Pacman remove takes a key it didnt add](pacman-remove-takes-a-key-it-didnt-add.md) | fixed |
| [`pacman --sysroot` refreshes without moving the pin](pacman-sysroot-sees-no-new-version.md) | fixed |
| [A panic in one call kills the node, and leaves no trace of its cause](panic-in-a-call-kills-the-node.md) | fixed |
| [Revocations that run together lose their notes](parallel-revokes-lose-their-notes.md) | fixed |
| [Partly failed backup loses saved stage](partly-failed-backup-loses-saved-stage.md) | fixed |
| [Patching a gzip file passes a node's memory](patching-a-gzip-file-passes-a-nodes-memory.md) | fixed |
| [pin --at calls a tagged version expired](pin-at-calls-a-tagged-version-expired.md) | fixed |
| [pin --at is too old after a recovery](pin-at-is-too-old-after-recover.md) | fixed |
| [pin --at names a version before its time](pin-at-names-a-version-before-its-time.md) | fixed |
| [Pin misreads the tools proxy](pin-misreads-the-tools-proxy.md) | fixed |
| [Power cut empties what get finished](power-cut-empties-what-get-finished.md) | fixed |
| [A power cut leaves a tree behind its record](power-cut-makes-next-publish-undo-the-last.md) | fixed |
| [The promotion script emptied stable's index](promotion-recipe-empties-stables-index.md) | fixed |
| [The promotion script tagged a version with nothing promoted](promotion-recipe-tags-the-wrong-version.md) | fixed |
| [A promotion is refused once its version has expired](promotion-run-again-is-refused.md) | fixed |
| [Rclone recipe ruins the copy](rclone-recipe-ruins-the-copy.md) | fixed |
| [A token that could not be renewed still vouches for the tree](read-only-tree-keeps-its-token-and-deletes.md) | fixed |
| [A mirror that reboots while behind gives no `/latest`](rebooted-slow-mirror-serves-no-latest.md) | fixed |
| [The record can't say who staged a file](record-cant-say-who-staged-a-file.md) | fixed |
| [The record says that a recovery which left files out changed nothing](record-omits-what-recover-left-out.md) | fixed |
| [Record says recover changed every path](record-says-recover-changed-every-path.md) | fixed |
| [Recover drops a fork's other side](recover-drops-a-forks-other-side.md) | fixed |
| [Recover garbles a prefix](recover-garbles-a-prefix.md) | fixed |
| [Recover hides a lost stage](recover-hides-a-lost-stage.md) | fixed |
| [Recover prefers the leaked key](recover-prefers-the-leaked-key.md) | fixed |
| [A revocation that exited 0 is undone by a recovery](recovery-brings-back-revoked-keys.md) | fixed |
| [A recovery forgets the silent mirrors](recovery-forgets-silent-mirrors.md) | fixed |
| [Recovery leaves apt unauthenticated](recovery-leaves-apt-unauthenticated.md) | fixed |
| [After a recovery, unpinned URLs give a file that only a tag keeps](recovery-serves-a-tags-deleted-file-unpinned.md) | fixed |
| [The redirector refused every resume while the origin was down](redirector-refuses-resumes-with-origin-down.md) | fixed |
| [Redirector stays behind with near mirror](redirector-stays-behind-with-near-mirror.md) | fixed |
| [Redirector stops search at skipped version](redirector-stops-search-at-skipped-version.md) | fixed |
| [A refill that skips hidden files undoes a revert](refill-by-glob-undoes-a-revert.md) | fixed |
| [A refused large publish fills the followers](refused-large-publish-blocks-others.md) | fixed |
| [A registrar stalled publishing](registrar-stalls-publishing.md) | fixed |
| [Rehearsal reports false damage](rehearsal-reports-false-damage.md) | fixed |
| [The guard against an older `Release` missed far symlinks](release-behind-a-far-symlink.md) | fixed |
| [A removed node's credential read an embargo at a node that was cut off](removed-credential-reads-embargo-at-cut-off-node.md) | fixed |
| [A removed node that is half of a repo.toml acknowledges](removed-half-acknowledges-a-publish.md) | fixed |
| [A removed node is sent files under embargo](removed-node-gets-embargoed-uploads.md) | fixed |
| [A removed node's clock still counts](removed-nodes-clock-still-counts.md) | fixed |
| [A republished file took every mirror down](republished-file-takes-every-mirror-down.md) | fixed |
| [A rerun on a new runner undoes a revert](rerun-on-a-new-runner-undoes-a-revert.md) | fixed |
| [A rerun says that a file is saved which `recover` left out](rerun-says-saved-for-a-file-recover-left-out.md) | fixed |
| [A respin brings a withdrawn file back](respin-brings-back-a-deleted-file.md) | fixed |
| [A restart in a first copy withholds `/latest`](restart-in-a-first-copy-withholds-latest.md) | fixed |
| [A restart without the origin frees half a tag](restart-without-origin-frees-half-a-tag.md) | fixed |
| [A restored mirror believes a stale peer](restored-mirror-believes-a-stale-peer.md) | fixed |
| [A restored order spoiled a sound backup](restored-order-spoils-a-sound-backup.md) | fixed |
| [A restored tree that was never checked out deletes published files](restored-tree-deletes-published-files.md) | fixed |
| [A retried takedown erases the mended staged file](retried-stage-takedown-erases-good-file.md) | fixed |
| [A used id drops other bytes with exit 0](reused-id-drops-other-bytes.md) | fixed |
| [A revert is acknowledged over rot](revert-is-acknowledged-over-rot.md) | fixed |
| [A revert of one folder stops another folder's job](revert-of-one-folder-stops-another-folders-job.md) | fixed |
| [A revert over a takedown said that the upload was lost](revert-over-a-takedown-says-unavailable.md) | fixed |
| [A revert stopped the build farm](revert-stops-the-build-farm.md) | fixed |
| [A revert waits for the mistake's patch](revert-waits-for-the-mistakes-patch.md) | fixed |
| [A revocation goes to a removed node](revoke-goes-to-a-removed-node.md) | fixed |
| [A narrow key froze all publishing](revoked-key-freezes-all-publishing.md) | fixed |
| [A revoked key went on reading a stage](revoked-key-goes-on-reading-a-stage.md) | fixed |
| [A revoked key's copy ran on](revoked-keys-copy-runs-on.md) | fixed |
| [Rootless pacstrap cant pin](rootless-pacstrap-cant-pin.md) | fixed |
| [A rotation stopped a cache behind a CDN](rotation-kills-cache-behind-cdn.md) | fixed |
| [Stamps that have run away have no way back](runaway-stamps-have-no-way-back.md) | fixed for the nodes' clocks; a path that changes twice a second still runs ahead |
| [A script reverts the number that its empty publish printed](script-reverts-another-publishers-version.md) | fixed |
| [An export's scrub made a downstream mirror delete a good file](scrub-makes-downstream-delete-a-good-file.md) | fixed |
| [Second recover deletes backup's tags](second-recover-deletes-backups-tags.md) | fixed |
| [Second recover drops backup's record](second-recover-drops-backups-record.md) | fixed |
| [A second recovery takes renumbered versions for dropped ones](second-recovery-drops-renumbered-ids.md) | fixed |
| [A second revision waits behind a release](second-revision-waits-behind-a-release.md) | fixed |
| [A second staged index hid a deletion from the first](second-staged-index-hides-a-deletion.md) | fixed |
| [A second try at a release lands nothing](second-try-at-a-release-lands-nothing.md) | fixed |
| [Setup again keeps the old servers](setup-again-keeps-the-old-servers.md) | fixed |
| [Setup drops a later suites components](setup-drops-a-later-suites-components.md) | fixed |
| [Setup takes key from below floor](setup-takes-key-from-below-floor.md) | fixed |
| [A sleeping large publish holds the whole tree](sleeping-large-publish-holds-the-whole-tree.md) | fixed |
| [A slightly wrong leader misdates versions](slightly-wrong-leader-misdates-versions.md) | fixed |
| [Slow clients freeze a mirror behind a proxy](slow-clients-freeze-a-proxied-mirror.md) | fixed |
| [A slow leader gives a false conflict](slow-leader-gives-a-false-conflict.md) | fixed |
| [A slow link to the recovered node loses a publish](slow-link-to-recovered-node-loses-a-publish.md) | fixed |
| [A mirror's slow clock ends the late week](slow-mirror-clock-ends-the-late-week.md) | fixed |
| [A slow mirror throws its patches away](slow-mirror-throws-its-patches-away.md) | fixed |
| [A small publish blocks the log as a disk fills](small-publish-blocks-the-log.md) | fixed |
| [A sole voter believes a mirror that missed a publish](snapshot-loses-what-the-mirror-missed.md) | fixed |
| [A spread after a partial landing discloses a withdrawn file](spread-after-landing-leaks-withdrawn-file.md) | fixed |
| [A spread discloses a file that was taken out](spreading-discloses-a-removed-file.md) | fixed |
| [A narrow key's staged copy takes a replaced file](staged-copy-takes-a-replaced-file.md) | fixed |
| [A staged index lands without its package](staged-index-lands-without-its-package.md) | fixed |
| [A staged index landed without its staged package](staged-index-outlives-its-staged-package.md) | fixed |
| [A staged job is refused once its package has gone](staged-job-run-again-is-refused.md) | fixed |
| [A staged promotion lands a withdrawn package](staged-promotion-lands-a-withdrawn-package.md) | fixed |
| [A staged rollback vanishes from its stage](staged-rollback-is-dropped.md) | fixed |
| [A staged `--sync` kept a file after a drop](staged-sync-keeps-a-file-after-a-drop.md) | fixed |
| [An index that was staged with `--sync` was not checked at its landing](staged-sync-of-dists-skips-the-index-check.md) | fixed |
| [Staging again under one name undoes a revert](staging-again-undoes-a-revert.md) | fixed |
| [Staging hides a published file](staging-hides-a-published-file.md) | fixed |
| [Staging says that it made another job's version](staging-says-it-made-anothers-version.md) | fixed |
| [An admin's old notes erase a file that was published again](stale-notes-erase-a-republished-file.md) | fixed |
| [status hides the vouch beside a full node](status-hides-the-vouch-beside-a-full-node.md) | fixed |
| [A steady download is cut when others join](steady-download-is-cut-when-others-join.md) | fixed |
| [A thief's early version makes `recover --stolen` delete every tag](stolen-key-voids-tagged-releases.md) | fixed |
| [`recover --stolen` from a backup serves a thief's early version](stolen-recovery-serves-the-thiefs-version.md) | fixed |
| [A stopped export threw its work tree away](stopped-export-throws-away-what-had-arrived.md) | fixed |
| [Symlink changes content under one time](symlink-changes-content-under-one-time.md) | fixed |
| [`--sync` from a failed `tar` deletes files](sync-from-a-failed-tar-deletes-files.md) | fixed |
| [A tag is made on nodes that were left behind](tag-is-made-on-left-behind-nodes.md) | fixed |
| [A takedown beside a rotten folder frees a whole subtree](takedown-beside-rot-frees-a-subtree.md) | fixed |
| [A takedown blocked a folder behind a CDN](takedown-blocks-a-folder-behind-a-cdn.md) | fixed |
| [A takedown erased a stage's list of changes](takedown-erases-a-stages-changes.md) | fixed |
| [The store's model of takedowns fails about one run in seven](takedown-model-fails-now-and-then.md) | fixed |
| [A staged index that was taken down couldn't be replaced](taken-down-staged-index-cant-be-replaced.md) | fixed |
| [Taking a file out of a stage deletes the published one](taking-a-file-out-deletes-the-published-one.md) | fixed |
| [The manual's line for a tar dropped another builder's package](tar-recipe-drops-another-builders-package.md) | fixed |
| [A tree's token gets into its published list of checksums](token-gets-into-a-published-checksum-list.md) | fixed |
| [A trip with only a takedown brought nothing](trip-with-only-a-takedown-brings-nothing.md) | fixed |
| [`recover --up-to` an expired version falls back to an old tag](up-to-an-expired-version-falls-back-to-a-tag.md) | fixed |
| [Up to keeps half a stage](up-to-keeps-half-a-stage.md) | fixed |
| [An upgrade signs other checkpoints, and the origin halts](upgrade-signs-other-checkpoints-and-halts.md) | fixed for every release |
| [An upload that spans a recovery is lost](upload-across-a-recovery-is-lost.md) | fixed |
| [An urgent run's index named packages that were only staged](urgent-index-names-unlanded-packages.md) | fixed |
| [A used id revealed staged paths](used-id-reveals-staged-paths.md) | fixed |
| [User without a home cant download](user-without-a-home-cant-download.md) | fixed |
| [verify after a crash ends an embargo](verify-after-a-crash-ends-embargo.md) | fixed |
| [Verify passes copy without its stage](verify-passes-copy-without-its-stage.md) | fixed |
| [A version that `rotate` cut off expires on its only mirror](version-cut-off-by-rotate-expires.md) | fixed |
| [`status --wait` counts a mirror that has lost part of its version](wait-counts-a-mirror-that-lost-its-version.md) | fixed |
| [`status --wait` passes for a version that a recovery lost](wait-succeeds-for-a-lost-version.md) | fixed |
| [A waiting request confirmed an embargoed hash](waiting-request-confirms-an-embargoed-hash.md) | fixed |
| [`watch` ignores `origin_urls`](watch-ignores-origin-urls.md) | fixed |
| [The example of `watch` announced an empty change](watch-recipe-announces-an-empty-change.md) | fixed |
| [`watch` skips a version that has expired](watch-skips-an-expired-version.md) | fixed |
| [Wget resume splices through redirector](wget-resume-splices-through-redirector.md) | fixed; that a path which may change can't be resumed blindly is a limit |
| [wget saved a download as `NAME?no-resume`](wget-saves-no-resume-in-the-name.md) | fixed |
| [--when-spread conflicts with its own stage](when-spread-conflicts-with-its-own-stage.md) | fixed |
| [A fix with `--when-spread` waits behind a release](when-spread-fix-waits-behind-a-release.md) | fixed |
| [--when-spread leaves the stage of a killed run](when-spread-leaves-its-stage.md) | fixed |
| [--when-spread is refused because its base has expired](when-spread-outlasts-its-base.md) | fixed |
| [A wider revert under a used id exits 0 and reverts nothing](wider-revert-with-a-used-id-says-done.md) | fixed |
| [A refusal's advice leaves an index that names a deleted package](withdrawing-a-colleagues-package-is-refused.md) | fixed |
| [An addition to a stage waits for far or slow followers](additions-wait-for-far-followers.md) | fixed |
| [apt took a round trip for each package](apt-install-takes-a-round-trip-per-package.md) | fixed |
| [aria2 saved the Metalink under the image's name](aria2-saves-the-metalink-as-the-iso.md) | fixed |
| [A cache's miss outlasted its timeout](cache-miss-outlasts-its-timeout.md) | fixed |
| [A failed refresh moved the pin of dnf 4's cached index](dnf4-failed-refresh-moves-the-cached-pin.md) | fixed |
| [The drills stop at two right refusals](drills-stop-at-two-right-refusals.md) | fixed |
| [An export's scrub passed over a deleted file](export-never-restores-a-deleted-file.md) | fixed |
| [An export went on offering a version that a recovery gave up](export-offers-a-version-that-was-given-up.md) | fixed |
| [A stage that is sent on a few connections starves a reader](few-stages-starve-a-reader.md) | fixed |
| [A fix that is in two stages blocks a landing from its tree](fix-in-two-stages-blocks-a-landing.md) | fixed |
| [A mirror states a full disk in two wordings](full-disk-is-stated-late.md) | fixed |
| [A client that half-closes its connection gets a cut download](half-closed-client-is-cut.md) | fixed |
| [A killed job's receipt answers for more than it did](killed-copy-or-landing-rerun-says-done.md) | fixed |
| [A killed `--when-spread` put its own files under embargo](killed-when-spread-embargoes-its-own-files.md) | fixed |
| [The fault runner takes a right refusal for a broken promise](lab-editor-meets-the-undo-guard.md) | fixed |
| [A late takedown was recorded under a stage's inner path](late-takedown-names-a-stages-inner-path.md) | fixed |
| [A leader keeps the lead while it recounts](leader-keeps-the-lead-while-it-recounts.md) | partly fixed (not for a lost pack on a lone node or a bare majority) |
| [A node that was left behind misses what the recovery lacks](left-behind-node-misses-what-the-recovery-lacks.md) | fixed |
| [A tag's name that survives nowhere can be used again](limit-lost-tag-name-is-used-again.md) | partly fixed (a name that no log, backup, mirror or note has) |
| [A mirror with no room for the next version beside its own stays behind](mirror-needs-room-for-two-versions.md) | no fix possible |
| [Behind a proxy, a mirror's name could lead a client to a private address](name-leads-inside-behind-a-proxy.md) | fixed, as far as a client can |
| [Landing one stage ends another's embargo](other-stages-landing-ends-an-embargo.md) | fixed |
| [A publish whose leader pauses waits 5.5 s](paused-leader-is-asked-late.md) | fixed |
| [Pieces of a taken-down file were given while the counts were in doubt](pieces-given-during-a-recount.md) | fixed |
| [A pledged mirror loses `/latest` at a restart](pledged-mirror-loses-latest-at-a-restart.md) | fixed |
| [A power cut beside a full node stops publishing](power-cut-beside-a-full-node.md) | fixed |
| [A publish fails when the lead goes to a node on 0.6.0](publish-fails-when-the-lead-goes-to-an-old-node.md) | fixed |
| [Reads fail on a very slow link with a long queue](reads-fail-behind-a-long-queue.md) | partly fixed (1 read in 12 still fails, and so does one behind a queue of minutes) |
| [The record lost paths while disks were full, and a fork's other acts](record-loses-paths-on-full-disks.md) | fixed |
| [`recover` couldn't say that a stage under embargo had lost revisions](recover-cant-count-embargoed-revisions.md) | fixed |
| [A removed node's disk keeps the online key](removed-nodes-disk-keeps-the-online-key.md) | fixed (unless the admin gives `--keep-online-key`) |
| [A replaced mirror stops the next leader](replaced-mirror-stops-the-next-leader.md) | fixed |
| [A rerun that queues behind its revert undoes it](rerun-beside-its-revert-undoes-it.md) | fixed |
| [A restart forgets the disk check](restart-forgets-the-disk-check.md) | fixed |
| [A restored file filled a mirror that didn't need it](restored-file-stops-a-small-mirror.md) | fixed |
| [A revert's id ignores --run-in](revert-id-ignores-run-in.md) | fixed |
| [A revert that is run again on a new runner undoes later publishes](revert-rerun-undoes-later-publishes.md) | fixed |
| [A file that is rewritten unchanged blocks deletions](rewritten-unchanged-file-blocks-deletions.md) | fixed |
| [`rotate` erased a file that a retired key had only withheld](rotate-erases-a-withheld-file.md) | fixed |
| [A builder's third run undoes a revert](second-rerun-of-a-builder-undoes-a-revert.md) | fixed |
| [Sockets take a small mirror past 200 MiB](sockets-pass-a-small-mirrors-memory.md) | partly fixed (a crowd fits on average, but not if all of its sockets are full; bytes in flight still come on top) |
| [A staged index lands without a package that was staged after it](staged-index-outlives-a-later-package.md) | fixed |
| [`stat` kept a mount's taken-down file readable](stat-keeps-a-mounts-taken-down-file-readable.md) | fixed |
| [`status --wait` passes a version under an uncommitted tail](status-wait-passes-a-version-under-an-uncommitted-tail.md) | fixed |
| [A silent mirror's time comes on top of an election](survey-waits-after-the-election.md) | fixed |
| [Each takedown emptied every cache](takedown-empties-every-cache.md) | fixed |
| [`takedown` gave up on nodes that were about to comply](takedown-ends-before-an-idle-upload.md) | fixed |
| [`takedown` said that all had complied, though some servers are in no report](takedown-report-leaves-servers-out.md) | fixed, for every server that is given a key; no fix is possible for the others |
| [An unproven node wins the election, and gives way](unproven-node-wins-the-election.md) | fixed |
| [An unreadable object keeps withdrawn bytes in its pack](unreadable-object-keeps-withdrawn-bytes.md) | fixed |
| [With `--unsigned`, a mirror can have its own package installed](unsigned-source-takes-a-forged-package.md) | fixed |
| [A copy's id stands for what its source gained long ago](used-id-of-a-copy-says-done-after-expiry.md) | no longer counted as a bug |
| [`status --wait` counts a mirror whose `/latest` fails or is older](wait-counts-a-mirror-without-latest.md) | fixed |
| [`wget2 --chunk-size` mixes an older copy with the new file](wget2-chunks-mix-two-versions.md) | fixed |
| [Wget2 never finished a path that had changed](wget2-loops-for-ever-on-a-changed-link.md) | fixed |
| [`--when-spread` is refused by the embargo on its own stage](when-spread-is-refused-by-its-own-embargo.md) | fixed |
| [A wrong `found` or vouch starts a second history](wrong-word-starts-a-second-history.md) | partly fixed (not where nothing speaks against the word) |
| [A restored file is refused during a recount](restored-file-is-refused-during-a-recount.md) | fixed |
| [A stage that lands in two parts deletes a file that was published meanwhile](split-landing-deletes-a-file-published-meanwhile.md) | fixed |
| [An edit after a burst looks like a restore](edit-after-a-burst-looks-restored.md) | fixed |
| [A mirror frees a missed version that it couldn't save](mirror-deletes-a-missed-version-it-could-not-save.md) | fixed |
| [A mirror's tar outlasts a takedown](mirrors-saved-tar-outlasts-a-takedown.md) | fixed |
| [One damaged file stops a left-behind node's tar](one-damaged-file-stops-a-left-behind-nodes-rescue.md) | fixed |
| [A replacement looks caught up without a file](replacement-looks-caught-up-without-a-file.md) | fixed |
| [A second recovery hides what a mirror has](second-recover-hides-what-a-mirror-has.md) | fixed |
| [A left-behind node's whole tar lists no deletions](whole-tree-rescue-lists-no-deletions.md) | fixed |
| [A mount refuses a file that has just been restored](mount-refuses-a-restored-file.md) | fixed |
| [apt keeps a lost Release with an asctime date](apt-keeps-a-lost-release-with-an-asctime-date.md) | fixed |
| [apt keeps a Release that was pulled before its revert](apt-keeps-a-pulled-release.md) | fixed |
| [apt keeps a taken-down Release whose predecessor has expired](apt-keeps-a-taken-down-head-release.md) | fixed |
| [A closed file and a takedown stopped an export](closed-file-and-takedown-stop-an-export.md) | fixed |
| [A copied index names a rebuilt package](copied-index-names-a-rebuilt-package.md) | fixed |
| [A working copy's index is refused after its pool moves](copy-refused-after-a-pool-moves.md) | fixed |
| [Nodes that are cut off acknowledge rotations and takedowns](cut-off-nodes-take-rotations-and-takedowns.md) | fixed |
| [dnf 5's user is told to run `slipway pin`](dnf5-is-told-to-run-slipway-pin.md) | fixed |
| [A drop of a revoked key turns a take-out into a deletion](drop-revoked-turns-a-take-out-into-a-deletion.md) | fixed |
| [A read of an erased file outlasts its timeout beside a paused mirror](erased-file-waits-for-a-paused-mirror.md) | fixed |
| [An export dates a replaced symlink alike](export-dates-a-replaced-symlink-alike.md) | fixed |
| [An export dates a restored file back after a recovery](export-dates-a-restored-file-back-after-recover.md) | fixed |
| [An export dates two indexes alike after a recovery](export-dates-two-indexes-alike-after-recover.md) | fixed |
| [An export kept a damaged copy of a taken-down file](export-keeps-a-damaged-taken-down-file.md) | fixed |
| [A late reader of an export gets another version through a symlink](export-reader-gets-another-version-through-a-symlink.md) | fixed for symlinks; open for `..` |
| [A late reader of an export gets another version through two symlinks](export-reader-gets-another-version-through-two-symlinks.md) | fixed |
| [Mending an export puts another version under a pinned URL](export-repair-puts-another-version-under-a-pinned-url.md) | fixed |
| [A far publisher on a slow uplink loses 2 to 4 s](far-publisher-on-a-slow-uplink-loses-time.md) | partly fixed (a publisher with no measure of its link still loses that time) |
| [A fast clock stretched the week of lost ids](fast-clock-stretches-the-week-of-lost-ids.md) | fixed |
| [A fix waits behind a stage that has landed](fix-waits-behind-a-landed-stage.md) | no fix possible |
| [A flat rpm repository's index lands without its package](flat-rpm-index-lands-without-its-package.md) | fixed |
| [A fleet that is short of CPU is slow](fleet-short-of-cpu-is-slow.md) | open, and only slow |
| [A freshly signed Release is refused after a takedown](freshly-signed-release-is-refused-after-a-takedown.md) | fixed, and in no release |
| [An install falls back to servers that setup no longer allows](https-only-apt-falls-back-to-plain-http.md) | fixed |
| [The guard on indexes misses a changed link to a folder](index-guard-misses-a-changed-folder-link.md) | fixed |
| [The guard on indexes misses a package behind a symlink](index-guard-misses-a-package-behind-a-symlink.md) | fixed |
| [The index of a staged rebuild can't be staged](index-of-a-staged-rebuild-cant-be-staged.md) | fixed |
| [An index that is staged before its rebuilt package is refused](index-staged-before-its-rebuilt-package-is-refused.md) | fixed |
| [A job that is run again on a second runner blocks its copy](job-rerun-on-a-second-runner-blocks-its-copy.md) | fixed |
| [A redirector that is held at an old version splices a resume](lagging-redirector-splices-a-resume.md) | fixed |
| [A landing brings back a new package that was reverted](landing-brings-back-a-reverted-new-package.md) | fixed |
| [A landing's own index names what its stage deletes](landings-own-index-names-what-its-stage-deletes.md) | fixed |
| [A later list hides a rebuild from another list](later-list-hides-a-rebuild-from-another-list.md) | fixed |
| [A leftover `SLIPWAY_VERSION` takes an export back](leftover-variable-takes-an-export-back.md) | fixed |
| [A stale list has the new hash under another name](list-has-the-new-hash-under-another-name.md) | fixed |
| [A mapped file of an expired version outlasted a takedown](mapped-file-of-an-expired-version-outlives-a-takedown.md) | fixed |
| [A mount's mapped pages outlasted a takedown](mapped-pages-outlast-a-takedown.md) | fixed |
| [A mirror's mark keeps a pledge that was dropped](mark-keeps-a-pledge-that-was-dropped.md) | fixed |
| [A mirror with no checkpoint freed a version that a recovery missed](mirror-behind-an-old-relay-frees-a-missed-version.md) | fixed |
| [The index of an archive inside another is refused](nested-archives-index-is-refused.md) | fixed |
| [A new `--https-only` client fails beside a mirror that is behind](new-https-only-client-fails-beside-a-slow-mirror.md) | fixed, and in no release |
| [A new symlink makes an export copy the files behind it](new-symlink-makes-an-export-copy.md) | open |
| [A newer Release is refused after a takedown](newer-release-refused-after-a-takedown.md) | fixed |
| [An old id is said to differ](old-id-is-said-to-differ.md) | fixed |
| [The packaged nginx cache splices a resume](packaged-nginx-cache-splices-a-resume.md) | fixed |
| [pacman can't install a cached package with no allowed server](pacman-cant-install-a-cached-package.md) | fixed, and in no release |
| [A power cut empties what the Go package has downloaded](power-cut-empties-what-go-download-finished.md) | fixed |
| [The record showed a lift that nobody gave](record-invents-a-lift.md) | fixed |
| [`recover` didn't ask about a log that had lost its end](recover-takes-a-cut-log-for-torn.md) | fixed |
| [The first fix after release day is refused](release-days-first-fix-is-refused.md) | fixed |
| [An interrupted `recover` never named its losses](rerun-of-recover-hides-its-losses.md) | fixed |
| [A rerun that can't read the origin undoes a later revert](rerun-with-the-origin-unread-undoes-a-revert.md) | fixed |
| [A respin is refused for a superseded primary.xml](respin-is-refused-for-a-superseded-primary.md) | fixed |
| [A respin and then any revision is refused](respin-then-any-revision-is-refused.md) | fixed |
| [A primary.xml that is staged again is not checked](restaged-primary-is-not-checked.md) | fixed |
| [A rolled-back node gives an old version after a restart](restart-ends-a-mandates-silence.md) | fixed (by undoing the change that caused it, before its release) |
| [A node that did without an object can't restart beside a dead node](restart-stalls-past-a-lost-object.md) | fixed |
| [A download that resumes at a CDN mixes a file](resume-at-a-cdn-mixes-a-file.md) | fixed |
| [The test of a rebooted node sometimes rotted every copy](rot-test-rots-every-copy.md) | fixed |
| [A saved tar was refused if a folder had replaced a symlink](saved-tar-is-refused.md) | fixed |
| [A saved tar was refused if an empty folder had replaced a symlink](saved-tar-with-an-empty-folder-is-refused.md) | fixed |
| [A second adoption leaves the served path behind](second-adoption-leaves-the-served-path-behind.md) | fixed, and in no release |
| [A second staged incremental tar is refused](second-staged-incremental-tar-is-refused.md) | fixed |
| [A release's second try had no guard against other stages](second-try-at-a-release-has-no-embargo.md) | fixed |
| [A slow node fills the other nodes' disks](slow-node-fills-the-others-disks.md) | fixed |
| [A small publish on a damaged head blocks the log](small-publish-on-a-damaged-head-blocks-the-log.md) | fixed |
| [A staged index lands after its package is taken out](staged-index-lands-after-its-package-is-taken-out.md) | fixed |
| [A staged Sources is refused after a move to main](staged-sources-refused-after-a-move-to-main.md) | fixed |
| [An origin that is short of CPU keeps changing leaders](starved-origin-changes-leaders.md) | open |
| [A crowd of mirrors with no working key starves a new fleet](keyless-crowd-starves-a-cold-fleet.md) | partly fixed (the relays now finish, but they and publishes still share the origin's link evenly with the crowd) |
| [A take-out after a second staging deletes the published file](take-out-after-a-restage-deletes-the-published-file.md) | fixed |
| [A take-out that is run twice deletes the published file](take-out-run-twice-deletes-the-published-file.md) | fixed |
| [A backup's file that the user might not read was called damaged](unreadable-backup-is-called-damaged.md) | fixed |
| [After `--up-to`, the record lost what the dropped versions had changed](up-to-loses-the-records-paths.md) | fixed |
| [A used `--id` hides a working copy's rollback](used-id-hides-a-working-copys-rollback.md) | fixed |
| [A used id swallows a later deletion](used-id-swallows-a-later-deletion.md) | fixed |
| [One bad bit in a backup's index lost sound files](verified-backup-loses-files.md) | fixed |
| [A working copy's guard on indexes follows no symlink](working-copys-index-guard-follows-no-symlink.md) | fixed |
| [A job conflicts after a rerun that could read no version](job-after-an-unread-rerun-conflicts.md) | fixed |
| [The retained list of an undone addition stops a landing](retained-primary-of-an-undone-addition-is-refused.md) | fixed |
| [A retained list that is current again goes unchecked](retained-primary-restaged-is-not-checked.md) | fixed |
| [apt keeps a pulled Release behind an old symlink](apt-keeps-a-pulled-release-behind-an-old-symlink.md) | fixed |
| [`recover --stolen` revives a deleted tag in silence](stolen-recovery-revives-a-deleted-tag.md) | fixed |
| [A mirror's damaged index makes `recover` drop sound files](mirrors-bad-index-makes-recover-drop-files.md) | fixed |
| [An older InRelease replaces a Release](older-inrelease-replaces-a-release.md) | fixed |
| [An index that can't be rebuilt withholds sound objects](stuck-bad-index-withholds-sound-objects.md) | fixed |
| [A test finds its own port still taken](same-port-test-finds-its-port-taken.md) | fixed |
| [A carried preview kept the stage's stamp on a published file](carried-preview-keeps-the-stages-stamp.md) | fixed |
| [Frequent versions keep a stage from spreading](frequent-versions-starve-a-stage.md) | fixed |
| [A push that meets trouble costs the origin more copies](push-in-trouble-costs-copies.md) | fixed |
| [A first copy straight after a huge import times out](first-copy-of-a-huge-import-times-out.md) | fixed by reading; not run again at 20 million files |

## Known in 0.8.0, or found since

| Bug | State |
|---|---|
| [An abandoned download lets one read push out a cache's popular files](abandoned-download-lets-one-read-push-out-a-caches-hot-files.md) | fixed |
| [An add-only key replaces a file through a stage](add-only-key-replaces-a-file-through-a-stage.md) | fixed |
| [`--allow-mass-delete` publishes a restored file](allow-mass-delete-publishes-a-restored-file.md) | fixed |
| [Behind a cache, apt keeps a lost index](apt-behind-a-cache-keeps-a-lost-index.md) | a fault of the manual, which is mended; no server can tell |
| [apt is sent back to a dead mirror by a peer](apt-is-sent-back-to-a-dead-mirror-by-a-peer.md) | fixed |
| [An apt list that was cut in mid-line landed](apt-list-that-is-cut-in-mid-line-lands.md) | fixed |
| [An apt proxy gets translations of another version](apt-proxy-gets-translations-of-another-version.md) | fixed |
| [apt that retries keeps missing a new repository](apt-that-retries-keeps-missing-a-new-repository.md) | fixed |
| [apt's update fails with kept lists and a mirror that is behind](apt-update-fails-with-kept-lists-and-a-behind-mirror.md) | fixed |
| [One `/at/` URL gave two versions](at-a-time-gives-two-versions.md) | fixed |
| [A malformed .slipwaypartial is blamed on .slipwayignore](bad-slipwaypartial-is-blamed-on-slipwayignore.md) | fixed |
| [A mirror behind a balancer is told that its version was taken](balanced-mirror-is-told-its-version-was-taken.md) | fixed |
| [A Berkeley DB file named Packages is refused](berkeley-db-named-packages-is-refused.md) | fixed |
| [A boot with an old clock forgets the month's traffic](boot-with-an-old-clock-forgets-the-months-traffic.md) | fixed |
| [A broken list lands if the tree has its copy](broken-list-lands-if-the-tree-has-its-copy.md) | fixed |
| [A builder's next job lands a reverted package](builders-next-job-lands-a-reverted-package.md) | fixed |
| [Builders starve once a stage is prepared](builders-starve-once-a-stage-is-prepared.md) | fixed |
| [A busy mirror passes its memory while it catches up](busy-mirror-passes-its-memory-while-it-catches-up.md) | open |
| [A cache fetches an old origin's checkpoint for ever](cache-fetches-an-old-origins-checkpoint-for-ever.md) | fixed |
| [A cache has no config file](cache-has-no-config-file.md) | fixed |
| [A cache that uses up the inodes stays on its version](cache-that-uses-up-the-inodes-stays-on-its-version.md) | fixed |
| [A CDN that hides a range splices a download](cdn-that-hides-a-range-splices-a-download.md) | fixed for curl and wget while a mirror of 0.9.0 has the file; otherwise only for wget behind nginx or Varnish 7.1 |
| [check-indexes ignores .slipwaypartial](check-indexes-ignores-slipwaypartial.md) | fixed |
| [check-indexes passes a stale repodata.json.zst](check-indexes-passes-a-stale-conda-zst.md) | fixed |
| [A clean-up job's rerun deleted a restored file again](cleanup-jobs-rerun-deletes-a-restored-file-again.md) | fixed |
| [A clock that is set back lets a landing undo a revert](clock-set-back-lets-a-landing-undo-a-revert.md) | fixed |
| [A step of the clock while a node is down ends its mark](clock-step-while-a-node-is-down-ends-its-mark.md) | the product does as its manual says; the lab's judge doesn't allow for it |
| [A closed installer image beneath `dists` is published](closed-installer-image-beneath-dists-is-published.md) | fixed |
| [The garbage collector takes most of a busy relay's CPU](collector-takes-a-busy-relays-cpu.md) | fixed |
| [A command that looks like a poll is mixed](command-that-looks-like-a-poll-is-mixed.md) | partly fixed; no rule can fix the rest |
| [The Compose recipe refuses CRLF files](compose-recipe-refuses-crlf-files.md) | fixed |
| [A conda shard names a missing package](conda-shard-names-a-missing-package.md) | fixed |
| [A copied mirror withholds `/latest` after each reboot](copied-mirror-withholds-latest-after-each-reboot.md) | fixed |
| [A copy that is run again is refused for its source](copy-run-again-is-refused-for-its-source.md) | fixed |
| [`mirror --once` gives up on a checkpoint that is cut](cron-mirror-gives-up-on-a-cut-checkpoint.md) | fixed |
| [A cron mirror with a source stops for good after `rotate`](cron-mirror-with-a-source-stops-for-good-after-rotate.md) | fixed |
| [A cut apt list lands in place of an empty one](cut-apt-list-lands-in-place-of-an-empty-one.md) | open; no fix is possible without refusing sound lists |
| [A redirector that is cut off gives icons of another version](cut-off-redirector-gives-icons-of-another-version.md) | fixed |
| [A cut pacman database in tar or compress landed](cut-pacman-database-in-tar-or-compress-lands.md) | fixed |
| [A cut pacman database lands behind its symlink](cut-pacman-database-lands-behind-its-symlink.md) | fixed |
| [A damaged audit log fails every later backup](damaged-audit-log-fails-every-later-backup.md) | fixed |
| [A damaged audit log lets a landing undo a revert](damaged-audit-log-lets-a-landing-undo-a-revert.md) | fixed |
| [A `.db` beside its archive disagrees with its sums](db-download-beside-its-archive-disagrees-with-its-sums.md) | fixed |
| [A dead spare source blanks `/latest` after a reboot](dead-spare-source-blanks-latest-after-a-reboot.md) | fixed |
| [A Debian-sized origin passes its memory](debian-sized-origin-passes-its-memory.md) | fixed |
| [Deep names in an index kill the origin](deep-names-in-an-index-kill-the-origin.md) | fixed |
| [A delayed grant revives a forgotten key](delayed-grant-revives-a-forgotten-key.md) | fixed |
| [A delayed `stage open` undoes a close](delayed-stage-open-undoes-a-close.md) | fixed |
| [Deleted packages lock registrars out](deleted-packages-lock-registrars-out.md) | fixed |
| [A deletion that was reverted after a recovery was blamed on it](deletion-reverted-after-a-recovery-is-blamed-on-it.md) | fixed |
| [A redirector's request outlives its client](direct-request-outlives-its-client.md) | fixed |
| [A dnf that polls keeps a lost version](dnf-that-polls-keeps-a-lost-version.md) | fixed |
| [dnf under mock gets two versions](dnf-under-mock-gets-two-versions.md) | fixed |
| [dnf 4 installs from the origin while the mirrors are behind](dnf4-installs-from-the-origin-while-mirrors-are-behind.md) | fixed |
| [dnf 5 is mixed while it asks about a key](dnf5-is-mixed-while-it-asks-about-a-key.md) | fixed |
| [A dnf 5 that was stopped twice at its prompt is mixed](dnf5-stopped-twice-at-its-prompt-is-mixed.md) | fixed, and in no release |
| [A dnf 5 that once declined a key is mixed](dnf5-that-once-declined-a-key-is-mixed.md) | fixed |
| [dnf 5 with four changed repositories stays stale](dnf5-with-four-changed-repositories-stays-stale.md) | fixed |
| [dnf 5 with many signed repositories stays stale](dnf5-with-signed-repositories-stays-stale.md) | open; 0.8.0 passes. Two fixes were built, and each brought a mix back |
| [A download after a `.db` file disagrees with its sums](download-after-a-db-file-disagrees-with-its-sums.md) | fixed |
| [A download disagrees with a checksum of another name](download-disagrees-with-a-checksum-of-another-name.md) | fixed |
| [A download named .img.7z keeps other downloads old](download-named-img-7z-keeps-other-downloads-old.md) | fixed, and in no release |
| [A download named `.zstd` or `sources` keeps other downloads old](download-named-zstd-or-sources-keeps-other-downloads-old.md) | partly fixed |
| [A download, another, and then its sums disagree](download-then-another-then-its-sums-disagree.md) | fixed |
| [Dropping a revoked key ends an embargo](dropping-a-revoked-key-ends-an-embargo.md) | fixed |
| [Dropping an architecture is refused](dropping-an-architecture-is-refused.md) | fixed |
| [A dry run compares every tag with the head](dry-run-compares-every-tag-with-the-head.md) | fixed |
| [A dry run passes a tar's hard-linked index](dry-run-passes-a-tars-hard-linked-index.md) | fixed |
| [A dry run with a new .slipwaypartial exits 6](dry-run-with-a-new-slipwaypartial-exits-6.md) | fixed |
| [Each deletion read every conda shard](each-deletion-reads-every-conda-shard.md) | fixed |
| [Each publish reads every repository](each-publish-reads-every-repository.md) | fixed |
| [Each small publish costs a request to every relay](each-small-publish-costs-a-request-to-every-relay.md) | fixed |
| [An embargo and an open stage both take a file](embargo-and-open-stage-both-take-a-file.md) | fixed |
| [An embargoed file lands during a rolling upgrade from 0.7.0](embargoed-file-lands-during-a-rolling-upgrade.md) | fixed |
| [An index with no bytes replaces a working one](emptied-index-is-published.md) | fixed |
| [An emptied pacman repository keeps its old signature](emptied-pacman-repository-keeps-its-old-signature.md) | fixed |
| [A node that started on an empty store never got its stages](empty-store-starts-without-its-stages.md) | partly fixed (such a node counts for some seconds before it has them) |
| [A visit that has ended still gives an old archive](ended-visit-still-gives-an-old-archive.md) | fixed |
| [An export dates an index back at its next change after a recovery](export-dates-an-index-back-after-its-next-change.md) | fixed |
| [A failed reload is missing from `/status`](failed-reload-is-missing-from-status.md) | fixed |
| [A failed `revoke` takes effect at a later recovery](failed-revoke-takes-effect-at-a-later-recovery.md) | fixed |
| [A far micromamba with six channels stays stale](far-micromamba-with-six-channels-stays-stale.md) | fixed |
| [A far node takes over 10 s to join](far-node-takes-over-10s-to-join.md) | open |
| [A far parallel pacman with many repositories stays stale](far-parallel-pacman-with-many-repositories-stays-stale.md) | fixed |
| [A far site that reboots beside a silent origin never gives `/latest`](far-site-that-reboots-beside-a-silent-origin-never-gives-latest.md) | fixed |
| [An empty list's first package is refused if the pool is elsewhere](first-package-of-an-empty-list-is-refused-if-the-pool-is-elsewhere.md) | open |
| [A suite's first Release lands without some architectures](first-release-lands-without-some-architectures.md) | open; the one possible fix was built, and stops sound archives |
| [The first returned stage is too old to land](first-returned-stage-is-too-old-to-land.md) | fixed |
| [A restored disk that fits its mark shows one version less](fitting-mark-shows-one-version-less.md) | fixed |
| [Five downloads and then their sums disagree](five-downloads-then-their-sums-disagree.md) | fixed |
| [A fix to a staged file makes the stage start over](fix-to-a-staged-file-makes-the-stage-start-over.md) | fixed |
| [A flat repository beneath dists is refused](flat-repository-beneath-dists-is-refused.md) | fixed |
| [A folder that 0.8.0 deleted let a symlink rewrite a write-once path](folder-deleted-before-the-upgrade-lets-a-symlink-rewrite-a-write-once-path.md) | fixed, but for a version that gives over 10,000 paths through symlinks |
| [The follow script deletes `.slipwaypartial`](follow-script-deletes-slipwaypartial.md) | fixed |
| [A former symlink counts as write-once, and splices a download](former-symlink-counts-as-write-once-and-splices.md) | fixed |
| [A frozen mirror makes `pin` miss a new folder](frozen-mirror-makes-pin-miss-a-new-folder.md) | fixed |
| [With two mirrors frozen, dnf's downloads went to the origin](frozen-mirrors-send-dnf-to-the-origin.md) | fixed |
| [A frozen node hides the origin's objection from a far site](frozen-node-hides-the-origins-objection-from-a-far-site.md) | fixed |
| [A frozen redirector stalls its clients](frozen-redirector-stalls-its-clients.md) | fixed under the package's unit |
| [A frozen source holds up every other source's checkpoint](frozen-source-holds-up-every-checkpoint.md) | fixed |
| [A full copy-on-write disk forgets the month's traffic](full-copy-on-write-disk-forgets-the-months-traffic.md) | fixed for a restart; a reboot on a disk that takes no write at all still forgets |
| [A full disk ends HTTPS](full-disk-ends-https.md) | fixed |
| [A full export can't be freed by an exclusion](full-export-cant-be-freed-by-an-exclusion.md) | fixed |
| [A full export with its state on that disk stays for good](full-export-with-its-state-on-that-disk-stays-for-good.md) | fixed |
| [A full list of takedowns refuses all more](full-list-of-takedowns-refuses-all-more.md) | partly fixed (the limit is now about 20,000 orders) |
| [A full mount fails every read after a rotation](full-mount-fails-every-read-after-a-rotation.md) | fixed |
| [A peer with a full disk gave no index, and passed its health check](full-peer-gives-503-and-passes-healthz.md) | fixed |
| [A full mirror that rests repairs nothing](full-resting-mirror-repairs-nothing.md) | fixed |
| [A full state disk deletes an export's unfinished copy](full-state-disk-deletes-an-exports-unfinished-copy.md) | fixed, and in no release |
| [The git recipe is refused when a folder empties](git-recipe-is-refused-when-a-folder-empties.md) | fixed |
| [Versions that a recovery lacks free their write-once names](given-up-versions-free-their-write-once-names.md) | fixed, wherever a server in reach knows the names; no fix is possible before that |
| [Many grants at once time out at a far origin](grants-time-out-at-a-far-origin.md) | fixed |
| [apt that came by HTTP is sent to an HTTPS mirror](http-apt-is-sent-to-an-https-mirror.md) | fixed |
| [An idle revert's late retry succeeds, though the change is back](idle-reverts-late-retry-succeeds-though-the-change-is-back.md) | fixed |
| [The retry of a revert that changed nothing is refused](idle-reverts-retry-is-refused.md) | fixed |
| [`immutable add` reads no audit log past a recovery](immutable-add-reads-no-audit-log-past-a-recovery.md) | fixed |
| [A taken-down file counts as rewritten](immutable-calls-a-taken-down-file-rewritten.md) | fixed |
| [An index behind three symlinks is unchecked](index-behind-three-symlinks-is-unchecked.md) | fixed |
| [An index in another compression than its name's landed](index-in-another-compression-than-its-name-lands.md) | fixed |
| [An index with a damaged header or trailer landed](index-with-a-damaged-header-or-trailer-lands.md) | fixed |
| [An interrupted takedown makes a later one erase the wrong file](interrupted-takedown-makes-a-later-one-erase-the-wrong-file.md) | fixed |
| [A machine with only IPv6 was sent to a mirror with only IPv4](ipv6-only-reader-is-sent-to-an-ipv4-mirror.md) | fixed |
| [A job was refused after the revert of a package named log4cplus](job-is-refused-after-the-revert-of-a-package-named-log4cplus.md) | fixed |
| [A job that is run again reverts somebody else's version](job-run-again-reverts-somebody-elses-version.md) | fixed |
| [A job that is run again with a new key is dropped](job-run-again-with-a-new-key-is-dropped.md) | fixed |
| [A job that first ran on 0.8.0 undid a revert under a new key](job-that-first-ran-on-0.8-undoes-a-revert-under-a-new-key.md) | fixed |
| [A job that landed its own stage undid a revert](job-that-lands-its-own-stage-undoes-a-revert.md) | fixed |
| [A job that rewrote a conda, pip or Helm index was refused after another's revert](job-that-rewrites-a-conda-pip-or-helm-index-is-refused-after-anothers-revert.md) | fixed |
| [A job that rewrote rpm metadata was refused after another's revert](job-that-rewrites-rpm-metadata-is-refused-after-anothers-revert.md) | fixed |
| [A job that ran repo-add was refused after another's revert](job-that-runs-repo-add-is-refused-after-anothers-revert.md) | fixed |
| [A job that was staged at a recovery is run again, and undoes a revert](job-that-was-staged-at-a-recovery-is-run-again-and-undoes-a-revert.md) | fixed |
| [A job with other prefixes forgets its id](job-with-other-prefixes-forgets-its-id.md) | fixed |
| [A job's rerun after the upgrade undoes a revert](jobs-rerun-after-the-upgrade-undoes-a-revert.md) | fixed |
| [A job's rerun replaced a reverted keyring or index.html](jobs-rerun-replaces-a-reverted-keyring-or-index-html.md) | fixed |
| [A job's rerun that raced the revert undid it](jobs-rerun-that-races-the-revert-undoes-it.md) | fixed |
| [A rerun with a numbered package undid the revert of sources.list](jobs-rerun-with-a-numbered-package-undoes-the-revert-of-sources-list.md) | fixed |
| [A rerun with a zipped log undid the revert of an index](jobs-rerun-with-a-zipped-log-undoes-the-revert-of-an-index.md) | fixed |
| [A job's `revert --of-id` undoes another job's version](jobs-revert-of-id-undoes-another-jobs-version.md) | fixed |
| [`keep_free` blocks repairs](keep-free-blocks-repairs.md) | fixed |
| [`keep_free` without a unit keeps nothing](keep-free-without-a-unit-keeps-nothing.md) | fixed |
| [`--keep-times` reads the whole audit log](keep-times-reads-the-whole-audit-log.md) | open |
| [`--keep-times` searches every version for each folder](keep-times-searches-every-version-for-each-folder.md) | fixed |
| [Kept snapshots make each fix read indexes](kept-snapshots-make-each-fix-read-indexes.md) | fixed |
| [A key from a pipe is read twice](key-from-a-pipe-is-read-twice.md) | fixed |
| [A key in a .deb with no md5sums was published](key-in-a-deb-with-no-md5sums-is-published.md) | fixed |
| [A key in a file from zstd --long=31 was published](key-in-a-long-zstd-is-published.md) | fixed |
| [A key in a small xz or bzip2 file was published](key-in-a-small-xz-or-bzip2-is-published.md) | fixed |
| [A key in a v7 tar or a binary cpio was published](key-in-a-v7-tar-or-binary-cpio-is-published.md) | fixed |
| [A key in a zip's member after a .gz was published](key-in-a-zip-member-after-a-gz-is-published.md) | fixed |
| [A key in an RPM with an lzma payload was published](key-in-an-lzma-rpm-is-published.md) | fixed |
| [A mirror with no key keeps a missed takedown to itself](keyless-mirror-keeps-a-missed-takedown-to-itself.md) | fixed |
| [A keyless mirror waits behind every small read on a full link](keyless-mirror-waits-behind-every-small-read-on-a-full-link.md) | fixed |
| [A killed redirector mixes a lone micromamba](killed-redirector-mixes-a-lone-micromamba.md) | fixed |
| [The fault runner asks a recovery for what nobody had](lab-asks-a-recovery-for-what-nobody-had.md) | fixed |
| [The fault runner takes a retry's right refusal for a broken promise](lab-takes-a-retrys-right-refusal-for-a-fault.md) | fixed |
| [Landing a stage in parts undoes a revert](landing-in-parts-undoes-a-revert.md) | fixed |
| [A landing overtakes a `stage remove`](landing-overtakes-a-stage-remove.md) | fixed |
| [A landing's retry is refused with a false reason](landings-retry-is-given-a-false-reason.md) | fixed |
| [Saving a large checkpoint takes a mirror past its memory](large-checkpoint-passes-a-mirrors-memory.md) | fixed |
| [A large landing with a tree ignores `--overwrite`](large-landing-with-a-tree-ignores-overwrite.md) | fixed |
| [A queued push whose key is late takes the link from the sync](late-key-keeps-a-queued-push-going.md) | fixed |
| [A later revision that excludes a folder cancels its check](later-revision-that-excludes-a-folder-cancels-its-check.md) | fixed |
| [`/latest` sticks after a recovery, with `origin_urls`](latest-sticks-after-a-recovery-with-origin-urls.md) | fixed |
| [`/latest` sticks when a peer leaves, beside an origin that takes only GET](latest-sticks-when-a-peer-leaves-beside-a-get-only-origin.md) | fixed |
| [A leader that lacks a rotted stage refuses every publish](leader-that-lacks-a-rotted-stage-refuses-every-publish.md) | open |
| [A limit that a reload sets charges all past traffic](limit-set-by-a-reload-charges-all-past-traffic.md) | fixed |
| [A list lands ahead of its whole pool](list-lands-ahead-of-its-whole-pool.md) | fixed, but for an apt list with no `Release` |
| [A list or Release that apt can't parse replaces a sound one](list-or-release-that-apt-cant-parse-replaces-a-sound-one.md) | fixed |
| [A list with a wrong prefix replaces a working one](list-with-a-wrong-prefix-replaces-a-working-one.md) | fixed |
| [A lone dnf is mixed beside a missing repository](lone-dnf-is-mixed-beside-a-missing-repository.md) | fixed |
| [A lone dnf 5 stays on the old version](lone-dnf5-stays-on-the-old-version.md) | fixed |
| [A lone pacman with parallel downloads is mixed](lone-parallel-pacman-is-mixed.md) | fixed |
| [A lone zypper is taken for a crowd](lone-zypper-is-taken-for-a-crowd.md) | fixed |
| [A long burst hides a tagged version's date](long-burst-hides-a-tagged-versions-date.md) | fixed |
| [A file that was mended long ago was refused after a recovery](long-mended-file-is-refused-after-a-recovery.md) | fixed |
| [Files of 5 MB from zstd --long=31 still took the publisher gigabytes](long-zstd-files-of-5-mb-still-take-the-publisher-gigabytes.md) | fixed |
| [Machines at one address are mixed](machines-at-one-address-are-mixed.md) | fixed for apt and pacman; a limit for dnf 4 and zypper |
| [Many copies at once pass the origin's memory](many-copies-at-once-pass-the-origins-memory.md) | fixed |
| [Many jobs' keys stop every `revoke`](many-jobs-keys-stop-every-revoke.md) | fixed |
| [Many rotations let left-behind nodes acknowledge](many-rotations-let-left-behind-nodes-acknowledge.md) | fixed |
| [Many rpm databases hold up every publish after a restart](many-rpm-databases-hold-every-publish-after-a-restart.md) | fixed |
| [Many takedowns at once pass the origin's memory](many-takedowns-at-once-pass-the-origins-memory.md) | fixed |
| [`member remove` after a recovery shut a missed mirror out](member-remove-after-a-recovery-shuts-a-missed-mirror-out.md) | fixed |
| [`member remove` that is run again leaves the online key](member-remove-that-is-run-again-leaves-the-online-key.md) | fixed |
| [micromamba keeps getting 410 after a recovery](micromamba-keeps-getting-410-after-a-recovery.md) | fixed |
| [micromamba mixes a sharded channel](micromamba-mixes-a-sharded-channel.md) | fixed |
| [A mirror that has a version before the leader's store is unlisted](mirror-ahead-of-the-leader-is-unlisted.md) | fixed |
| [A mirror's dry run refuses a disk limit that would do](mirror-dry-run-refuses-a-limit-that-would-do.md) | fixed |
| [A mirror that is upgraded from 0.7.0 withholds `/latest` while the origin is down](mirror-from-0.7-withholds-latest.md) | fixed (never released) |
| [A mirror never syncs from a source that allows two connections](mirror-never-syncs-from-a-source-that-allows-two-connections.md) | fixed |
| [A missed mirror never offers a version that the recovery kept in part](missed-mirror-never-offers-a-half-spread-version.md) | fixed |
| [A missed mirror never offers a number that the recovered log had](missed-mirror-never-offers-a-number-that-the-log-had.md) | fixed |
| [A missed mirror never offers versions from before a rotation](missed-mirror-never-offers-versions-before-a-rotation.md) | fixed |
| [A mount fetches every listing again beside a mirror that is behind](mount-fetches-every-listing-again-beside-a-mirror-that-is-behind.md) | fixed |
| [A mount gives no `latest` once its state's disk is full](mount-gives-no-latest-once-its-state-disk-is-full.md) | fixed |
| [A mount waits a second for each taken-down file beside a frozen server](mount-waits-a-second-for-each-taken-down-file-beside-a-frozen-server.md) | fixed, and in no release |
| [A mount's readers wait a timeout each, in turn](mounts-readers-wait-a-timeout-each-in-turn.md) | fixed |
| [An origin that has moved or been recovered lets a restored site go back](moved-or-recovered-origin-lets-a-restored-site-go-back.md) | partly fixed (a recovery still forgets) |
| [A name that was deleted before its pattern splices a download](name-deleted-before-the-pattern-is-reused-and-splices.md) | fixed |
| [A narrow key's symlink bans names outside its prefix](narrow-keys-symlink-bans-names-outside-its-prefix.md) | fixed |
| [A new component's list, and then its Release, landed with no pool](new-components-list-then-its-release-lands-with-no-pool.md) | fixed |
| [A new conda gets the last command's version](new-conda-gets-the-last-commands-version.md) | fixed |
| [A working copy's new deletion is taken for a reverted one](new-deletion-is-taken-for-a-reverted-one.md) | no fault of the product; the lab's workload is mended |
| [A new folder isn't found while the mirrors are behind](new-folder-is-not-found-while-mirrors-are-behind.md) | fixed |
| [A mirror whose lanes are new reads a version twice](new-lanes-bring-a-version-twice.md) | fixed |
| [A new Python project is not found at the redirector](new-python-project-is-not-found-at-the-redirector.md) | fixed for uv's usual case, and in no release; open behind a proxy, where 0.8.0 passes |
| [A new redirector never starts while the origin is down](new-redirector-never-starts-while-the-origin-is-down.md) | fixed |
| [Before the first publish, a redirector said that no source was answering](new-redirector-says-no-source-answers.md) | fixed |
| [An odd conda index stops all large indexes](odd-conda-index-stops-all-large-indexes.md) | fixed |
| [`revoke` and `takedown` count an old mirror's unsaved copy](old-mirrors-unsaved-copy-counts.md) | fixed, unless that mirror's disk stalls |
| [An old node on 0.8.0 is released with its staged revisions](old-node-on-0.8-is-released-with-its-staged-revisions.md) | fixed |
| [What is only at the end of an old node's log never returns](old-nodes-last-acknowledged-revision-never-returns.md) | fixed |
| [Revisions that old nodes acknowledged never come back](old-nodes-revisions-never-come-back.md) | fixed, as far as old nodes are in reach; no fix is possible for the others |
| [An old origin refuses every new suite](old-origin-refuses-every-new-suite.md) | fixed |
| [An old origin's checkpoint passes a cache's size](old-origins-checkpoint-passes-a-caches-size.md) | fixed |
| [Old summaries of indexes filled the origin's disk](old-summaries-of-indexes-fill-the-origins-disk.md) | fixed |
| [`--once` vouches for a restored disk on one source's word](once-vouches-for-a-restored-disk-on-one-sources-word.md) | fixed |
| [One --allow-missing excuses every later index](one-allow-missing-excuses-later-indexes.md) | fixed |
| [One apt update names two versions](one-apt-update-names-two-versions.md) | fixed; [parallel clients](parallel-update-names-two-versions.md) have a remainder |
| [One collection's new dnf package breaks every source on 0.8.0](one-collections-new-dnf-package-breaks-every-source-on-0.8.0.md) | fixed, and in no release |
| [One command under sudo empties the admin's notes](one-command-under-sudo-empties-the-admins-notes.md) | fixed |
| [One key's index holds another key's file](one-keys-index-holds-anothers-file.md) | open; no fix is possible without a new declaration |
| [A one-node origin's old disk gives nothing back](one-node-origins-old-disk-gives-nothing-back.md) | fixed |
| [One node's restart forgets a site's retraction](one-nodes-restart-forgets-a-sites-retraction.md) | fixed |
| [One rotten staged file kept all an old node's stages back](one-rotten-staged-file-keeps-all-an-old-nodes-stages-back.md) | fixed |
| [An open stage's returned revisions become an embargo](open-stages-returned-revisions-become-an-embargo.md) | fixed |
| [The origin dies ahead of the mirrors, and no index is given](origin-dies-ahead-of-the-mirrors-and-no-index-is-given.md) | fixed |
| [With the origin down, a package that was deleted in a burst is refused](origin-down-after-a-burst-refuses-deleted-packages.md) | fixed |
| [An origin that is lost in a burst takes every deleted package with it](origin-lost-in-a-burst-refuses-every-deleted-package.md) | fixed |
| [An overwrite in a stage brings back a deleted file](overwrite-in-a-stage-brings-back-a-deleted-file.md) | fixed |
| [A package that was deleted in a burst is refused in a later outage](package-deleted-in-a-burst-is-refused-in-a-later-outage.md) | fixed |
| [A package that was deleted in a burst is sent to no mirror](package-deleted-in-a-burst-is-sent-to-no-mirror.md) | fixed |
| [A package that contradicts its SHA-512 lands](package-that-contradicts-its-sha512-lands.md) | fixed |
| [The packaged nginx gives a taken-down package](packaged-nginx-gives-a-taken-down-package.md) | fixed |
| [The packaged nginx mixes a slow update](packaged-nginx-mixes-a-slow-update.md) | fixed |
| [**lrzip came later.** It had been put off as a container for five other compressors, but four of those had decoders already, and its own pass of long matches is 40 lines.](pacman-database-in-a-rare-compression-is-unread.md) | None |
| [pacman gets a stale mirror's signature](pacman-gets-a-stale-mirrors-signature.md) | fixed |
| [A path with variables pins a version that lacks it](pacman-path-with-variables-pins-a-version-without-it.md) | fixed |
| [pacman's service forgets a database that it gave](pacman-service-forgets-a-database-that-it-gave.md) | fixed |
| [pacman's service mixes once a source was left out](pacman-service-mixes-once-a-source-was-left-out.md) | fixed |
| [pacman's service mixes a refresh round a slow repository](pacman-service-mixes-round-a-slow-repository.md) | fixed |
| [pacman's service refuses to refresh after the wrapper](pacman-service-refuses-to-refresh-after-the-wrapper.md) | fixed |
| [A restart of pacman's service mixes a refresh](pacman-service-restart-mixes-a-refresh.md) | fixed |
| [pacman's service stays stale after the clock is set back](pacman-service-stays-stale-after-the-clock-is-set-back.md) | fixed, and in no release |
| [pacman's update is mixed when a redirector dies](pacman-update-is-mixed-when-a-redirector-dies.md) | fixed |
| [pacman's database was refused after a recovery](pacmans-database-is-refused-after-a-recovery.md) | fixed |
| [pacman's third try mixes in a lost version](pacmans-third-try-mixes-in-a-lost-version.md) | fixed |
| [A padded pacman database is refused](padded-pacman-database-is-refused.md) | fixed |
| [Parallel pacman is mixed after a refresh that left a source out](parallel-pacman-is-mixed-after-a-refresh-that-left-a-source-out.md) | fixed |
| [Parallel pacman is mixed after its service restarts](parallel-pacman-is-mixed-after-its-service-restarts.md) | fixed, and in no release |
| [Parallel pacman is mixed by its service, with no fault](parallel-pacman-is-mixed-by-its-service-with-no-fault.md) | fixed |
| [A parallel update names two versions](parallel-update-names-two-versions.md) | fixed after a retry, and for conda's downloads; open for a first move, a prompt and micromamba's probes, where a fix was built and lost |
| [A passing read error loses a missed version](passing-read-error-loses-a-missed-version.md) | fixed |
| [A chain of patches fills a mirror's disk](patch-chain-fills-a-mirrors-disk.md) | fixed |
| [A chain of patches with a gap is fetched in vain](patch-chain-with-a-gap-is-fetched-in-vain.md) | fixed |
| [A pattern freezes a later conda channel](pattern-freezes-a-later-conda-channel.md) | fixed |
| [A peer that couldn't reach the version gave no index, and passed its health check](peer-without-the-origin-gives-503-and-passes-healthz.md) | fixed |
| [`pin --at` fails verification beside a rotation](pin-at-beside-a-rotation-fails-verification.md) | fixed |
| [After a burst, pin sends stock tools to the origin](pin-sends-everybody-to-the-origin-after-a-burst.md) | fixed |
| [pip and uv are mixed at the redirector](pip-and-uv-are-mixed-at-the-redirector.md) | fixed |
| [A pip job that ends with a new project keeps failing](pip-job-that-ends-with-a-new-project-keeps-failing.md) | open; 0.8.0 passes |
| [A pip that builds source packages is mixed](pip-that-builds-source-packages-is-mixed.md) | fixed, but for a slow build behind a proxy, or one whose child follows no source package |
| [A pip whose build needs a large wheel is mixed](pip-whose-build-needs-a-large-wheel-is-mixed.md) | fixed, if no proxy is between |
| [pip with a large wheel is a command behind](pip-with-a-large-wheel-is-a-command-behind.md) | open; 0.8.0 passes, and was mixed |
| [pip with a new project after a large wheel is mixed](pip-with-a-new-project-after-a-large-wheel-is-mixed.md) | fixed, and in no release |
| [A poller of fewer repositories stays stale](poller-of-fewer-repositories-stays-stale.md) | fixed |
| [A poller stays stale while redirectors are of two releases](poller-stays-stale-while-redirectors-are-of-two-releases.md) | open; it ends after 30 minutes, or with the upgrade |
| [A poller that is out of step is mixed at every version](poller-that-is-out-of-step-is-mixed-at-every-version.md) | fixed; its mirror image is a limit |
| [A poller that is out of step stays stale](poller-that-is-out-of-step-stays-stale.md) | fixed |
| [A power cut at a lone redirector mixes an update](power-cut-at-a-lone-redirector-mixes-an-update.md) | fixed |
| [A power cut parts a download from its signature](power-cut-parts-a-download-from-its-signature.md) | fixed |
| [A prepared landing passes an index that a fix broke](prepared-landing-passes-an-index-that-a-fix-broke.md) | fixed |
| [A publish with a long check never lands](publish-with-a-long-check-never-lands.md) | fixed |
| [Publishes of a million symlinks together passed a node's memory](publishes-of-a-million-symlinks-together-pass-a-nodes-memory.md) | fixed |
| [Publishes of many symlinks at once still passed the origin's memory](publishes-of-many-symlinks-at-once-still-pass-the-origins-memory.md) | fixed |
| [Pushes that queue leave a mirror far behind](pushes-that-queue-leave-a-mirror-far-behind.md) | fixed |
| [A quoted `SLIPWAY_PATH` made the redirector give 404 for everything](quoted-path-variable-gives-404.md) | fixed |
| [rclone can't download a large file at the redirector](rclone-cant-download-a-large-file-at-the-redirector.md) | no safe fix; a limit, as for any blind resume |
| [`rclone copyto` stays stale](rclone-copyto-stays-stale.md) | fixed |
| [An rclone job that copies the pool first stays stale](rclone-job-that-copies-the-pool-first-stays-stale.md) | fixed, and in no release |
| [An rclone job that fetches a file and then syncs stays stale](rclone-job-that-fetches-a-file-and-then-syncs-stays-stale.md) | fixed, and in no release; open behind a proxy, where 0.8.0 passes |
| [An rclone job that then leaves the pool out stays stale](rclone-job-that-then-leaves-the-pool-out-stays-stale.md) | fixed, and in no release |
| [An rclone job with trailing slashes stays stale](rclone-job-with-trailing-slashes-stays-stale.md) | fixed, and in no release; open behind a proxy, where 0.8.0 passes |
| [rclone mount cuts a large file in silence](rclone-mount-silently-cuts-a-large-file.md) | fixed, and in no release |
| [An rclone sync after a download of its sums is mixed](rclone-sync-after-a-download-of-its-sums-is-mixed.md) | fixed, and in no release |
| [An rclone sync after a look at a subfolder is mixed](rclone-sync-after-a-look-at-a-subfolder-is-mixed.md) | fixed, and in no release |
| [An rclone sync of a repository stays stale](rclone-sync-of-a-repository-stays-stale.md) | fixed |
| [An rclone sync of many folders stays stale](rclone-sync-of-many-folders-stays-stale.md) | fixed |
| [A recent time gets 503 while the origin lacks a majority](recent-time-gets-503-while-the-origin-lacks-a-majority.md) | fixed |
| [`recover` never watches a one-node origin](recover-never-watches-a-one-node-origin.md) | fixed |
| [`recover` publishes a change that was refused](recover-publishes-a-change-that-was-refused.md) | fixed |
| [`recover` takes a spent mirror for an empty one](recover-takes-a-spent-mirror-for-an-empty-one.md) | fixed |
| [A recovered stage replaces a file whose revert has returned](recovered-stage-replaces-a-file-whose-revert-returned.md) | fixed |
| [A recovered stage undoes a revert that the recovery missed](recovered-stage-undoes-a-returned-revert.md) | fixed |
| [A recovered stage undoes a revert](recovered-stage-undoes-a-revert.md) | fixed |
| [A recovery calls a version reverted that never was](recovery-calls-a-version-reverted-that-never-was.md) | fixed |
| [A recovery ends jobs' keys, and may forget which stages were open](recovery-ends-jobs-keys.md) | open |
| [A recovery forgets a job's revert that only mirrors had](recovery-forgets-a-jobs-revert-that-only-mirrors-had.md) | fixed, if a log or backup has the job |
| [A recovery forgets a reverted job that staged on 0.8.0](recovery-forgets-a-reverted-job-that-staged-on-0.8.md) | fixed, for a backup that 0.9.0 took |
| [A recovery forgets the embargo of a stage that it loses](recovery-forgets-an-embargo.md) | fixed, if any node or backup has the stage; no fix is possible otherwise |
| [A recovery forgets which jobs were reverted](recovery-forgets-which-jobs-were-reverted.md) | fixed, as far as anything that survives can tell |
| [A recovery lets a rerun undo a later revert](recovery-lets-a-rerun-undo-a-later-revert.md) | fixed, for reverts in the week after the recovery |
| [After a recovery, a rerun undoes a revert that was made on 0.8.0](recovery-lets-a-rerun-undo-a-revert-made-on-0.8.md) | partly fixed (not for a revert with a message of its own, or whose version has expired, unless a backup has it) |
| [A recovery of a long history forgets the newest job's revert](recovery-of-a-long-history-forgets-the-newest-jobs-revert.md) | fixed |
| [A recovery shuts new apt machines out of a suite with a binary Release.gpg](recovery-shuts-new-apt-out-of-a-suite-with-a-binary-release-gpg.md) | fixed, and in no release |
| [A recovery that misses a rotation strands readers](recovery-that-misses-a-rotation-strands-readers.md) | partly fixed (not with an outdated `root.key.lists`) |
| [A redirector that is cut from the origin refuses newly deleted packages](redirector-cut-from-the-origin-refuses-deleted-packages-after-a-burst.md) | fixed |
| [The redirector expired packages by its own clock](redirector-expires-a-package-during-an-outage.md) | fixed |
| [The redirector gave 404 for two URLs that it names](redirector-gives-404-for-its-own-advice.md) | fixed |
| [The redirector gives curl 410 for a retained package](redirector-gives-410-for-a-retained-package.md) | fixed |
| [A retained package gave 404 after nine changes of any symlink](redirector-loses-a-package-after-nine-relinks.md) | fixed |
| [A redirector that can't reach itself needs every peer](redirector-that-cant-reach-itself-needs-every-peer.md) | fixed |
| [Redirectors with the manual's peers can't be upgraded in turn](redirectors-with-the-manuals-peers-cant-be-upgraded-in-turn.md) | fixed, with a step in the upgrade |
| [Release day's fix is refused](release-day-fix-is-refused.md) | fixed |
| [A Release that lists its own signature is refused](release-that-lists-its-signature-is-refused.md) | fixed |
| [A Release without the plain list empties apt](release-without-the-plain-list-empties-apt.md) | fixed |
| [A repeated takedown erases a mended file](repeated-takedown-erases-a-mended-file.md) | fixed |
| [`repo-add` after a revert is refused](repo-add-after-a-revert-is-refused.md) | fixed |
| [reprepro's suite still landed ahead of its whole pool](reprepros-suite-still-lands-ahead-of-its-whole-pool.md) | fixed |
| [A rerun deleted a restored suite again after a recovery](rerun-deletes-a-restored-suite-again-after-a-recovery.md) | fixed |
| [A rerun undoes a large revert that only mirrors had](rerun-undoes-a-large-revert-that-only-mirrors-had.md) | fixed |
| [A rerun undid a revert that was made in a burst, after a recovery](rerun-undoes-a-revert-made-in-a-burst-after-a-recovery.md) | fixed |
| [A rerun undoes a revert that a missed mirror returned](rerun-undoes-a-revert-that-a-missed-mirror-returned.md) | fixed |
| [A rerun undoes the revert of a returned stage](rerun-undoes-the-revert-of-a-returned-stage.md) | fixed, for reverts in the week after the recovery |
| [A rerun with one other file name undoes a revert](rerun-with-one-other-file-name-undoes-a-revert.md) | fixed |
| [A rerun with other paths and bytes replaces a reverted file](rerun-with-other-paths-and-bytes-replaces-a-reverted-file.md) | fixed |
| [Restaging with `--check` blames another publish](restaging-with-check-blames-another-publish.md) | fixed |
| [A restart forgets a slow update behind a proxy](restart-forgets-a-slow-update-behind-a-proxy.md) | fixed |
| [A restart forgets the stopped mirrors, and stops publishing](restart-forgets-stopped-mirrors-and-stops-publishing.md) | fixed |
| [Restarted with the origin down, a redirector lost the deleted packages](restart-with-origin-down-loses-deleted-packages.md) | fixed |
| [A restarted node is silent on a stalled disk](restarted-node-is-silent-on-a-stalled-disk.md) | partly fixed (a publish can still exit 8) |
| [A restarted origin makes no xz patch](restarted-origin-makes-no-xz-patch.md) | fixed |
| [A restarted redirector gave 503 for deleted packages, for minutes](restarted-redirector-refuses-deleted-packages.md) | fixed |
| [A resting mirror serves a thief's version](resting-mirror-serves-a-thiefs-version.md) | fixed |
| [A restored mirror takes a burst's stamp for news](restored-mirror-takes-a-bursts-stamp-for-news.md) | fixed |
| [A restored mirror that skips ahead gives its backup's version](restored-mirror-that-skips-ahead-gives-its-backups-version.md) | fixed |
| [A resume of a write-once file got 412 just after a cut](resume-of-a-write-once-file-is-refused.md) | fixed |
| [A version's retention runs while `/latest` still names it](retention-runs-while-latest-names-the-version.md) | fixed |
| [A retried job with its own key undoes a revert](retried-job-with-its-own-key-undoes-a-revert.md) | fixed |
| [A returned job lands twice under one id](returned-job-lands-twice-under-one-id.md) | fixed |
| [Returned revisions lost a `stage remove`](returned-revisions-lose-a-stage-remove.md) | fixed |
| [A returned stage omits a revert](returned-stage-omits-a-revert.md) | fixed |
| [revert, cp and mv are refused for a package that was taken down](revert-and-mv-are-refused-for-a-taken-down-package.md) | fixed |
| [`revert --of-id` undoes others' changes after a recovery](revert-of-an-id-undoes-others-after-recover.md) | fixed |
| [The revert recipe refuses a suite's symlink](revert-recipe-refuses-a-suite-symlink.md) | fixed |
| [A revert that no server kept is undone by a recovered stage](revert-that-no-server-kept-is-undone-by-a-recovered-stage.md) | fixed |
| [A revert's late retry waits 8 s for a frozen node](reverts-late-retry-waits-for-a-frozen-node.md) | fixed |
| [`revoke` succeeds unmirrored when the public URL is down](revoke-succeeds-unmirrored-when-the-public-url-is-down.md) | fixed |
| [A `revoke` that was run again stayed unconfirmed in the notes](revoke-that-is-run-again-stays-unconfirmed-in-the-notes.md) | fixed |
| [A revoked key's revision came back from an old node, and landed](revoked-keys-revision-comes-back-from-an-old-node-and-lands.md) | fixed |
| [Revoking a job's first key drops its rerun](revoking-a-jobs-first-key-drops-its-rerun.md) | fixed |
| [After a burst, peers that were cut off vouch for a restored disk](rising-watermark-is-hidden-by-a-final-one.md) | fixed |
| [A rollback after a change of source takes `/latest` back](rollback-after-a-change-of-source-goes-back.md) | fixed |
| [A rollback is "not modified" at a stale mirror](rollback-is-not-modified-at-a-stale-mirror.md) | fixed |
| [A rolling archive goes back between redirectors](rolling-archive-goes-back-between-redirectors.md) | fixed |
| [`rotate` never ends beside steady publishes](rotate-never-ends-beside-steady-publishes.md) | fixed |
| [Rotations lock out a far, new machine](rotations-lock-out-a-far-new-machine.md) | fixed |
| [A rotten audit log stops landings for good](rotten-audit-log-stops-landings-for-good.md) | fixed |
| [An rpm index with whole URLs is refused](rpm-index-with-full-urls-is-refused.md) | fixed |
| [Saving the catalog passed the origin's memory](saving-the-catalog-passes-the-origins-memory.md) | fixed |
| [A script gets an old listing and new sums](script-gets-an-old-listing-and-new-sums.md) | the regression is fixed, and in no release; open for a publish between the two requests |
| [A script that checks each download stays stale](script-that-checks-each-download-stays-stale.md) | fixed |
| [A script that polls a listing stays stale](script-that-polls-a-listing-stays-stale.md) | fixed, but for the first minute |
| [A second pattern spins the leader](second-immutable-pattern-spins-the-leader.md) | fixed |
| [A second `rclone cat` is a command behind](second-rclone-cat-is-a-command-behind.md) | fixed, and in no release |
| [A second recovery lets a returned job's id land twice](second-recovery-lets-a-returned-jobs-id-land-twice.md) | fixed |
| [A second recovery loses a returned stage](second-recovery-loses-a-returned-stage.md) | fixed |
| [A second recovery never asks the first one's old nodes](second-recovery-never-asks-the-old-nodes.md) | fixed |
| [The second returned stage conflicts with the first](second-returned-stage-conflicts-with-the-first.md) | fixed |
| [A second start beside a full node stops publishing for good](second-start-beside-a-full-node-never-resumes.md) | partly fixed (a node that is away until the others have begun to count still needs a vouch) |
| [A matrix's second wheel was refused after the first's revert](second-wheel-of-a-matrix-is-refused-after-the-firsts-revert.md) | fixed |
| [A second write-once download gets the old sums](second-write-once-download-gets-the-old-sums.md) | fixed |
| [`setup` installs the key that was just replaced](setup-installs-the-key-that-was-just-replaced.md) | fixed |
| [A sibling with signed checksums or OpenWrt's index was refused](sibling-with-signed-checksums-or-an-openwrt-index-is-refused.md) | fixed |
| [A signal makes a full socket pass for writable](signal-makes-a-full-socket-writable.md) | fixed |
| [A signature is older than the file before it](signature-is-older-than-the-file-before-it.md) | fixed |
| [A dnf 4 that checks signatures fails once after a recovery](signed-dnf4-fails-once-after-a-recovery.md) | open; 0.8.0 passes |
| [Sites that name each other flood their source with watermarks](sites-that-name-each-other-flood-their-source-with-watermarks.md) | fixed |
| [A skipped version stops a slow mirror from jumping](skipped-version-stops-a-slow-mirror-from-jumping.md) | fixed |
| [.slipwaypartial misses a compressed name](slipwaypartial-misses-a-compressed-name.md) | fixed |
| [A slow clock and a dead spare blank `/latest` behind an old source](slow-clock-and-a-dead-spare-blank-latest-behind-an-old-source.md) | fixed |
| [A slow clock vouches for a restored disk](slow-clock-vouches-for-a-restored-disk.md) | fixed |
| [A slow mirror passes its memory for xz indexes](slow-mirror-passes-its-memory-for-xz-indexes.md) | fixed |
| [Small indexes run the origin out of memory](small-indexes-run-the-origin-out-of-memory.md) | fixed |
| [Small files from zstd --long=31 took the publisher gigabytes](small-long-zstd-files-take-the-publisher-gigabytes.md) | fixed |
| [`stage remove` cancels an earlier check](stage-remove-cancels-an-earlier-check.md) | fixed |
| [`stage remove` of a folder reads the head](stage-remove-of-a-folder-reads-the-head.md) | fixed |
| [`stage remove` of one file takes its neighbours out](stage-remove-of-one-file-takes-its-neighbours-out.md) | fixed |
| [`stage remove` refuses a staged deletion](stage-remove-refuses-a-staged-deletion.md) | fixed |
| [A stage that was spread after a restart was dated at the last version](stage-that-is-spread-after-a-restart-is-dated-at-the-last-version.md) | fixed |
| [A stage with a hole held up all publishing beside a frozen node](stage-with-a-hole-holds-up-all-publishing-beside-a-frozen-node.md) | fixed |
| [A stage with a lost object took no additions once nodes had joined](stage-with-a-hole-takes-no-additions-once-nodes-join.md) | fixed |
| [A staged job's rerun was called another change after a recovery](staged-jobs-rerun-is-called-another-change-after-a-recovery.md) | fixed |
| [A staged working copy is sent in a circle after a reverted fix](staged-working-copy-is-sent-in-a-circle-after-a-reverted-fix.md) | fixed |
| [Stages past the limit stop backups and spreading](stages-past-the-limit-stop-backups-and-spreading.md) | fixed |
| [A stale mirror passes for fresh after a burst](stale-mirror-passes-for-fresh-after-a-burst.md) | fixed |
| [A stale rpm database lands](stale-rpm-database-lands.md) | fixed |
| [A stale source that heard the retraction ends a restored site's doubt](stale-source-that-heard-the-retraction-ends-a-restored-sites-doubt.md) | fixed |
| [A stale list in xz with a filter lands](stale-xz-with-a-filter-lands-and-breaks-apt.md) | fixed |
| [A leader that is starved of CPU keeps the lead](starved-leader-keeps-the-lead.md) | fixed |
| [A suite that was deleted before the upgrade goes back](suite-deleted-before-the-upgrade-goes-back.md) | fixed |
| [A summary vouches for a pack that never reached the disk](summary-vouches-for-an-unsynced-pack.md) | fixed |
| [A suspended `get` blames the servers](suspended-get-blames-the-servers-and-fails.md) | fixed |
| [A symlink ahead of its folder rewrites a write-once path](symlink-ahead-of-its-folder-rewrites-a-write-once-path.md) | fixed |
| [A chain of symlinks stalls other keys' publishes](symlink-chain-stalls-other-keys-publishes.md) | fixed |
| [A symlink in a folder's place rewrites a write-once path](symlink-in-a-folders-place-rewrites-a-write-once-path.md) | fixed |
| [Symlinks above a list pass the origin's memory](symlinks-above-a-list-pass-the-origins-memory.md) | fixed |
| [`sync_hours` fall back to UTC in silence](sync-hours-fall-back-to-utc-silently.md) | fixed |
| [A tag makes a returned stage omit a deletion](tag-makes-a-returned-stage-omit-a-deletion.md) | fixed |
| [A mirror waits long for a tagged version after a passing shortage](tag-waits-long-after-a-passing-shortage.md) | fixed |
| [Tags are fetched past the monthly limit](tags-are-fetched-past-the-monthly-limit.md) | fixed |
| [A take-out reads every revision](take-out-reads-every-revision.md) | partly fixed (additions no longer wait for the take-out of a file) |
| [A takedown from before the upgrade erases a mended file when it is run again](takedown-from-before-the-upgrade-erases-a-mended-file-when-run-again.md) | fixed |
| [A takedown's rerun fails once its version has expired](takedown-rerun-fails-once-its-version-expires.md) | fixed (never released) |
| [A takedown that is run again after a recovery erases a mended file](takedown-run-again-after-a-recovery-erases-a-mended-file.md) | fixed |
| [A takedown that is run again erases a mended file that was staged anew](takedown-run-again-erases-a-restaged-mended-file.md) | fixed |
| [`takedown` succeeds while a redirector gives the file](takedown-succeeds-while-a-redirector-gives-the-file.md) | fixed |
| [A takedown that came back has no warrant](takedown-that-came-back-has-no-warrant.md) | fixed |
| [A takedown waits for a monthly limit](takedown-waits-for-a-monthly-limit.md) | fixed |
| [A takedown waits two days after a first copy](takedown-waits-two-days-after-a-first-copy.md) | fixed |
| [A takedown with a key from a variable is lost](takedown-with-a-key-from-a-variable-is-lost.md) | fixed |
| [A thawed relay stays demoted](thawed-relay-stays-demoted.md) | fixed |
| [A copy of a tree is mixed by a publish](tree-copy-is-mixed-by-a-publish-at-the-redirector.md) | fixed |
| [A tree with many suites can't be imported](tree-with-many-suites-cant-be-imported.md) | fixed |
| [apt without the key keeps a lost index of a suite that was signed again](trusting-apt-keeps-a-lost-index-of-a-suite-signed-again.md) | fixed, and in no release |
| [After a recovery, apt without the archive's key keeps a lost index, and exits 0](trusting-apt-keeps-a-lost-index.md) | fixed for a suite that has `Release.gpg`; open for one with `InRelease` alone |
| [Two `.db` downloads after another file disagree with their sums](two-db-downloads-after-another-disagree-with-their-sums.md) | fixed |
| [Two `.db` downloads disagree with their sums](two-db-downloads-disagree-with-their-sums.md) | fixed |
| [Two reboots beside a proven leader and a full node stop publishing](two-reboots-beside-a-proven-leader-never-resume.md) | open (a vouch or room ends it) |
| [Two refreshes at pacman's service mix](two-refreshes-at-the-pacman-service-mix.md) | fixed |
| [Two returned stages bring back a deleted file](two-returned-stages-bring-back-a-deleted-file.md) | fixed |
| [An unchanged file in a later revision lands a withdrawn copy](unchanged-file-in-a-later-revision-lands-a-withdrawn-copy.md) | fixed |
| [A former witness that is never reached again vouches for a restored disk](unreached-former-witness-vouches-for-a-restored-disk.md) | partly fixed (it now takes an origin that can't be asked, too; no rule ends that and keeps the other promises) |
| [Sums that were never read are old after a restart, or 17 downloads](unread-sums-are-old-after-a-restart-or-17-downloads.md) | fixed, but for a crash or downloads from over 16 folders, where stale is the safe answer |
| [A version that nobody had taken stayed on offer after its only holder died](untaken-version-whose-packages-died-with-the-origin-stays-on-offer.md) | fixed |
| [Following the advice of `recover` lost a missed mirror's versions](up-to-advice-loses-a-missed-mirrors-versions.md) | fixed |
| [An upgrade after many revocations ends all warrants](upgrade-after-many-revocations-ends-all-warrants.md) | fixed |
| [The upgrade guide's step erases a mended file](upgrade-step-erases-a-mended-file.md) | fixed |
| [uv gets 412 for a wheel](uv-gets-412-for-a-wheel.md) | fixed |
| [uv stays stale at the redirector](uv-stays-stale-at-the-redirector.md) | fixed; behind a proxy it can be one command behind |
| [uv with a new project is mixed](uv-with-a-new-project-is-mixed.md) | fixed, and in no release |
| [A thawed origin node gives 410 soon after its `/latest` named the version](version-expires-early-at-a-thawed-node.md) | no promise is broken; it was the node's lag |
| [A version that a poll brings comes without its patch](version-from-a-poll-comes-without-its-patch.md) | fixed |
| [The `watch` recipe can't go on after an expiry](watch-recipe-cant-go-on-after-an-expiry.md) | fixed |
| [Behind Varnish, wget saves gzip in place of a text file](wget-behind-varnish-saves-gzip-in-place-of-a-text-file.md) | fixed, and in no release |
| [A copy by wget is mixed by a publish before its `robots.txt`](wget-copy-is-mixed-by-a-publish-before-its-robots-txt.md) | fixed |
| [A copy by wget is mixed when its `robots.txt` passes for a poll](wget-copy-is-mixed-when-its-robots-txt-passes-for-a-poll.md) | fixed, and in no release |
| [A second `wget -r` of a pacman or conda tree gets the old index](wget-copy-of-a-pacman-or-conda-tree-gets-an-old-index.md) | fixed, and in no release |
| [A second `wget -r` of an rpm repository gets the old `repomd.xml`](wget-copy-of-an-rpm-repository-gets-an-old-repomd.md) | fixed |
| [A copy of two folders by wget is mixed](wget-copy-of-two-folders-is-mixed.md) | open; a fix was built and undone |
| [wget is spliced behind an nginx that says keep-alive](wget-is-spliced-behind-an-nginx-that-says-keep-alive.md) | fixed, and in no release |
| [After one download, `wget -m` gets new sums and an old listing](wget-mirror-after-one-download-gets-new-sums-and-an-old-listing.md) | fixed, and in no release |
| [`wget -m` gets new sums and an old listing](wget-mirror-gets-new-sums-and-an-old-listing.md) | fixed |
| [`wget -m --referer` stays stale](wget-mirror-with-a-referer-stays-stale.md) | fixed, and in no release |
| [A wget script that lists a folder twice is mixed](wget-script-that-lists-twice-is-mixed.md) | fixed |
| [Wget2's resume is wrong behind a cache](wget2-is-spliced-behind-a-cache.md) | fixed, while a mirror of 0.9.0 has the file |
| [Behind a proxy, a recursive Wget2 gets no download](wget2-mirrors-no-download-behind-a-proxy.md) | fixed |
| [Whoever answers at a peer's URL is a peer](whoever-answers-at-a-peers-url-is-a-peer.md) | fixed |
| [A witness behind a balancer vouches for a restored disk](witness-behind-a-balancer-vouches-for-a-restored-disk.md) | fixed while the origin can be asked; [what remains](unreached-former-witness-vouches-for-a-restored-disk.md) is shared with a former witness |
| [A write-once download, or a `.db`, disagrees with its sums](write-once-or-db-download-disagrees-with-its-sums.md) | fixed |
| [An xz patch passes a mirror's memory](xz-patch-passes-a-mirrors-memory.md) | fixed |
| [xz patches pass the origin's memory](xz-patches-pass-the-origins-memory.md) | fixed |
| [zypper with a large repository is a command behind](zypper-with-a-large-repository-is-a-command-behind.md) | open; 0.8.0 is worse |
