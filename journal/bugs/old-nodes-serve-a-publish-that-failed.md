# Left-behind nodes serve a publish that failed

State: fixed

**Found by** a model that tested 0.6.0.

**How it showed.** A reader got version 2 from old nodes, and its publisher exited 8.

**Cause.** The request went after half a second, and only its reply waited for the answers.

**Fix.** It goes after the answers. The publisher's own wrapper is deleted. One shortcut stays, as a single rule: a server whose time ran out within the last 2 s is asked again, but not waited for. Without it every publish beside a dead host would wait twice.

**Test.** `TestLeftBehindNodesMakeNoVersionWhileAFarRecoveredOriginAnswers`, which replaces two tests that required the early sending.

**Cost.** Beside a silent member the version now waits 2 s too.
