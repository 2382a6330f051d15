# OLD is the program of release 0.7.0.
. "$(dirname "$0")/lib.sh"; here=$(dirname "$0")
small m3 120m
found 3 6 --retention 8s; M=http://127.0.0.1:808
cat >nginx.conf <<N
pid $PWD/nginx.pid; error_log $PWD/nginx.log; events {} http { access_log $PWD/nginx.access; client_body_temp_path $PWD/ng; proxy_temp_path $PWD/ng;
upstream slipway { server 127.0.0.1:8084; keepalive 64; }
server { listen 9084; location /h/ { proxy_pass http://slipway/; proxy_http_version 1.1; proxy_set_header Connection ""; proxy_buffering off; proxy_pass_header Date;
proxy_buffer_size 64k; proxy_buffers 4 64k; proxy_set_header X-Forwarded-For \$proxy_add_x_forwarded_for; proxy_set_header Slipway-Connection \$connection; } }
server { listen 9085; location / { proxy_pass http://127.0.0.1:8085; } } }
N
nginx -c $PWD/nginx.conf
start() { case $1 in 4) mirror 4 --advertise http://127.0.0.1:9084/h ;; 5) mirror 5 --advertise http://127.0.0.1:9085 ;;
	6) $OLD mirror --data m6/d --key m6.key --listen 127.0.0.1:8086 --advertise ${M}6 2>>m6.log & pid[m6]=$! ;; *) mirror $1 --unpinned /debian=debian ;; esac; }
for n in 1 2 3 4 5 6; do start $n; done
servers="$(echo http://127.0.0.1:70{0,1,2}0 ${M}{1,2,3,5} http://127.0.0.1:9084/h)"
lane() { curl -sN -m $2 "$1/shreds?id=$RANDOM$RANDOM&after=0&slots=18446744073709551615&rate=0"; }
tap() { local n=0; rm -f lane.*; taps=; for s in $servers; do lane $s $1 >lane.$n & taps+=" $!" n=$((n + 1)); done; sleep .3; }
tapped() { python3 $here/tap.py "$(head -c 32 $1)" "${@:2}"; }
in_memory() { python3 - "$(head -c 32 $1)" ${pid[m1]} ${pid[m2]} ${pid[m4]} ${pid[m6]} <<'P'
import sys
def has(pid):
    with open(f"/proc/{pid}/mem", "rb", 0) as mem:
        for line in open(f"/proc/{pid}/maps"):
            start, end = (int(x, 16) for x in line.split()[0].split("-"))
            if line.split()[1] == "rw-p" and mem.seek(start) and sys.argv[1].encode() in mem.read(end - start):
                return True
print(sum(bool(has(pid)) for pid in sys.argv[2:]))
P
}
hidden() { for f; do is "$f in lanes, on disks, in memory" "$(tapped $f lane.*) $(holding $f m?/ m?.log) $(in_memory $f)" "0  0"; done; }
change() { mkdir -p $1; secret ${2:-2000000} >$1/$1; }
everywhere() { local v=$(slipway pin --origin) from=$(date +%s%3N); for n in ${2:-1 2 3 4 5 6}; do soon 40 "[ \"\$(body $M$n/latest)\" = $v ]"; body $M$n/v/$v/$1/$1 | cmp -s - $1/$1 || echo "WRONG: $1 at m$n"; done; echo "$1 was everywhere after $(($(date +%s%3N) - from)) ms"; }
routine() { change $1; slipway publish $1 --prefix $1; everywhere "$@"; }
demo t/debian 1; echo x >t/same; slipway publish t; sleep 20; for i in 1 2 3; do routine warm$i; sleep 2; done; slipway status; apt_at ${M}1/debian; apt_gets 1
say the tap finds what lands; tap 4; routine seen; wait $taps; for l in lane.*; do echo $l $(stat -c %s $l) $(tapped seen/seen $l); done; echo "in the memory of $(in_memory seen/seen)"
say what does not land
slipway grant publisher narrow --prefix only -o narrow.key; slipway immutable add '/seen/**'
for c in dry staged conflict immutable outside badindex tardry landdry; do change $c; done
tap 75; slipway publish dry --dry-run; slipway publish staged --stage s; slipway publish landdry --from-stage s --dry-run
echo y >conflict/same; exits 3 slipway publish conflict; routine a; sleep 11
echo y >immutable/seen; slipway publish immutable --prefix seen --overwrite; routine b; sleep 11
slipway publish outside --key narrow.key; cp -r t/debian badindex; sed -i s/demo_1/demo_9/ badindex/debian/dists/stable/main/binary-amd64/Packages; slipway publish badindex --base 7; routine c; sleep 11
change leak; cp staged/staged leak/copy; exits 3 slipway publish leak; routine d; sleep 11
change race1; change race2; echo 1 >race1/r; echo 2 >race2/r; slipway publish race1 & slipway publish race2 && loser=race1 || loser=race2; wait $!; routine e
kill $taps; echo "sealed notes: $(cat lane.0 | grep -ac '^key 0000')"; hidden dry/dry staged/staged landdry/landdry conflict/conflict immutable/immutable outside/outside badindex/badindex leak/leak $loser/$loser
say a takedown within the ten seconds of a bundle, with a mirror paused
change bad; kill -STOP ${pid[m2]}; slipway publish bad --prefix bad; v=$(slipway pin --origin); slipway takedown bad/bad --reason x & T=$!
soon 9 "[ \$(code ${M}1/v/$v/bad/bad) = 451 ]"; sleep .3; kill -CONT ${pid[m2]}; soon 9 "[ \$(code ${M}2/v/$v/bad/bad) = 451 ]"; tap 2; wait $taps $T
is "in new lanes, on disks" "$(tapped bad/bad lane.*) $(holding bad/bad o?/ m?/)" "0 "; for s in $servers ${M}6; do is "451 at $s" $(code $s/v/$v/bad/bad) 451; done; echo "in the memory of $(in_memory bad/bad)"
tap 3; cp -r bad again; change again; exits 9 slipway publish again --prefix again; wait $taps; hidden again/again
say kills in mid-push, and reruns
for t in 0.1 0.2 0.3; do change k$t 12000000; slipway publish k$t --prefix k$t --id k$t & P=$!; sleep $t; crash o0 o1 o2 m1 m4; origin 0; origin 1; origin 2; start 1; start 4; wait $P; slipway publish k$t --prefix k$t --id k$t; everywhere k$t; done
say a full mirror, and expiry; sleep 12; fill m3; routine full "1 2 4 5 6"; sleep 12; routine fuller "1 2 4 5 6"; rm m3/filler; everywhere full; is expired $(code ${M}1/v/$v/same) 410
say the embargo lands; slipway publish --from-stage s; soon 20 "body \$(at ${M}4)/staged | cmp -s - staged/staged"
say a recovery; crash o0 o1 o2; rm -r o0 o1 o2
slipway recover --config keys/origin-0.toml --data o0/d --mirror ${M}1 --without 127.0.0.1:7010 --without 127.0.0.1:7020 --watch 0; origin 0; slipway grant resume --all; sleep 20
routine r1; sleep 3; tap 4; routine r2; wait $taps; for l in lane.*; do echo $l $(stat -c %s $l) $(tapped r2/r2 $l); done
is "bytes back" "$(holding bad/bad o0 m?/)" ""; demo t/debian 2; slipway publish t/debian --prefix debian --overwrite; routine r3; apt_gets 2
echo "through nginx: $(grep -c shreds nginx.access)"; cat nginx.log | cut -c1-200 | tail -3
crash o0 m1 m2 m3 m4 m5; for d in o0 m1 m2 m3 m4 m5; do exits 0 slipway verify --data $d/d; done
say done
