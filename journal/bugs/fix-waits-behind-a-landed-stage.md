# A fix waits behind a stage that has landed

State: no fix possible

**Found by** a model's runs of a release day.

**How it showed.** A mirror that still lacked part of a stage when it landed took a later, small version only once it had the rest.

**Cause.** The later version has the stage's files, and a mirror serves only versions that it holds completely.

**Fix.** None is possible within that promise. Land a stage once it has spread.

**Test.** `TestKnownAFixOvertakesAStageThatHasLanded`, expected to fail.

**Cost.** None.
