# A takedown from before the upgrade erases a mended file when it is run again

State: fixed

**Found by** a model that read the fixes to a takedown's target.

**How it showed.** An order was given under 0.8.0, and the file was mended. After the upgrade the same command erased the mended file.

**Cause.** The state has the paths of orders only from 0.9.0 on.

**Fix.** The leader looks up the others in the audit log, and puts them in the state: within a minute, or when a takedown needs them first. It notes those that it can't find too, so no later takedown reads the whole log again.

**Test.** `TestATakedownOfAnEarlierReleaseSparesAFileThatWasStagedAnew`. The case passes in both forms.

**Cost.** A log entry, `ordered_paths`, from cluster version 7 on. A takedown in the first minute after the upgrade may wait for one reading of the audit log.
