. "$(dirname "$0")/lib.sh"
small m1 300m
found 1 1 --retention 10s; mirror 1; M=http://127.0.0.1:8081 O=http://127.0.0.1:7000
files t/big 600 50000; for i in 1 2 3; do secret 60000 >t/big/d$i/bad; done; secret 900000 >t/big/d4/bad; mkdir bad; for i in 1 2 3 4; do cp t/big/d$i/bad bad/$i; done
slipway publish t; files e/hush 200 50000; secret 30000 >e/hush/d1/s; slipway publish e --stage e; await --wait 1
soon 200 '[ $(ls m1/d/store/summaries | wc -l) -ge 5 -a $(ls o0/d/store/summaries | wc -l) -ge 5 ]' 2>/dev/null; ls {o0,m1}/d/store/{summaries,packs} | xargs
lose() { crash o0 m1; rm -r {o0,m1}/d/store/index; eval "$*"; origin 0; mirror 1; for s in $O $M; do soon 60 "body $s/v/\$(body $s/latest)/big/d0/f0 | cmp -s - t/big/d0/f0"; done; }
gone() { for s in $O $M; do is "451 at $s" $(code $(at $s)/big/d$1/bad) 451; done; soon 60 "[ -z \"\$(holding bad/$1 o0 m1)\" ]"; }
cp -a m1/d/store/summaries old-m; cp -a o0/d/store/summaries old-o
say takedown, and a lost index; slipway takedown big/d1/bad --reason x; lose; gone 1
say with old summaries; lose 'cp old-m/* m1/d/store/summaries; cp old-o/* o0/d/store/summaries'; gone 1
say kill during the erasure; slipway takedown big/d4/bad --reason x & T=$!; sleep .15; lose; wait $T;  slipway takedown big/d4/bad --reason x; gone 4
say a mirror that was down; crash m1; rm -r m1/d/store/index; slipway takedown big/d2/bad --reason x & T=$!; sleep 2; mirror 1; wait $T; gone 2
say full disk; lose 'fill m1'; slipway takedown big/d3/bad --reason x; gone 3; rm m1/filler
say damaged summaries; lose 'for f in {o0,m1}/d/store/summaries/*; do printf xxxx | dd of=$f bs=1 seek=200 conv=notrunc status=none; done'
say embargo; is "on the mirror" "$(holding e/hush/d1/s m1)" ""; slipway get --stage e -o staged; exits 0 diff -r staged e
is "by hash" "$(sha256sum <e/hush/d1/s | cut -c1-64 | xxd -r -p | curl -s --data-binary @- $O/objects | grep -caF $(head -c 32 e/hush/d1/s))" 0
is "a public file by hash" $(( $(sha256sum <t/big/d0/f0 | cut -c1-64 | xxd -r -p | curl -s --data-binary @- $O/objects | wc -c) > 10000 )) 1
say expiry; rm -r t/big/d?/bad t/big/d[234]?; slipway publish t --prune --allow-mass-delete || slipway publish t --prune; sleep 20; lose; is expired $(code $M/v/1/big/d20/f20) 410; slipway get -o got; exits 0 diff -rx .slipway-copy got t
say recovery from a folder with no index; crash o0; rm -r o0/d/store/index
slipway recover --config keys/origin-0.toml --data o0/d --mirror $M --watch 0; origin 0; slipway get -o got2; exits 0 diff -rx .slipway-copy got2 t
for i in 1 2 3 4; do is "bytes of $i" "$(holding bad/$i o0 m1)" ""; done
exits 9 slipway publish bad --prefix again
crash o0 m1; for d in o0 m1; do exits 0 slipway verify --data $d/d; done
say done
