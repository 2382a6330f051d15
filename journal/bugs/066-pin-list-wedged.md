# 66. One mirror's URL wedges every client's pinned list

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** A mirror advertised `/v/999999`. Every later `pin --write` exited 6, also after its revocation.

**Cause** A list's version was the first `/v/N/` in the file.

**Fix** It is the number that every line names, which also frees lists that are wedged already. A listed mirror whose address has `/v/N` is left out
of new lists. The register and the mirror's own settings refuse such an address, which protects clients that still run 0.4.0.

**Test** `TestAURLThatLooksPinnedIsRefused`, for the register, and `TestAServersAddressCantChooseTheListsVersion`, each seen to fail without its fix. The case pin-list-wedged-by-mirror-url passes.

**Cost** A mirror whose advertised path holds `/v/N` doesn't start until that is changed.

**For the changelog** A mirror's address could stop `pin --write` for good. Such a list mends itself at the next pin.
