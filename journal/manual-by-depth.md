# A manual in three depths

## The problem
The manual had 95,000 words in 49 pages side by side. A guide opened well and then had a sentence for each bug that had been fixed: Stages had 2,600 words, of which a first-time user needs perhaps 700.
Several of our words (order, record, act, found) were not those that a reader searches for.

## Options
| Option | For | Against |
|---|---|---|
| Cut the special cases | The shortest manual | Each is a fact that someone meets, and most are quoted by an error or a test |
| Fold them into error messages | Read at the right moment | Done already where a message has room. A rule such as who can see a stage has no error |
| Move them to a reference page of the same name | Loses no fact, and a guide can then explain why | The total grows, and the reference keeps the old dense prose |

We took the last. A script cut the sections out and repaired the links, so that no fact was retyped; only the guides' prose was written afresh. Code blocks were carried over byte for byte, since tests run them.

## Result
The pages directly under `docs/` went from 95,000 words to about 25,000 before the tutorial and this release's new guides. Nearly all of that is moving, not cutting.
Stages went from 2,600 words to 750, Recovery from 2,400 to 980, and Takedowns from 1,660 to 600. The tutorial is run by a test, and the list of flags is generated from the program.

A model that had not seen the project [then used it](crossing-volunteer-features.md). The tutorial ran as printed, and the guides sufficed for three nodes, three mirrors and three redirectors.
The architecture page placed none of its five imagined changes, and gained a row for each.

## Wrong guesses
- The tutorial first waited for the redirector's `/healthz`. That passes before it has found a mirror, so the first package came from the redirector, against what the text said.
- Its test first ran `apt-get update` every second until the new package showed, and took 47 s. A client that never pauses for 3 s stays in one [visit](visits-by-rounds.md) for up to a minute.

## Not done
The internals and the code still say holder, feeder, register and ration, and the glossary explains them. The recipes (a build farm, following rsync, a site with no route out) kept their prose.
