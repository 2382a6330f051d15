# 27. A publish is acknowledged over a rotten chunk

State: fixed

**Found by** the project's own journal, and reproduced by a model on 0.4.0.

**How it showed** On a one-node origin a chunk of a file rotted. The publisher appended to the file and was acknowledged, and the new version couldn't be read.

**Cause** The origin told the publisher from its index that it had the chunk, and resumed the file's hash from a saved state, so nothing read it.

**Fix** Before a publish is decided, the leader reads back every object of each file that it adds. Damage is flagged, all of it in one pass, and the publisher
uploads again. Reading only in the answer to `missing` would be cheaper for a first import, but misses files that are never asked about.

**Test** `TestNoPublishIsAcknowledgedOverARottenObject`, seen to fail without the fix. The case passes.

**Cost** The leader reads each added or moved file once more, with a checksum. Three appends to a cached file of 1 GiB took 1.5 to 2.1 s, against 1.4 to 1.8 s
on 0.4.0. From a cold disk it takes as long as reading the file, and a first import is read once more. Rot in files that a publish leaves alone, or that a
revert brings back, still waits for the scrub or a reader.

**For the changelog** A publish could be acknowledged although a part of the file that the origin already had was damaged. That part is now sent again.
