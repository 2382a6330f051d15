. "$(dirname "$0")/lib.sh"
# Fixes go on among the staged files while stages land and nodes are killed. Mirror 2 is $OLD.
found 3 2; mirror 1; M=http://127.0.0.1:8081
$OLD mirror --data m2/d --key m2.key --listen 127.0.0.1:8082 --advertise http://127.0.0.1:8082 2>m2.log & pid[m2]=$!
files want/big 5000 30; slipway publish want
( i=0; until [ -e stop ]; do i=$((i+1)); rm -rf f; mkdir -p f/big/d$((i%50)); echo $i >f/big/d$((i%50))/fix$i; until slipway publish f --state sf$i --id f$i >/dev/null 2>>fix.log; do :; done; cp -r f/. want; rm -r sf$i; sleep .3; done; echo $i fixes ) & F=$!
for r in 1 2 3 4 5 6; do
	rm -rf s; files s/big 5000 30; secret 3000 >s/bad$r; t=$(mtime $(at $M)/big/d1/f1)
	slipway publish s --overwrite --stage s --state ss$r; slipway stage spread s
	case $r in 2|4) sleep .4; crash o$((r%3)); origin $((r%3));; esac
	await --wait-stage s; prepared
	if [ $r = 3 ]; then slipway takedown bad$r --stage s --reason x; is left "$(holding s/bad$r o0 o1 o2 m1 m2)" ""; slipway stage remove s bad$r; rm s/bad$r; await --wait-stage s; fi
	slipway publish --from-stage s --id l$r >v & L=$!
	if [ $r -gt 3 ]; then sleep .05; crash o0 o1 o2; origin 0; origin 1; origin 2; fi
	wait $L; is landing $? 0; cp -r s/. want; await --wait $(cat v)
	for m in 1 2; do u=http://127.0.0.1:808$m/v/$(cat v); is rises $(($(mtime $u/big/d1/f1) > t)) 1; body $u/big/d1/f1 | cmp - s/big/d1/f1; done
done
touch stop; wait $F; slipway get -o got; exits 0 diff -rq got want
crash o0 o1 o2 m1; for d in o0 o1 o2 m1; do exits 0 slipway verify --data $d/d; done
grep -h -e WARN -e ERROR m2.log o?.log | cut -c30-150 | sed 's/[0-9]\+/N/g' | sort | uniq -c | sort -rn | head -20
say done
