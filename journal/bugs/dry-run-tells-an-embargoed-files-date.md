# A dry run told an embargoed file's date

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** A key held to contrib names an embargoed Release's hash in a dry run, and the refusal quotes that file's Date.

**Cause.** A dry run proves no possession, but the rule on dates read its files from the store.

**Fix.** To the rules of a narrow key's dry run, the files that it names and has not shown to have are absent.

**Test.** `TestADryRunReadsNoEmbargoedFileByItsHash`.

**Cost.** Such a dry run reads its changes once more.
