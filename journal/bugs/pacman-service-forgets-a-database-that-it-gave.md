# pacman's service forgets a database that it gave

State: fixed

**Found by** a model that read the service for libalpm.

**How it showed.** An image builder refreshed its own folder, a check for updates moved the pin, and the builder's package gave 404.

**Cause.** The service looked only in the system's database's version and the pin's.

**Fix.** For a package that both lack it searches the earlier pins, until one has expired.

**Test.** `TestTheServiceGivesThePackagesOfEveryDatabaseThatItGave`.

**Cost.** A package that doesn't exist costs a lookup for each of the machine's retained pins.
