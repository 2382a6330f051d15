#!/bin/bash
# Can a server make a Release.gpg out of a suite's InRelease? Prints whether a new apt that has the key takes each form.
set -e; cd "$(mktemp -d)"; export GNUPGHOME=$PWD/gpg; mkdir -m700 gpg; mkdir repo
gpg -q --batch --passphrase '' --quick-gen-key a@example.org rsa2048 sign never 2>/dev/null; gpg --export > key.gpg
(cd repo; touch Packages; apt-ftparchive release . > ../Release); gpg -q --clearsign -o InRelease Release
sed -n '/^-----BEGIN PGP SIGNATURE/,$p' InRelease > repo/Release.gpg
echo "deb [signed-by=$PWD/key.gpg] file:$PWD/repo ./" > sources.list
try() {
  rm -rf lists; mkdir -p lists/partial
  apt-get update -o Dir::Etc::sourcelist=$PWD/sources.list -o Dir::Etc::sourceparts=/nonexistent -o Dir::State::lists=$PWD/lists \
    -o Dir::Cache=$PWD/lists -o APT::Sandbox::User= >out 2>&1 && echo "$1: taken" || echo "$1: $(grep -om1 'BADSIG' out || tail -1 out)"
}
cp Release repo/Release; try "the published Release"
head -c -1 Release > repo/Release; try "Release without its last newline"
gpgconf --kill all; rm -rf "$PWD"
