# One highly compressed member ends the search for keys

State: fixed

**Found by** a model's independent test in this round.

**How it showed** A key at the end of a real Go module's zip was published. The module has test files that expand greatly.

**Cause** The first stream to use up the allowance for decoding ended the search of the whole file.

**Fix** Only the rest of that stream is passed over. Each level has its own allowance, so an inner stream can't cut its archive short, and the first 256 KiB of streams may use as much again.

**Test** `TestASecretAfterABombIsRefused`, seen to fail without the fix. A key at the end of that module is now found.

**Cost** At worst six times as much is decoded. What a stream holds beyond the allowance still isn't searched, as the manual says.

**For the changelog** Nothing beyond [the search of archives](069-secret-guard-holes.md), which 0.4.0 lacks.
