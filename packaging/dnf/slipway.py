"""Pins a version each time dnf 4 loads a repository that Slipway publishes.

Such a repository has these settings:

    slipway_repo=/etc/slipway/repo.toml
    slipway_path=fedora/$releasever/$basearch
    slipway_flags=--https-only

Only the first is required. Without this plugin it has no URL that works, so dnf
reports an error instead of reading an old version.

"slipway setup dnf" installs a copy for each repository. The newest serves them all.
"""

import fcntl
import hashlib
import json
import os
import pathlib
import shlex
import subprocess
import tempfile
import zlib
from urllib.parse import quote

import dnf
import dnf.callback
import dnf.exceptions
import dnf.repo
import libdnf.conf

# dnf reads its Metalink again when it downloads packages, so no other dnf may
# rewrite that meanwhile. It also names its cache after the Metalink's URL, so
# that should stay the same from run to run. An unnamed file, open under a fixed
# descriptor, is both private and constant. Its number comes from the repository's
# name, so that adding or removing another doesn't change it.
DESCRIPTORS = range(200, 1000)

# Copies may come from several releases. Raise this with each release that changes the plugin.
REVISION = 4
dnf.repo.Repo.slipway_revision = max(REVISION, getattr(dnf.repo.Repo, "slipway_revision", 0))
# The copy of 0.6.0 has no revision, and passes over a repository that has this attribute.
dnf.repo.Repo.slipway_pins = True


class LocalKeyImport(dnf.callback.KeyImport):
    """Accepts the configured key for checking the index, which dnf would ask each user about for each cache."""

    def _confirm(self, *_):
        return True


def root_key(repo_file):
    """Returns the line that all copies of one repo.toml have in common."""
    with open(repo_file, "rb") as lines:
        return next((line.strip() for line in lines if line.lstrip().startswith(b"root_key")), repo_file)


def key_sums(repo):
    """Returns the hash of each file of keys that a repository has on this machine."""
    paths = (pathlib.Path(key[len("file://") :]) for key in repo.gpgkey if key.startswith("file://"))
    return [hashlib.sha256(path.read_bytes()).hexdigest() for path in paths if os.access(path, os.R_OK)]


def downloads_per_mirror(repo):
    return getattr(repo, "max_downloads_per_mirror", 3)  # older releases have no such setting


def has_state_folder():
    """Reports whether slipway has a place for this user's state. A service's user may have no home."""
    return os.environ.get("SLIPWAY_STATE") or os.environ.get("XDG_STATE_HOME") or os.access(os.environ.get("HOME", ""), os.W_OK)


def environment(repo):
    """Returns the environment for slipway, with a repository's proxy."""
    path = os.environ.get("PATH", os.defpath) + ":/usr/local/bin:/usr/bin"  # cron cuts it short
    if not repo.proxy or repo.proxy == "_none_":
        return dict(os.environ, PATH=path)
    scheme, _, address = repo.proxy.rpartition("://")
    if repo.proxy_username:
        login = quote(repo.proxy_username, safe="") + ":" + quote(repo.proxy_password or "", safe="")
        address = login + "@" + address.rpartition("@")[2]
    return dict(os.environ, PATH=path, SLIPWAY_TOOL_PROXY="%s://%s" % (scheme or "http", address))


class Slipway(dnf.Plugin):
    name = "slipway"

    def config(self):
        if REVISION < dnf.repo.Repo.slipway_revision:
            return
        self.versions = {}  # by root key, so that one command sees one version
        for repo in sorted(self.base.repos.values()):
            if self.setting(repo, "slipway_repo") and not hasattr(repo, "slipway_served"):
                repo.slipway_served = True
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
        number = DESCRIPTORS[zlib.crc32(repo.id.encode()) % len(DESCRIPTORS)]
        with tempfile.TemporaryFile() as unnamed:
            descriptor = fcntl.fcntl(unnamed, fcntl.F_DUPFD_CLOEXEC, number)
        metalink = "/proc/self/fd/%d" % descriptor
        # The fragment gives each folder a cache of its own, as for another $releasever.
        # New keys get one too, since a cache trusts for good those that it has imported.
        source = json.dumps([self.setting(repo, "slipway_repo"), self.setting(repo, "slipway_path"), key_sums(repo)])
        repo.metalink = "file://%s#%s" % (metalink, hashlib.sha256(source.encode()).hexdigest()[:16])
        repo.baseurl = []  # "slipway setup" gives it one, for dnf 5
        repo.fastestmirror = False  # which could put the origin first
        load = repo.load

        def pin_and_load():
            if all(key.startswith("file://") for key in repo.gpgkey):
                repo._set_key_import(LocalKeyImport())
            if self.base.conf.cacheonly:
                return load()
            pathlib.Path(metalink).write_text(self.pin(repo), encoding="utf-8")
            # The cached index is kept only if this version has the same one, also
            # by commands such as "dnf search", which would take an expired one.
            repo._repo.setSyncStrategy(dnf.repo.SYNC_TRY_CACHE)
            repo._repo.expire()
            return load()

        repo.load = pin_and_load

    def paths_of(self, key):
        """Returns the folders of the enabled repositories that share a root key, and so a version."""
        files = ((repo, self.setting(repo, "slipway_repo")) for repo in self.base.repos.iter_enabled())
        return [self.setting(repo, "slipway_path") or "." for repo, file in files if os.access(file, os.R_OK) and root_key(file) == key]

    def pin(self, repo):
        """Returns a Metalink with the URLs of a repository in the pinned version, and the hash of its index."""
        repo_file = self.setting(repo, "slipway_repo")
        command = ["slipway", "hook", "dnf4", repo._repo.getCachedir(), "--repo", repo_file]
        # dnf takes its limits from whichever repository has the first package.
        command += ["--downloads", str(max(other.max_parallel_downloads for other in self.base.repos.values()))]
        command += ["--downloads-per-mirror", str(min(downloads_per_mirror(other) for other in self.base.repos.values()))]
        command += ["--path", self.setting(repo, "slipway_path") or "."]
        if os.geteuid() == 0:
            command += ["--state", os.path.join(self.base.conf.persistdir, "slipway")]
        elif not has_state_folder():
            command += ["--state", os.path.join(self.base.conf.cachedir, "slipway")]
        command += shlex.split(self.setting(repo, "slipway_flags"))
        try:
            key = root_key(repo_file)
            if key in self.versions:
                command += ["--version", str(self.versions[key])]
            # The machine's slipway may be older than this copy, and would refuse a flag that it doesn't know.
            variables = dict(environment(repo), SLIPWAY_DNF_FOLDERS="\n".join(self.paths_of(key)))
            pinned = json.loads(subprocess.check_output(command, env=variables))
        except (OSError, subprocess.CalledProcessError) as error:
            raise dnf.exceptions.RepoError("Failed to pin a version for repo '%s': %s" % (repo.id, error))
        self.versions[key] = pinned["version"]
        return pinned["metalink"]
