. "$(dirname "$0")/lib.sh"
small m2 300m
found 3 2 --retention 8s; mirror 1 --unpinned /debian=debian; mirror 2
M=http://127.0.0.1:8081
files v1/debian/big 2600 200; demo v1/debian 1; echo old >v1/debian/big/d0/other; ln -s big/d1/f1 v1/debian/link
slipway publish v1; await --wait 1 >/dev/null
apt_at $M/debian; apt_gets 1
files v2/debian/big 2600 200; files v2/debian/hush 100 200; secret 5000 >v2/debian/hush/bad; cp -r v1/debian/pool v2/debian; demo v2/debian 2
slipway publish v2 --base 1 --stage s
say embargo; sleep 3; slipway stage; is "embargoed bytes on mirrors" "$(holding v2/debian/hush/bad m1 m2)" ""
mkdir leak; cp v2/debian/hush/bad leak; exits 3 slipway publish leak --base 1
say spread, with a kill
slipway stage spread s; sleep .5; crash o0 m1; origin 0; mirror 1 --unpinned /debian=debian
await --wait-stage s; slipway status | tail -5
early() { for u in $M/{v/$1,v/$(($1+1))}/debian/hush/{,d0/f0} $M/debian/hush/d0/f0 http://127.0.0.1:7000/v/$1/debian/hush/d0/f0; do [ $(code $u) != 200 ] || echo "WRONG: early $u"; done
 for u in $M/{,status,head,metrics,v/$1/debian/} http://127.0.0.1:70{0,1,2}0/{,status,head,metrics}; do body $u | grep -a hush && echo "WRONG: early $u"; done; }
prepared; early 1
say fixes; sleep 2
mkdir -p fix/debian/big/d0; echo new >fix/debian/big/d0/other; echo added >fix/debian/big/d0/added; slipway publish fix --base 1
sleep 2; mkdir -p came/debian/hush/d7; echo x >came/debian/hush/d7/gone;  slipway publish came --base 2; await --wait 3 >/dev/null
was_dir=$(mtime $(at $M)/debian/hush/d7/gone); sleep 1;  slipway publish --delete debian/hush --base 3
await --wait-stage s; early 4
say takedown in the stage
slipway takedown debian/hush/bad --stage s --reason bad; is "bytes left" "$(holding v2/debian/hush/bad o0 o1 o2 m1 m2)" ""
exits 9 slipway publish --from-stage s
slipway stage remove s debian/hush/bad; await --wait-stage s
say expiry, a kill of all, and a full mirror; sleep 10; slipway log | head; crash o0 o1 o2; origin 0; origin 1; origin 2
await --wait-stage s;  slipway backup bk
for p in big/d1/f1 link dists/stable/Release; do echo $p $(mtime $(at $M)/debian/$p); done >before
prepared; fill m2
timeout -s KILL .15 slipway publish --from-stage s --id L; slipway publish --from-stage s --id L; slipway publish --from-stage s --id L
soon 30 '[ $(code $(at $M)/debian/hush/d0/f0) = 200 ]'
while read p t; do is "$p's time rises from $t" $(($(mtime $(at $M)/debian/$p) > t)) 1; done <before
is fix "$(body $(at $M)/debian/big/d0/other) $(body $(at $M)/debian/big/d0/added)" "new added"; apt_gets 2
sleep 3; slipway status; rm m2/filler; await --wait 5
rm v2/debian/hush/bad; cp -a v1 want; cp -a v2/. fix/. want; sleep 12
slipway get -o got; exits 0 diff -rq got want
say recovery from the backup of before the landing
crash o0 o1 o2; rm -r o0 o1 o2
slipway recover --config keys/origin-0.toml --data o0/d --backup bk --mirror $M --without 127.0.0.1:7010 --without 127.0.0.1:7020 --watch 0; origin 0
slipway stage; slipway get -o got2; exits 0 diff -rq got2 want; await --wait 1000000001; apt_gets 2
crash o0 m1 m2; for d in o0 m1 m2; do exits 0 slipway verify --data $d/d; done
say done
