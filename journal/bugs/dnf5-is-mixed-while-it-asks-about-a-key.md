# dnf 5 is mixed while it asks about a key

State: fixed

**Found by** a model that compared the redirector with what the real tools send.

**How it showed.** A lone dnf 5 asked whether to import a key. After the answer it had five repositories of one version and the signed one of the next, and exited 0.

**Cause.** It fetches that `repomd.xml` again after the prompt. A repeat after 3 s was taken for the next update.

**Fix.** By a model. [The new rules](../visits.md) move a visit only if every changed entry point is asked for again. A client that may ask in parallel gets the guess for polls only once a held request has shown that it doesn't, or another request joins it.

**Test.** `TestAnEntryPointThatComesAgainAloneKeepsItsVersion`, seen to fail without the fix, and the model's life "errors and prompts".

**Cost.** That request is held for 0.5 s.

**What failed.** The second fetch is held alone, and so passed for proof that the client asks in turn. The next command inherited that, and 3 in 20,000 of the model's were mixed. The proof now ends with its round.
