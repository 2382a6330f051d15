# A matrix's second wheel is refused after the first's revert

State: open; no fix is possible without letting a rerun through

**Found by** a model that tested this release's last fixes.

**How it shows.** Two jobs with one `--id` each add a wheel of a new project, and write the same `simple/index.html`. Once the first is reverted, the second exits 2, and needs `--allow-undo` or an id of its own.

**Cause.** It brings a reverted file back byte for byte, beside a package of another name. So does [a rerun whose package has the run's number](jobs-rerun-with-a-numbered-package-undoes-the-revert-of-sources-list.md).

**Why it stays.** The two send the same kind of changes, and of the two mistakes a refusal is the safe one. `TestARerunUndoesNoRevertHoweverItChangesTheFile` holds the refusal.
