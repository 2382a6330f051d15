#!/usr/bin/env bash
# Publishes real Debian packages beside Go's source tree, then keeps replacing packages and
# index while clients read and servers are killed. It fails unless every hash matches.
#
#   run.sh DEBS WORK [SECONDS]
#
# DEBS is a folder of .deb files, and WORK must not exist. Needs slipway on the PATH, and
# apt-utils, gpg, curl and iproute2. Uses ports from $PORT on 127.0.0.1 to 127.0.0.14.
set -euo pipefail
debs=$(realpath "$1") seconds=${3:-120} port=${PORT:-21100}
mkdir "$2" && cd "$2"
export SLIPWAY_REPO=$PWD/keys/repo.toml SLIPWAY_KEY=$PWD/keys/admin.key SLIPWAY_STATE=$PWD/state
export SLIPWAY_MARK_DIR=$PWD/marks GNUPGHOME=$PWD/gpg LC_ALL=C TIMEFORMAT=%R
mkdir -m 700 gpg logs pids
trap 'set +e; touch stop; kill $(cat pids/*) 2>/dev/null; gpgconf --kill gpg-agent; wait' EXIT

start() { local name=$1; shift; (slipway "$@" >>"logs/$name" 2>&1 & echo $! >"pids/$name"); }
origin() { start "origin$1" origin --config "keys/origin-$1.toml" --data "origin$1"; }
address() { echo "127.0.0.1$1:$((port + 10))"; } # apt gives up on a host, not a port
mirror() { # slowed, so that kills land inside transfers
  start "mirror$1" mirror --data "mirror$1" --key "keys/mirror$1.key" --listen "$(address "$1")" \
    --advertise "http://$(address "$1")" --download-limit 100Mbit --upload-limit 200Mbit
}

index() {
  (cd tree/debian
    apt-ftparchive packages -qq --db ../../index.db pool >dists/stable/main/binary-amd64/Packages
    rm -f dists/stable/{In,}Release
    apt-ftparchive release dists/stable -o APT::FTPArchive::Release::Suite=stable \
      -o APT::FTPArchive::Release::Components=main -o APT::FTPArchive::Release::Architectures=amd64 >../../Release
    gpg --batch --clearsign -o dists/stable/InRelease ../../Release)
}

# replace rebuilds a package under a new version, and deletes the old file at once.
replace() {
  rm -rf unpacked && dpkg-deb -R "$1" unpacked && rm "$1"
  sed -i "s/^Version: .*/&+r$2/" unpacked/DEBIAN/control
  dpkg-deb -Zgzip -z1 -b unpacked tree/debian/pool >/dev/null
}

publisher() {
  for ((round = 1; ; round++)); do
    [ ! -e stop ] || return 0
    for deb in $(shuf -n 3 -e tree/debian/pool/*); do replace "$deb" $round; done
    index
    echo "// round $round" >>tree/go/net/http/server.go
    { time slipway publish tree -m "round $round" >>acknowledged 2>>logs/publisher || echo "publish $?" >>failures; } 2>>publish-times
  done
}

# wanted turns an index into sha256sum's input for 25 of the files that it names.
wanted() { awk '/^Filename:/ { name = $2 } /^SHA256:/ { print $2 "  debian/" name }' | shuf -n 25; }

slipway_session() {
  SLIPWAY_VERSION=$(slipway pin) && export SLIPWAY_VERSION && echo "$SLIPWAY_VERSION" >>../pins &&
    slipway cat debian/dists/stable/main/binary-amd64/Packages | wanted >sums &&
    cut -c67- sums | slipway get -o . --paths-from - && sha256sum --quiet -c sums
}

# apt checks the signature and every hash itself.
apt_session() {
  local root=${PWD%/*}/apt
  if [ ! -e "$root" ]; then
    mkdir -p "$root"/{etc/apt/{preferences,apt.conf}.d,var/lib/dpkg,var/cache/apt} && touch "$root/var/lib/dpkg/status"
    echo "deb [signed-by=$GNUPGHOME/public.gpg] mirror+file:$root/list stable main" >"$root/etc/apt/sources.list"
    echo "Dir \"$root\"; Dir::State::status \"$root/var/lib/dpkg/status\"; APT::Sandbox::User \"\"; Acquire::Retries \"0\";
      APT::Update::Pre-Invoke { \"slipway pin --for apt --path debian --write $root/list >>$root/../pins\"; };" >"$root/conf"
  fi
  export APT_CONFIG=$root/conf
  apt-get update --error-on=any && apt-get download $(apt-cache pkgnames | shuf -n 25) && [ "$(ls | wc -l)" = 25 ]
}

client() {
  while [ ! -e stop ]; do
    rm -rf "$2/job" && mkdir -p "$2/job"
    if (cd "$2/job" && SLIPWAY_STATE=$PWD/../state "$1"_session) >>"logs/$2" 2>&1
    then echo "$1" >>sessions; else echo "$2 $?" >>failures; fi
  done
}

killer() {
  while sleep 2; [ ! -e stop ]; do
    local n=$((RANDOM % 4 + 1))
    local fetching=$(curl -s "http://$(address $n)/status" | grep -c bytes_left || true)
    local sent=$(curl -s "http://$(address $n)/metrics" | awk '/^slipway_http_sent_bytes_total/ { print $2 }')
    sleep 0.05
    local later=$(curl -s "http://$(address $n)/metrics" | awk '/^slipway_http_sent_bytes_total/ { print $2 }')
    kill -9 "$(cat pids/mirror$n)"
    awk "BEGIN { print $fetching, (${later:-0} - ${sent:-0} > 200000) }" >>kills
    sleep 1 && mirror $n
  done
}

mkdir -p tree/debian/{pool,dists/stable/main/binary-amd64}
for deb in "$debs"/*.deb; do cp "$deb" "tree/debian/pool/$(basename "$deb" | sed 's/_[0-9]*%3a/_/')"; done
cp -r "$(go env GOROOT)/src" tree/go && chmod -R u+w tree
gpg --batch -q --passphrase '' --quick-gen-key test@example.org ed25519 && gpg --export >gpg/public.gpg
index
echo "tree: $(ls tree/debian/pool | wc -l) packages in $(du -sm tree/debian | cut -f1) MiB, $(find tree/go -type f | wc -l) source files in $(du -sm --apparent-size tree/go | cut -f1) MiB"

slipway init keys --origin 127.0.0.1:$port --origin 127.0.0.1:$((port + 2)) --origin 127.0.0.1:$((port + 4)) &>/dev/null
for n in 0 1 2; do origin $n; done
for n in 1 2 3 4; do slipway grant mirror mirror$n -o keys/mirror$n.key >/dev/null && mirror $n; done
echo "first publish: $({ time slipway publish tree >acknowledged; } 2>&1) s"
sleep 3 && kill -9 "$(cat pids/mirror1)" && sleep 1 && mirror 1 # in the middle of its first copy
slipway status --wait 1 --timeout 5m >/dev/null

: >failures
publisher & killer &
for n in 1 2 3 4; do client slipway slipway-client$n & done
for n in 1 2; do client apt apt-client$n & done
sleep $((seconds / 3))
leader=$((($(slipway status | awk '/leader/' | grep -o '127.0.0.1:[0-9]*' | head -1 | cut -d: -f2) - port) / 2))
kill -9 "$(cat pids/origin$leader)"
echo "killed the leader, origin$leader, at version $(tail -1 acknowledged)"
sleep $((seconds / 3)) && origin $leader
sleep $((seconds / 3)) && touch stop && wait

head=$(tail -1 acknowledged)
slipway status --wait "$head" --timeout 2m >/dev/null
for n in 1 2 3 4; do
  until [ "$(curl -s "http://$(address $n)/latest")" = "$head" ]; do sleep 1; done
  slipway get --state last$n --mirror "http://$(address $n)" -o copy >/dev/null
  diff -r tree copy
  rm -r copy
done
sort -cnu acknowledged
for pins in *-client*/pins; do sort -cn "$pins"; done # never back
kill $(cat pids/*) && sleep 3
for store in origin? mirror?; do slipway verify --data "$store" >/dev/null; done

echo "publishes: $(wc -l <publish-times), median $(sort -n publish-times | awk '{ t[NR] = $1 } END { print t[int(NR / 2) + 1] " s, longest " t[NR] }') s"
echo "mirrors killed: $(awk '{ f += $1; s += $2 } END { print NR " times, " f " while fetching, " s " while sending" }' kills)"
echo "sessions of 25 packages: $(grep -c slipway sessions) by slipway, $(grep -c apt sessions) by apt"
echo "files that apt had to take from another server: $(cat logs/apt-* | grep -c '^Ign:.*\[[0-9.,]* [kM]\?B\]\|^Ign:.* \(amd64\|all\) [0-9]')"
echo "failures: $(wc -l <failures)" && cat failures && [ ! -s failures ]
