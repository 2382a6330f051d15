. "$(dirname "$0")/lib.sh"
# How long a stage of 2 MB takes to reach two mirrors, beside tiny versions. Mirror 2 is $OLD.
found 1 2 >/dev/null; mirror 1
$OLD mirror --data m2/d --key m2.key --listen 127.0.0.1:8082 --advertise http://127.0.0.1:8082 2>m2.log &
mkdir f; echo 0 >f/fix; slipway publish f >/dev/null; await --wait 1
for pause in .5 .2 .1 .05 0; do
	rm -f stop; ( i=0; until [ -e stop ]; do i=$((i+1)); echo $pause $i >f/fix$pause-$i; slipway publish f >/dev/null; sleep $pause; done ) & F=$!
	rm -rf s; files s/big 200 10000; slipway publish s --stage s$pause --state st$pause >/dev/null; v=$(slipway pin); began=$(date +%s%3N); slipway stage spread s$pause >/dev/null
	slipway status --wait-stage s$pause --deadline 12s >/dev/null; took=$(($(date +%s%3N) - began)); echo "pause $pause: $took ms, $(($(slipway pin) - v)) versions"
	touch stop; wait $F; slipway stage drop s$pause >/dev/null
done
