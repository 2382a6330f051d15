# An origin node that starts alone gives a taken-down file

State: fixed

**Found by** a model that was reading this round's fixes, and shown by a test. 0.4.0 has it too.

**How it showed** A node was down during a takedown, and started while the other two were down. It gave the file for as long as it was alone, though a mirror that it lists had the order.
It had never refused the file or been reported as complying, and it took no new version. But the manual excepted only a server that can reach no other, and a mirror in its place asks its peers.

**Cause** A node asked only the other members, and took silence from all of them for no news.

**Fix** If no majority answers after a start, it asks up to 16 listed mirrors, once. If one has a well-signed order that it lacks, it answers 503 until a member gives it the order, or a majority answers.
[Later](new-empty-peer-hides-takedown.md), that became a proven majority.

**Test** `TestANodeThatStartsAloneHeedsOrdersThatAMirrorHas`, seen to fail without the fix. `TestANodeThatStartsAloneServesIfItHasMissedNoOrder` guards the other side.

**Cost** A node that starts without a majority answers up to 3 s later if a mirror is silent, and not at all while it lacks such an order.

**What failed, and wrong guesses** It could take the mirror's order and serve the rest. Then a stolen online key and one mirror could erase the origin's copies, from which `rotate` restores the mirrors.

**For the changelog** An origin node that missed a takedown, and starts while the others are down, no longer gives the file if a mirror knows of the order.
