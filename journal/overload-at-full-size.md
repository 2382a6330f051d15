# Overload at full size

## The questions

Six to sixteen mirrors on one machine show a push that collapses, and a first copy in which nodes starve content. They don't show these, which need about 200 mirrors on 100 machines and 2 million files.

1. Where do the other 300 s of a cold start go? On one machine mirrors copy twice as fast.
2. Where does the time go at 70 small publishes a second, and at 10 MB each second, before and after the changes?
3. Does a routine publish stay as quick, and does an origin in three regions meet its targets?
