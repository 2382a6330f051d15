# Two refreshes at pacman's service mix

State: fixed

**Found by** a model that read the service for libalpm.

**How it showed.** A notifier refreshed while another program was between two sources. That one got `lib 1` beside `app 2`.

**Cause.** A second request for one database was taken as the end of the refresh before it.

**Fix.** [Counting](pacman-service-mixes-round-a-slow-repository.md) covers any number of programs. A database's signature also comes from the version that its connection was given.

**Test.** `TestOneRefreshThroughTheServiceGetsOneVersion`.

**Cost.** The second program gets the first one's version.
