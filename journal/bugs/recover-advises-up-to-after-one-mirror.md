# `recover` advises giving up versions that other mirrors hold

State: open

**Found by** a model that ran the `backup-expired` drill with twelve deleters, once in eight runs (seed 4).

**How it shows** `recover` ran on a backup of version 12, with one `--mirror`. Only that mirror answered. It had version 43 and knew of 48, so `recover` refused, and advised `--up-to 43`.
The drill obeyed, and acknowledged versions 44 to 46 were lost, though two other mirrors served 46.

**Cause** Not traced. The backup was taken in the run's first seconds, and may have had no list of mirrors. If so, `recover` should take the list from the mirror that answers.

**What to do** Before giving `--up-to`, name every current mirror with `--mirror`.
