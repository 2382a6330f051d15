# Setup takes key from below floor

State: fixed

**Found by** a model that tested clients and connectors.

**How it showed** Running `setup --signing-key-in-tree` again, when the mirror that answers is behind, reads a version below the machine's floor and silently puts a withdrawn OpenPGP key back in place of the new one (exit 0); apt then refuses the real InRelease.

**Cause** internal/distro/setup/setup.go, System.inspect pins with an empty temporary state folder, so it has no floor, and no later key list either.

**Fix** By a model. `setup` pins with the tool's own state folder.

**Test** `TestSetupsFloor`, seen to fail on 0.6.0.
