# Sourced by each script. Run one with: unshare -nmpf --mount-proc --kill-child bash SCRIPT FOLDER
ip link set lo up
unset http_proxy https_proxy HTTP_PROXY HTTPS_PROXY
mkdir -p "$1" && cd "$1" || exit
export SLIPWAY_REPO=$PWD/keys/repo.toml SLIPWAY_KEY=$PWD/keys/admin.key SLIPWAY_STATE=$PWD/state GNUPGHOME=$PWD/gnupg
declare -A pid
say() { echo "== ${SECONDS}s $*"; }
is() { if [ "$2" = "$3" ]; then echo "ok: $1"; else echo "WRONG: $1: got '$2', want '$3'"; fi; }
exits() { local want=$1; shift; "$@"; is "exit of $*" $? "$want"; }
origin() { slipway origin --config keys/origin-$1.toml --data o$1/d 2>>o$1.log & pid[o$1]=$!; }
mirror() { local n=$1; shift; slipway mirror --data m$n/d --key m$n.key --listen 127.0.0.1:808$n --advertise http://127.0.0.1:808$n "$@" 2>>m$n.log & pid[m$n]=$!; }
crash() { for n; do kill -9 ${pid[$n]}; wait ${pid[$n]} 2>/dev/null; done; }
small() { mkdir -p $1; mount -t tmpfs -o size=$2 tmpfs $1; }
fill() { cat /dev/zero >$1/filler 2>/dev/null; }
code() { curl -sL -m 20 -o /dev/null -w '%{http_code}' "$1"; }
body() { curl -sL -m 20 "$1"; }
mtime() { date +%s -d "$(curl -sIL "$1" | sed -n 's/^Last-Modified: //Ip')"; }
soon() { local end=$((SECONDS + $1)); shift; until eval "$*"; do [ $SECONDS -lt $end ] || { echo "WRONG: never: $*"; return 1; }; sleep .3; done; }
holding() { grep -rlaF "$(head -c 32 "$1")" "${@:2}"; }
secret() { { head -c 16 /dev/urandom | xxd -p | tr -d '\n'; head -c "$1" /dev/urandom; }; }
files() { python3 -c '
import os, sys
for i in range(int(sys.argv[2])):
    os.makedirs(f"{sys.argv[1]}/d{i%50}", exist_ok=True)
    open(f"{sys.argv[1]}/d{i%50}/f{i}", "wb").write(os.urandom(int(sys.argv[3])))' "$@"; }
found() { # NODES MIRRORS [init's flags]
	slipway init keys $(for i in $(seq 0 $(($1 - 1))); do echo --origin 127.0.0.1:70${i}0; done) "${@:3}" >/dev/null 2>&1
	for i in $(seq 0 $(($1 - 1))); do origin $i; done
	for i in $(seq $2); do slipway grant mirror m$i -o m$i.key; done
}
apt_at() {
	mkdir -p apt/etc/apt/{apt.conf.d,preferences.d} apt/var/lib/apt/lists/partial apt/var/cache/apt/archives/partial
	echo "deb [arch=amd64 trusted=yes] $1 stable main" >apt/etc/apt/sources.list
	echo "Dir \"$PWD/apt\"; APT::Sandbox::User root;" >apt.conf
	export APT_CONFIG=$PWD/apt.conf
}
demo() { # TREE VERSION
	mkdir -p -m 755 demo/DEBIAN $1/pool $1/dists/stable/main/binary-amd64
	printf '%s\n' 'Package: demo' "Version: $2" 'Architecture: all' 'Maintainer: A <a@example.org>' 'Description: x' >demo/DEBIAN/control
	dpkg-deb --root-owner-group --build demo $1/pool/demo_$2_all.deb >/dev/null
	(cd $1; apt-ftparchive packages pool >dists/stable/main/binary-amd64/Packages; release)
}
release() { rm -f dists/stable/Release; apt-ftparchive -oAPT::FTPArchive::Release::{Codename=stable,Components=main,Architectures=amd64} release dists/stable >../Release.new; mv ../Release.new dists/stable/Release; }
apt_gets() { apt-get -qq update && apt-get -qq download demo; is "apt gets $1" "$(ls demo_*.deb)" demo_$1_all.deb; rm -f demo_*.deb; }
at() { echo $1/v/$(body $1/latest); }
await() { slipway status --deadline 60s "$@" >status.txt || { echo "WRONG: status $*"; cat status.txt; }; }
prepared() { is prepared "$(slipway status --json | grep -cE '"prepared": ?true')" 1; }
