# A removed node's credential read an embargo at a node that was cut off

State: fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed.** A removed node's credential still reads a file under embargo from a member that is cut off and hasn't heard of the removal.

**Cause.** A node gave private objects to any node that it didn't know to be removed.

**Fix.** It gives them only to a member, and only while it has a leader. That alone would have kept `recover` from a survivor's stages, so it shows a permit that the root key has signed for its credential.

**Test.** `TestANodeThatIsCutOffGivesNoEmbargoedFileToANodesCredential`.

**Cost.** Nodes repair each other's stages only while there is a leader. A node takes about 2 s to notice that it is cut off.
