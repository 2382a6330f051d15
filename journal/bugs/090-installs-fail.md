# 90. Installs get 404 or 410 though live servers have the packages

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** Six ways: the origin down; a late mirror outside the list; `apt-get download`; `pacman -U`; `pacman -Fy` or `--dbpath`; `dnf
repoquery --location`.

**Cause** `--renew` asked the fleet and not the list, and believed only the origin. apt runs its hook only for installs. The pacman script went by any
`y`. dnf reads its mirrors from a cached copy of the list.

**Fix** `--renew` asks the list's servers. If none has the version it lists others that do, and failing that moves to the newest once any server has
said 410. apt's recipe wraps the `mirror+file` method, which every download starts. pacman's script parses its options, renews for `-U` and `-Fy`, and
gives another database a pin of its own. The dnf plugin rewrites the cached list.

**Test** `e2e/renew_test.go`; each test was seen to fail on 0.4.0's program, script or recipe. Five cases pass. apt-download-never-renews has the old
recipe built in, and `TestAptDownloadRenewsThePin` stands in for it.

**Cost** One request to a listed server for each apt or pacman download. A user who can't write apt's list gets only the hint.

**What failed, and wrong guesses** Leaving the pin alone for `--dbpath` would pass the case, but `checkupdates` would then never see an update.

**For the changelog** Install the new pacman script and dnf plugin, and replace apt's `APT::Install::Pre-Invoke` line by the method script. The old
recipes work as before.
