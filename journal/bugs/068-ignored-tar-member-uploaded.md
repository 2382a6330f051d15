# 68. A tar's ignored members are uploaded

State: fixed

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** Anyone who knew an ignored file's hash could fetch it from the origin.

**Cause** An ignore file may come after its members, so they were filtered only after the upload.

**Fix** The tar is read through once for its ignore files before anything is uploaded.

**Test** `TestAnIgnoredMemberNeverLeavesThePublisher`. Seen to fail without the fix. Two archives in `TestTarRefusalsNameTheMember` gained their end marker, since a
pipe is now refused in the second pass. The case ignored-tar-member-uploaded passes.

**Cost** A tar is read twice, and a compressed one decoded twice; once more if it has hard links, or is incremental. The upload starts only when a pipe has ended.

**For the changelog** Files that a tar's `.slipwayignore` named were uploaded, and readable by their hash for a while. Replace any secret that was among them.
