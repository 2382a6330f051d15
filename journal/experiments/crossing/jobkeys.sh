. "$(dirname "$0")/lib.sh"
small o0 200m
found 1 1; mirror 1; M=http://127.0.0.1:8081
new() { rm -rf w$1; mkdir w$1; secret 100 >w$1/$1; }
job() { slipway grant publisher $1 --key ci.key -o $1.key "${@:2}"; }
slipway grant publisher ci --prefix pool -o ci.key; slipway grant publisher other --prefix sec -o other.key
exits 2 job nottl; job wide --ttl 1h --prefix sec; job wide2 --ttl 1h --prefix poolx; job wide3 --ttl 1h --prefix pool/../sec
job a --ttl 1h --prefix pool/arm --add-only; new a; slipway publish wa --prefix pool/arm --key a.key --id x
new b; exits 1 slipway publish wb --prefix pool/x86 --key a.key; exits 2 slipway grant publisher sub --key a.key --ttl 1m -o sub.key; exits 1 slipway revoke ci/a --key ci.key
say rerun; job a --ttl 1h --prefix pool/arm --add-only; mv a.key a.old; job a --ttl 1h --prefix pool/arm --add-only; ls *.key; mv a.old a.key
say the same id from another job; job c --ttl 1h; new c; slipway publish wc --prefix pool/c --key c.key --id x; echo $?
say kill; job k --ttl 1h & J=$!; sleep .03; crash o0; origin 0; wait $J; echo $?; new k; exits 0 slipway publish wk --prefix pool --key k.key
say embargo; new e; slipway publish we --prefix sec --stage emb --key other.key; slipway stage show emb --key c.key; slipway cat --stage emb sec/e --key c.key | wc -c; exits 1 slipway stage spread emb --key c.key
say expiry; job s --ttl 3s; new s; slipway publish ws --prefix pool --stage st --key s.key --id s1; sleep 5; new s2; exits 1 slipway publish ws2 --prefix pool --key s.key
rm s.key; job s --ttl 1h; slipway publish ws --prefix pool --stage st --key s.key --id s1; slipway stage
say full; fill o0; job f --ttl 1h --timeout 5s; echo $?; slipway revoke ci/c; exits 1 slipway publish wb --prefix pool/b --key c.key;  rm o0/filler; ls f.key; [ -e f.key ] || job f --ttl 1h; new f; exits 0 slipway publish wf --prefix pool --key f.key
say takedown; slipway takedown pool/f --reason x; exits 9 slipway publish wf --prefix pool/again --key f.key --state st2; exits 1 slipway takedown pool/k --reason x --key f.key
slipway backup bk
say revoke the maker; slipway revoke ci; exits 1 slipway publish wb --prefix pool/b --key k.key; exits 1 slipway publish --from-stage st; mv ci.key ci.old; slipway grant publisher ci --prefix pool -o ci.key;  exits 1 slipway publish wb --prefix pool/b --key k.key;  exits 1 slipway publish --from-stage st; job n --ttl 1h
sleep 2; say recovery from a backup of before that; crash o0; rm -r o0/d
slipway recover --config keys/origin-0.toml --data o0/d --backup bk --mirror $M --watch 0; origin 0; slipway grants; job z --ttl 1h --timeout 3s; echo $?; slipway grant resume --all; slipway grants
for k in k.key n.key ci.old; do exits 1 slipway publish wb --prefix pool/b --key $k --timeout 5s; done
slipway stage resume st; exits 1 slipway publish --from-stage st; job n2 --ttl 1h; exits 0 slipway publish wb --prefix pool/b --key n2.key; slipway log --all --publisher ci/s
say done
