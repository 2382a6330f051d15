# Dnf5 cached index gets new versions urls

State: fixed

**Found by** a model that tested "slipway setup dnf" with dnf 5.4.6.

**How it showed** With dnf 5, a build that runs `makecache` and then installs with `--setopt=cacheonly=metadata` asks the newest version for the old index's packages after any publish, and fails with 404 though every server keeps the old version.

**Cause** internal/distro/setup/hook/dnf.go, pinForDnf knows only cacheonly=all. With "metadata" it pins the newest, and dnf ignores the expiry mark.

**Fix** By a model. The pin is the Metalink that dnf keeps with its index. That costs a lookup in each command.

**Test** `TestDnf5GetsTheVersionOfItsCachedIndex`, seen to fail on 0.6.0. It plays dnf 5's side of the plugin's protocol; the script that found the bug passes with the real one.
