. "$(dirname "$0")/lib.sh"
# FORM is zst or xz. Mirror 2 is fed by mirror 1 alone.
small m1 200m
found 1 1 --retention 15s
one() { mirror 1 --download-limit 1Mbit --unpinned /debian=debian; }
two() { slipway mirror --data m2/d --listen 127.0.0.1:8082 --source $M --download-limit 1Mbit 2>>m2.log & pid[m2]=$!; }
M=http://127.0.0.1:8081 P=debian/dists/stable/main/binary-amd64/Packages
edit() { # makes version $1 of the tree
	demo plain $1; mkdir -p $(dirname t/$P) t/debian/pool; cp plain/pool/* t/debian/pool
	python3 -c '
import random, sys
for i in range(30000):
    r = random.Random(f"{i} {sys.argv[1] if i % 3000 == 5 else 0}")
    print(f"Package: p{i}\nVersion: {r.randrange(99)}\nArchitecture: all\nDescription: {r.randbytes(32).hex()}\n")' $1 | cat - plain/${P#debian/} >Packages
	if [ $FORM = xz ]; then xz -c Packages; else zstd -qc Packages; fi >t/$P.$FORM
	cp Packages t/$P; (cd t/debian; release); rm t/$P; cp t/$P.$FORM index.$1
}
has() { local began=$SECONDS; for m in 1 2; do soon 70 "body \$(at http://127.0.0.1:808$m)/$P.$FORM | cmp -s - index.$1"; done; say "both have edit $1 after $((SECONDS - began))s"; }
edit 1; ls -l index.1; slipway publish t; one; two; has 1; apt_at $M/debian; apt_gets 1
say plain; edit 2; slipway publish t; has 2; apt_gets 2
say kill the mirror; edit 3; slipway publish t; sleep 2.5; crash m1; one; has 3
say kill the origin, and rerun; edit 4; slipway publish t --id a; sleep 2; crash o0; origin 0; slipway publish t --id a; has 4
say full mirror; edit 5; slipway publish t; sleep 1; fill m1; sleep 6; apt-get -qq update; is "apt beside a full disk" $? 0; rm m1/filler; has 5
say take down the base while the patch travels; edit 6; slipway publish t; sleep 1.5; slipway takedown $P.$FORM --version 5 --reason x; has 6; is 451 $(code $M/v/5/$P.$FORM) 451
say take down the target; edit 7; slipway publish t; sleep 2; slipway takedown $P.$FORM --reason x
soon 60 "[ \$(code http://127.0.0.1:8082/v/7/$P.$FORM) = 451 ]"; for s in 7000 8081 8082; do curl -s -m 5 "127.0.0.1:$s/patches?after=0&through=7" "127.0.0.1:$s/slow-patches?after=6&through=7" | cut -c1-300; done
edit 8; slipway publish t; has 8
say expiry of the base; crash m1; edit 9; slipway publish t; edit 10; slipway publish t; sleep 22; slipway log; one; has 10; apt_gets 10
say recovery; edit 11; slipway publish t; has 11; crash o0; rm -r o0
slipway recover --config keys/origin-0.toml --data o0/d --mirror $M --watch 0; origin 0; slipway checkout t; edit 12; slipway publish t; has 12; apt_gets 12
crash o0 m1 m2; for d in o0 m1 m2; do exits 0 slipway verify --data $d/d; done
grep -h -e WARN -e ERROR m?.log | cut -c20-200 | sort | uniq -c | sort -rn | head -20
say done
