# A keyless mirror waits behind every small read on a full link

State: fixed

**Found by** a model that read the changes to mirrors. No release has it: [the passes](113-anyone-can-ask-as-a-mirror.md) caused it.

**How it showed.** Beside 1,200 readers of small files under `--upload-limit`, a site took over 10 s for a tiny version, where 0.8.0 took 0.05.

**Cause.** To keep news from waiting behind other keyless mirrors' transfers, short responses with no pass were put in the readers' queue for short responses. A version takes several exchanges, and each waited for that whole queue.

**Fix.** They have a short queue of their own.

**Test.** `TestNewsForAMirrorWithNoPassWaitsBehindNoCrowd` in `internal/serve/uplink`.
