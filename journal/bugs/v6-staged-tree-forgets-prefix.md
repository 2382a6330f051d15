# A staged tree's next publish goes to the root

State: fixed

**Found by** a model that [followed the manual as a newcomer](../newcomer.md).

**How it showed** `publish 43 --prefix releases/43 --stage f43` was landed. After an edit, `publish 43` put the release at the top of the repository, and exited 0. A second `publish 43 --stage f43` staged it there.

**Cause** The prefix is in the record's label, and a publish to a stage wrote neither.

**Fix** It writes the label before it sends, also with `--base`. Once the stage has taken the request, the prefix counts as used: a second one needs `--prefix`, and so does a folder inside the tree.
It still makes no record, or a builder's fresh folder would stage the deletion of its last build. Nothing else was lost: a record keeps neither `--exclude` nor the repository.

**Test** `TestATreeRemembersThePrefixThatItWasStagedUnder` and `TestAFolderThatIsOnlyStagedNeverDeletesItsEarlierFiles`, seen to fail without the fix.

**Cost** Two staged publishes of one folder take turns, also with `--base`. A folder that has only been staged, and is then renamed, has no record to be recognised by, and needs its `--prefix` again, like any folder that is new to Slipway.
