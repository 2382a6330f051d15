#!/bin/bash
# Three origin nodes on 600 MB disks. One publisher pipes an endless tar, again and
# again, while another publishes 200 kB at a time. Needs root and python3.
#   unshare -nm hog.sh SLIPWAY_BINARY [SECONDS]
slipway=$(realpath "$1") dir=$(mktemp -d) end=$((SECONDS + ${2:-60})) nodes=
trap 'kill $nodes; wait; umount d?; rm -r "$dir"' EXIT
cd "$dir" || exit
export SLIPWAY_MARK_DIR=$dir SLIPWAY_REPO=repo.toml SLIPWAY_KEY=admin.key SLIPWAY_STATE=state
ip link set lo up
"$slipway" init . --origin=127.0.0.1:700{0,2,4} >/dev/null 2>&1
for i in 0 1 2; do
  mkdir d$i && mount -t tmpfs -o size=600m disk d$i
  "$slipway" origin --config origin-$i.toml --data d$i/data 2>log$i &
  nodes="$nodes $!"
done
"$slipway" grant publisher hog -o hog.key >/dev/null
endless() {
  python3 -c '
import io, itertools, os, sys, tarfile
tar = tarfile.open(fileobj=sys.stdout.buffer, mode="w|")
for i in itertools.count():
    entry = tarfile.TarInfo("hog/%08d" % i)
    entry.size = 1 << 20
    tar.addfile(entry, io.BytesIO(os.urandom(entry.size)))' 2>/dev/null
}
while ((SECONDS < end)); do
  endless | timeout 30 "$slipway" publish --key hog.key --state hog --tar - 2>>errors
  sleep 0.2
done &
hog=$! all=0 failed=0 slowest=0
while ((SECONDS < end)); do
  head -c 200000 /dev/urandom >f && tar cf change.tar f
  began=$(date +%s%3N)
  "$slipway" publish --overwrite --tar change.tar >/dev/null 2>>errors || ((++failed))
  ((took = $(date +%s%3N) - began, slowest = took > slowest ? took : slowest, ++all))
  sleep 0.4
done
wait $hog
echo "$all publishes, $failed failed, the slowest in $slowest ms; leaders lost: $(cat log? | grep -c 'no longer leads')"
sed 's/[0-9.]\+/N/g' errors | sort | uniq -c
