# Apt hangs on a dead mirror

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** With apt 2.6 (Debian 12; 3.3 only crawls) and its defaults, if the first mirror in the pin has died since the update, `apt-get install` of many packages (or of two from two sources) hangs for ever with dpkg's lock held, though another mirror and the origin are up.

**Cause** internal/distro/setup/hook/apt.go, aptMethod.answer redirects each file to the pin's first server, though Folder.Renewal in internal/distro/setup/pin/pin.go has just found that one dead: CheckHeld keeps the list as it is if any server has the version. apt puts the first failed file off for a retry, and it seems that a redirect which then joins that host's idle queue is never started, and blocks the rest. The fault is apt's; setup leads into it.

**Fix** By a model. The server that answers goes first, and `setup` turns off apt's pause between retries, for all sources.

**Test** `TestAptIsNotSentToADeadMirror`, which fails on 0.6.0.
