# Needs far.go, built as "far". Every node is 40 ms from the others and from the publisher.
. "$(dirname "$0")/lib.sh"
far & sleep 1; small o2 700m
origin() { slipway origin --config keys/origin-$1.toml --data o$1/d --listen :70${1}0 2>>o$1.log & pid[o$1]=$!; }
slipway init keys $(printf -- '--origin 10.9.0.2:70%s0 ' 0 1 2) --retention 8s >/dev/null 2>&1; origin 0; origin 1; origin 2
change() { mkdir -p $1; for i in 1 2 3 4; do secret ${2:-2000000} >$1/$1$i; done; }
on() { for f in $1/*; do holding $f ${2:-o?/}; done | cut -c1-2 | sort -u | xargs; }
by_hash() { for n in 0 1 2 3; do sha256sum <$1 | cut -c1-64 | xxd -r -p | curl -s -m 5 --data-binary @- 127.0.0.1:70${n}0/objects; curl -s -m 5 127.0.0.1:70${n}0/objects/$(sha256sum <$1 | cut -c1-64); done | grep -caF $(head -c 32 $1); }
small_one() { secret 9000 >$1/$1-small; }
leader() { slipway status | awk '$2 == "leader" {print substr($1, 12, 1)}'; }
whole() { slipway get $1 -o got-$1 >/dev/null; exits 0 diff -r $1 $(dirname $(find got-$1 -name ${1}1)); }
demo t/debian 1; echo x >t/same; slipway publish t; apt_at http://127.0.0.1:7010/v/1/debian; sleep 3; apt_gets 1
change a; small_one a; slipway publish a --prefix a; whole a; echo "connections: $(ss -Htn state established | wc -l)"; is "a public file by hash" $(($(by_hash a/a-small) > 0)) 1
say what does not land; for c in conflict dry hush dropped; do change $c; small_one $c; done
echo y >conflict/same; exits 3 slipway publish conflict; rm conflict/same; slipway publish dry --dry-run >/dev/null; slipway publish hush --stage hush --prefix hush; slipway publish dropped --stage dropped; slipway stage drop dropped
change killed 20000000; small_one killed; timeout -s KILL 1.2 slipway publish killed
for c in conflict dry hush dropped killed; do echo "$c is on: $(on $c)"; is "$c by hash" $(by_hash $c/$c-small) 0; done
say leftovers; sleep 60; for c in conflict dry dropped killed; do echo "$c is on: $(on $c)"; done; du -sm o?/d | xargs
say a takedown of bytes that were left over, and of a staged file
mkdir bad; cp conflict/conflict1 killed/killed1 bad; slipway publish bad --prefix bad; slipway takedown bad/conflict1 --reason x; slipway takedown bad/killed1 --reason x; is "bytes left" "$(on bad)" ""
slipway takedown hush/hush1 --stage hush --reason x; is "bytes left" "$(holding hush/hush1 o?/)" ""; rm hush/hush1; slipway stage remove hush hush/hush1
say the leader is killed in mid-upload, and the job is run again
for t in 0.4 0.6 0.8; do c=k${t/./}; change $c; l=$(leader); slipway publish $c --prefix $c --id $c & P=$!; sleep $t; crash o$l; wait $P; origin $l; slipway publish $c --prefix $c --id $c; whole $c; sleep 4; done
say a full follower; [ $(leader) != 2 ] || { crash o2; sleep 3; origin 2; sleep 4; }; fill o2; change full; slipway publish full --prefix full; whole full; rm o2/filler; soon 60 "[ \"\$(on full)\" = 'o0 o1 o2' ]"
say a removed node that still runs; cp keys/repo.toml old.toml
slipway member add 10.9.0.2:7030 -o keys/origin-3.toml; origin 3; soon 60 '[ $(slipway status | grep -c "follower$") = 3 ]'
l=$(leader); change during 4000000; slipway publish during --stage during --repo old.toml & P=$!; sleep .3; slipway member remove 10.9.0.2:70${l}0; wait $P; echo "removed o$l; during is on: $(on during)"
change after; change afterold; change public; slipway publish after --stage after; slipway publish afterold --stage after --repo old.toml --state other; slipway publish public --prefix public --repo old.toml --state other
for c in after afterold public; do is "$c on the removed node" "$(on $c o$l)" ""; done; is "by hash" $(by_hash hush/hush-small) 0
crash o$l; origin $l; sleep 5; change later; slipway publish later --stage after --repo old.toml --state third; is "later on the removed node" "$(on later o$l)" "";  is "by hash" $(by_hash hush/hush-small) 0
say a recovery; slipway backup bk; keep=$(leader); crash o0 o1 o2 o3 2>/dev/null; rm -r o$keep/d
slipway recover --config keys/origin-$keep.toml --data o$keep/d --backup bk $(for n in 0 1 2 3; do [ $n = $l -o $n = $keep ] || echo --without 10.9.0.2:70${n}0; done) --watch 0; origin $keep
slipway stage resume hush; is "by hash" $(by_hash hush/hush-small) 0; is "taken-down bytes" "$(on bad o$keep)" ""; slipway publish --from-stage hush; slipway get hush -o got-hush; exits 0 diff -r hush $(dirname $(find got-hush -name hush2))
crash o$keep; exits 0 slipway verify --data o$keep/d; say done
