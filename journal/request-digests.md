# How does the origin know that a job has landed?

0.6.0 compared a repeated `--id` by its paths, with the record or with today's head. That told other bytes that they were saved, passed anything once the evidence had gone,
and refused true reruns after a revert. A model made this change. The options that lost were reasoned through, not built.

Now each outcome has 15 bytes of a hash of what was asked: the scope, the stage, the copies, and each path with its new content. The base, the message, times and the expected old content are left out,
since a rerun works them out afresh. It is kept in the state, the checkpoint and the permanent record.

| Option | Why not |
|---|---|
| Compare with the version alone | It expires, and a staged request has none. It remains as the second test, for 0.6.0's ids and for a working copy that has nothing left to send |
| Have the publisher send the digest | It would save the origin a pass over the changes, but older publishers and other callers would go without |
| Refuse all other content with exit 2 | The advice, a new id, would land a rebuilt job twice. So that case has exit 10 and the version, and exit 2 stays for plainly another job |

A request can name things whose content it doesn't list: a stage with no revision, or the sources of a copy. 0.7.0 counted both as rebuilt if they had gained something since.
That [failed true retries of a copy](bugs/used-id-of-a-copy-says-done-after-expiry.md), so only the stage is still checked.
