# A second `--check` silently replaces the first

State: fixed

**Found by** a model's independent test of the command line. 0.4.0 has it for the flags that it has.

**How it showed** `--check false --check true` published. A second `--paths-from`, `--tar` or `revert --prefix` dropped the first, with exit 0.

**Cause** The last value of a flag wins, and the flags beside these are repeatable.

**Fix** A second, different value exits 2. That also holds for `revert --run` and `--run-in`, `get --paths-from`, `takedown --lift`, and `log`'s `--path` and `--publisher`.
Settings such as `--timeout` and `--state` keep the last value, since a wrapper's default is meant to be overridden.

**Test** `void_requests.txt`, seen to fail without the fix. The tester's script passes.

**Cost** A script that overrode one of these must give it once.

**For the changelog** Giving `--check`, `--paths-from` or the like twice is refused. It used to drop the first.
