# 54. An unpinned URL splices a file, keeps a dropped `InRelease`, or gives a new connection an old version

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** `curl -C -` exited 0 with half of each of two versions. apt stayed on an index that had been deleted. A connection from a reused
port got the closed one's version.

**Cause** The check on resuming looked at one earlier version. Deleted entry points were served like deleted packages. A visit was named by address
and port.

**Fix** A blind range is refused if any retained version has other bytes there. The names that apt, dnf and pacman start from are never taken from
older versions. Each connection has a number.

**Test** Three tests at the end of `internal/serve/unpinned_test.go`. Seen to fail without the fix. The three cases pass.

**Cost** A blind range searches the retained versions once; the result is remembered.

**For the changelog** Unpinned URLs refuse every blind resume of a file that changed, and drop a deleted `InRelease` at once.
