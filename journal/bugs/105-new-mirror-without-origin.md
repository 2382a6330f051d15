# 105. With the origin down, a new mirror doesn't sync from those in `repo.toml`

State: fixed

**Found by** a model, once, while testing 0.4.0.

**How it showed** It stayed at version 0.

**Cause** Only clients read `mirrors` in `repo.toml`.

**Fix** A mirror that has no signed list draws its relays from them.

**Test** `TestANewMirrorStartsFromThoseInRepoTomlWhileTheOriginIsDown`, seen to fail without the fix. There is no case.

**Cost** Until it has the list, a new mirror may fetch from one that has set `no_relay`.

**For the changelog** A new mirror can make its first copy while the origin is down.
