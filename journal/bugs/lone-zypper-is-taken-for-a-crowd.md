# A lone zypper is taken for a crowd

State: fixed

**Found by** a model that compared the redirector with what the real tools send.

**How it showed.** 12 s after its last refresh, zypper said that both repositories were up to date, and kept the older version.

**Cause.** It asks for `repomd.xml` by HEAD and GET in turn, and the repeats passed for overlapping machines.

**Fix.** By a model. For zypper only the HEAD is the entry point, and repeats in a row count once. It asks in turn, so one unbroken round is enough for [the guess](../visits.md).

**Test.** The model's life "polls", in which 0.8.0 leaves 3% of zypper's commands stale.

**Cost.** That short form of the guess is why zypper is the tool that is most often [mixed after a command for other repositories](command-that-looks-like-a-poll-is-mixed.md).

**What failed.** The plan was to ignore HEAD, as for every other client. The recording showed that zypper gets the signature between its HEAD and its GET, so a move at the GET would have given a signature that doesn't match.
