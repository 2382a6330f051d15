. "$(dirname "$0")/lib.sh"
small o0 400m
found 1 1 --retention 8s; mirror 1
M=http://127.0.0.1:8081
files v1/big 5000 200; slipway publish v1
files v2/big 5000 200; secret 5000 >v2/bad; secret 5000 >v2/replaced; cp v2/replaced replaced
slipway grant publisher ci -o ci.key; slipway grant publisher j --key ci.key --ttl 20s -o j.key
slipway publish v2 --base 1 --stage s --key j.key
echo public >v2/replaced;  slipway publish v2 --base 1 --stage s --overwrite --key j.key
say spread on a full origin; sleep 3; slipway stage spread s; fill o0; sleep 5; slipway status; rm o0/filler
await --wait-stage s; is "replaced file on the mirror" "$(holding replaced m1)" ""
prepared; slipway backup bk; exits 0 slipway verify --data bk
say a takedown that the backup misses
slipway takedown bad --stage s --reason bad; is "bytes left" "$(holding v2/bad o0 m1)" ""
sleep 2; mkdir -p fix/big/d1; echo fix >fix/big/d1/f1; slipway publish fix --base 1;  await --wait 2; t=$(mtime $(at $M)/big/d1/f1)
crash o0; rm -r o0/d
slipway recover --config keys/origin-0.toml --data o0/d --backup bk --mirror $M --watch 0; origin 0
slipway grant resume --all; slipway grants; slipway stage; is "bytes back" "$(holding v2/bad o0 m1)" ""
exits 1 slipway publish --from-stage s
slipway stage resume s; slipway stage spread s; await --wait-stage s;  is "bytes back" "$(holding v2/bad o0 m1)" ""
slipway stage remove s bad;  await --wait-stage s
exits 3 slipway publish --from-stage s
fill o0; slipway publish --from-stage s --overwrite --id L --timeout 5s; rm o0/filler
slipway publish --from-stage s --overwrite --id L; await --wait 1000000002
is "time rises" $(($(mtime $(at $M)/big/d1/f1) > t)) 1
rm v2/bad; slipway get -o got; exits 0 diff -rq got v2;  is "replaced file on the mirror" "$(holding replaced m1)" ""
say a landed file is taken down, lifted and restored
t=$(mtime $(at $M)/big/d2/f2); slipway takedown big/d2/f2 --reason x; is 451 $(code $(at $M)/big/d2/f2) 451
say a dropped stage leaves nothing
files v3/new 5000 200; secret 5000 >v3/s; slipway publish v3 --stage t; slipway stage spread t;  await --wait-stage t
prepared; slipway takedown s --stage t --reason x; slipway stage drop t; mkdir f2; echo a >f2/a; slipway publish f2; await --wait 1000000003; is "a" $(body $(at $M)/a) a; is "future time" $(($(mtime $(at $M)/a) > $(date +%s) + 2)) 0
crash o0 m1; for d in o0 m1; do exits 0 slipway verify --data $d/d; done
say done
