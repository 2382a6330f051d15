# A revoked key went on reading a stage

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** A slow read of embargoed files is still being answered 125 s after `revoke`, and completes.

**Cause.** The grant was checked again only while a request's body arrived.

**Fix.** Every admitted call is watched each second, and cancelled with the refusal. So are a backup's reads. An outcome that is unknown stays unknown.

**Test.** `TestARevocationCutsASlowReadOfAStage`.

**Cost.** A goroutine for each call.
