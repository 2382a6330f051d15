# Stages give a needless conflict, and three misleading answers

State: fixed

**Found by** a model that tested stages before their release.

| How it showed | Fix | Test |
|---|---|---|
| A second `publish tree --stage S --check` conflicted with that tree's own earlier revision. | The paths that the request names are left to the rule for conflicts. | `TestATreeIsCheckedAndStagedTwice` |
| A path that both a stage and its landing changed was counted twice. | Such a landing counts the difference between the two heads. | `TestAPathThatAStageAndItsLandingChangeCountsOnce` |
| `--when-spread` waited out its timeout after someone had dropped its stage, and said that it remained. | It exits 3 at once, and says so. | `TestWhenSpreadSaysThatItsStageWasDropped` |
| `tag` exited 8 on an origin that was half upgraded. | The refusal is final, and exits 6. | `TestATagThatIsRefusedHasAKnownOutcome` |
