# Apt waits on a frozen mirror for each file

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** If the pin's first mirror freezes after the update, every package of every install waits on it for 8 of apt's timeouts (4 minutes a package by default; apt 2.6 and 3.3), where the manual says that apt leaves it after one.

**Cause** internal/distro/setup/pin/pin.go, Folder.Renewal. CheckHeld has just waited a second for that mirror in vain, and had its answer from another, but the list is kept as it is, and aptMethod.answer sends each file to the silent one first.

**Fix** By a model. The server that answers goes first. One that freezes during the command still delays each file.

**Test** `TestAptIsNotSentToADeadMirror`, which fails on 0.6.0.
