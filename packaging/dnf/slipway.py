"""Pins a version each time dnf loads a repository that Slipway publishes.

Such a repository has these settings in place of baseurl:

    slipway_repo=/etc/slipway/repo.toml
    slipway_path=fedora/$releasever/$basearch
    slipway_flags=--https-only

Only the first is required. Without this plugin it has no URL at all, so dnf
reports an error instead of reading an old version.
"""

import fcntl
import hashlib
import json
import os
import shlex
import subprocess
import tempfile

import dnf
import dnf.exceptions
import dnf.repo
import libdnf.conf

# dnf reads its mirror list again when it downloads packages, so no other dnf may
# rewrite that list meanwhile. It also names its cache after the list's URL, so
# that should stay the same from run to run. An unnamed file, open under a fixed
# descriptor, is both private and constant.
FIRST_DESCRIPTOR = 200


def write_list(path, urls):
    with open(path, "w") as out:
        out.writelines(url + "\n" for url in urls)


class Slipway(dnf.Plugin):
    name = "slipway"

    def config(self):
        self.versions = {}  # by repo.toml, so that one command sees one version
        for repo in sorted(self.base.repos.values()):
            if self.setting(repo, "slipway_repo"):
                self.pin_on_load(repo)

    def setting(self, repo, name):
        """Returns a repository's setting, with dnf's variables filled in."""
        parser = getattr(repo, "cfg", None)  # one from --repofrompath has none
        if parser is None:
            return ""
        substitutions = self.base.conf.substitutions
        for section in parser.getData():
            is_repo = libdnf.conf.ConfigParser.substitute(section, substitutions) == repo.id
            if is_repo and parser.hasOption(section, name):
                return libdnf.conf.ConfigParser.substitute(parser.getValue(section, name), substitutions)
        return ""

    def pin_on_load(self, repo):
        """Defers the pin, so that commands such as "dnf remove" need no network."""
        with tempfile.TemporaryFile() as unnamed:
            descriptor = fcntl.fcntl(unnamed, fcntl.F_DUPFD_CLOEXEC, FIRST_DESCRIPTOR)
        mirrorlist = "/proc/self/fd/%d" % descriptor
        # The fragment gives each folder a cache of its own, as for another $releasever.
        source = json.dumps([self.setting(repo, "slipway_repo"), self.setting(repo, "slipway_path")])
        repo.mirrorlist = "file://%s#%s" % (mirrorlist, hashlib.sha256(source.encode()).hexdigest()[:16])
        load = repo.load

        def pin_and_load():
            if not self.base.conf.cacheonly:
                urls = self.pin(repo)
                write_list(mirrorlist, urls)
                # With its cached index, dnf takes its mirrors from the copy beside that.
                cached = os.path.join(repo._repo.getCachedir(), "mirrorlist")
                if os.path.exists(cached):
                    write_list(cached, urls)
                # The cached index is kept only if this version has the same one, also
                # by commands such as "dnf search", which would take an expired one.
                repo._repo.setSyncStrategy(dnf.repo.SYNC_TRY_CACHE)
                repo._repo.expire()
            return load()

        repo.load = pin_and_load

    def pin(self, repo):
        """Returns the URLs of a repository's folder in the pinned version."""
        repo_file = self.setting(repo, "slipway_repo")
        command = ["slipway", "pin", "--json", "--for", "urls", "--repo", repo_file]
        command += ["--path", self.setting(repo, "slipway_path") or "."]
        if os.geteuid() == 0:
            command += ["--state", os.path.join(self.base.conf.persistdir, "slipway")]
        if repo_file in self.versions:
            command += ["--version", str(self.versions[repo_file])]
        command += shlex.split(self.setting(repo, "slipway_flags"))
        try:
            pinned = json.loads(subprocess.check_output(command))
        except (OSError, subprocess.CalledProcessError) as error:
            raise dnf.exceptions.RepoError("Failed to pin a version for repo '%s': %s" % (repo.id, error))
        self.versions[repo_file] = pinned["version"]
        return pinned["urls"]
