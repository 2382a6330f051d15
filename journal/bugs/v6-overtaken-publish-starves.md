# A publish that 20,000 others overtake never lands

State: fixed, and in no release

**Found by** a model that read the code after group commit.

**How it showed** An id is good for 20,000 decisions, which a farm now makes in 80 s. A publish that took longer to read, check or judge got `forgotten`, began again, and met the same end ten times. One from a pipe could not begin again.

**Cause** The origin took an id's age from when it was issued, though it could see all along that the id had no decision.

**Fix** The publisher calls `renew` every 5 s. Once 5,000 have overtaken the id, the log notes that it is still undecided, and its age counts from there. Any decision comes after that note, so when the decision is forgotten the note has lapsed.
A new id just before the request would not have covered the time that the origin takes to judge a million paths.

**Test** `TestARequestThatIsKeptOpenLandsHoweverManyOvertakeIt` and `TestARenewedRequestOutlastsAnyNumberOfOthersAndLandsOnce`, which each hold a renewed id against one that is not, and `TestAPublisherKeepsItsRequestOpen`.
