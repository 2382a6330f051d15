#!/bin/bash
# Times tar over the mount and over a plain folder, with 40,000 files of the stand-in.
#   mount-tar.sh FOLDER_OF_BINARIES
set -e
bin=$(realpath "$1") dir=$(mktemp -d) pids=
trap 'kill $pids; wait; rm -rf --one-file-system "$dir"' EXIT
cd "$dir"
export SLIPWAY_MARK_DIR=$dir SLIPWAY_REPO=repo.toml SLIPWAY_STATE=state
"$bin"/slipway-lab tree --files 40000 --dir tree >/dev/null 2>&1
"$bin"/slipway init . --origin 127.0.34.2:19800 >/dev/null 2>&1
"$bin"/slipway origin --config origin-0.toml --data origin 2>log &
pids=$!
"$bin"/slipway publish --key admin.key tree >/dev/null 2>&1
mkdir mount
"$bin"/slipway mount --state reader mount >/dev/null 2>>log &
mounter=$! pids="$! $pids"
timeout 10 sh -c 'until [ -e mount/latest ]; do sleep 0.1; done'
timed() { TIMEFORMAT="$1 %2R"; time tar -C "$2" -cf /dev/zero .; }
{
  timed plain tree
  timed first mount/v/1
  timed again mount/v/1
  core=$(taskset -cp $$ | grep -o '[0-9]*$')
  for pid in $mounter $BASHPID; do taskset -acp "$core" "$pid" >/dev/null; done
  timed one-core mount/v/1
} 2>&1 | xargs
diff -r --no-dereference -x .slipway tree mount/v/1
