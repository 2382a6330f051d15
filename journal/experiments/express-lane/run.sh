#!/bin/sh
# run.sh LAB DIR SLIPWAY...: whole sessions on cores 0 and 1 for each build, or for "nginx".
# DIR keeps a stand-in tree of 200,000 files in 2 GB from one run to the next.
set -eu
lab=$1 dir=$2
shift 2
mkdir -p "$dir"
cd "$dir"
export SLIPWAY_REPO=c/repo.toml SLIPWAY_STATE=state TMPDIR=$PWD
if [ ! -d copy ]; then
	"$1" init c --origin 127.0.0.1:21400 >/dev/null 2>&1
	"$1" origin --config c/origin-0.toml --data origin 2>/dev/null &
	"$lab" tree --files 200000 --bytes 2GB --seed 7 --dir www/v/1 >/dev/null
	"$1" publish www/v/1 --key c/admin.key >/dev/null
	"$1" mirror --data copy --once >/dev/null
	kill $!
	echo 1 >www/latest
fi
for server; do
	echo "== ${server##*/}"
	kinds="unchanged catalog index"
	if [ "$server" = nginx ]; then
		echo "daemon off; user root; worker_processes 2; pid $PWD/nginx.pid; events {} http { access_log off; sendfile on;
			open_file_cache max=500; server { listen 127.0.0.1:21410 reuseport; root $PWD/www; } }" >nginx.conf
		taskset -c 0,1 nginx -e stderr -c "$PWD/nginx.conf" &
	else
		kinds="verified $kinds"
		rm -rf run
		cp -r copy run
		taskset -c 0,1 "$server" mirror --data run --listen 127.0.0.1:21410 2>/dev/null &
	fi
	sleep 1
	taskset -c "4-$(($(nproc) - 1))" "$lab" capacity --mirror http://127.0.0.1:21410 --for 4s --distinct 8000 \
		--pid "$(pgrep -d, -P $! | sed 's/$/,/')$!" $kinds | cut -d, -f1,2
	grep VmHWM /proc/$!/status
	kill $!
	wait $! || true
done
