. "$(dirname "$0")/lib.sh"
# Each story lands a stage of N files. The output should be the same for one that is prepared (5000) and one that isn't (150).
found 1 1 >/dev/null; mirror 1; M=http://127.0.0.1:8081
mkdir first; echo 1 >first/first; slipway publish first
put() { rm -rf p; mkdir -p p/$(dirname $D/$1); echo $2 >p/$D/$1; slipway publish p --base $(body 127.0.0.1:7000/latest) --state st$RANDOM "${@:3}" >/dev/null; }
del() { slipway publish --delete $D/$1 --base $(body 127.0.0.1:7000/latest) "${@:2}" >/dev/null; }
story() { D=$1; echo "== $D"; put keep/old old$D; put conf one$D; rm -rf s; files s/$D/big $N 20; echo two$D >s/$D/conf; slipway publish s --base $(body 127.0.0.1:7000/latest) --stage $D --state st$RANDOM >/dev/null; }
ready() { slipway stage spread $D >/dev/null 2>&1; await --wait-stage $D; sleep .6; slipway status --json | grep -cE '"prepared": ?true' | sed "s,^,$D ," >>prepared.txt; }
land() { slipway publish --from-stage $D "$@" >/dev/null; echo "land $*: $?"; }
see() { await --wait $(body 127.0.0.1:7000/latest); for p; do echo "$p: $(code $(at $M)/$D/$p) $(body $(at $M)/$D/$p | grep -a '^[a-z]*$')"; done; }
end() { slipway stage drop $D >/dev/null 2>&1; }
story revoked; slipway grant publisher thief -o thief.key >/dev/null; put evil evil --stage $D --key thief.key; put good good --stage $D; ready; slipway revoke thief; land; slipway stage drop $D --revoked; land; see evil good conf
story partial; ready; put conf three --stage $D --overwrite; put later later --stage $D; slipway publish --from-stage $D@1 >/dev/null; see conf later; t=$(mtime $(at $M)/$D/conf); land; see conf later; is rises $(($(mtime $(at $M)/$D/conf) > t)) 1
story immutable; ready; slipway immutable $D/conf >/dev/null 2>&1 || slipway immutable add $D/conf; land; see conf; end
story tombstone; slipway immutable "$D/keep/*" >/dev/null 2>&1 || slipway immutable add "$D/keep/*"; del keep/old --stage $D; ready; put x x; land; put keep/old other; echo $?
story thereandback; ready; put conf x; put conf one$D; land; land --overwrite; see conf
story cameandwent; put new new --stage $D; ready; sleep 1; put new x; see new; t=$(mtime $(at $M)/$D/new); del new; land; see new; is rises $(($(mtime $(at $M)/$D/new) > t)) 1
story reverted; put new new --stage $D; ready; put new new --allow-staged .; slipway revert $(body 127.0.0.1:7000/latest) >/dev/null; land; end
story revert; ready; put fix fix; land; v=$(body 127.0.0.1:7000/latest); slipway log --all --path $D/big/d1/f1 | wc -l; slipway log --all --path $D/fix | wc -l; slipway diff $((v-1)) $v | grep -vc /big; slipway revert $v --allow-mass-delete >/dev/null || slipway revert $v >/dev/null; see conf fix big/d1/f1
story gained; del keep --stage $D; ready; put keep/theirs theirs; land; land --overwrite; see keep/theirs keep/old
story narrow; put ../narrow2/x x --stage $D; ready; slipway grant publisher n --prefix $D -o n.key >/dev/null; land --key n.key; slipway grant publisher ao --add-only -o ao.key >/dev/null; land --key ao.key; land --dry-run; see conf; land
story ignore; ready; put .slipwayignore 'conf'; land; see conf; end
story own; ready; mkdir -p own/$D; echo own >own/$D/conf; land own --overwrite; see conf
story headdown; ready; slipway takedown $D/keep/old --reason x >/dev/null 2>&1; is left "$(grep -rla old$D o0 m1)" ""; ready; land; see keep/old conf
story oldside; ready; slipway takedown $D/conf --reason x >/dev/null 2>&1; land; see conf
story lifted; ready; id=$(slipway takedown $D/conf --stage $D --reason x 2>/dev/null | tail -1); land;  slipway takedown --lift $id >/dev/null 2>&1; ready; land; put conf two$D --stage $D --overwrite; ready; land; see conf; end
story index; demo r/$D 1; slipway publish r >/dev/null; demo r/$D 2; slipway publish r --stage $D >/dev/null; ready; del pool/demo_1_all.deb --allow-missing; land; land --allow-missing
story orphan; del keep/old --stage $D; ready; rm -rf r; mkdir -p r/$D/dists/stable/main/binary-amd64; printf 'Package: a\nVersion: 1\nArchitecture: all\nFilename: keep/old\nSize: %d\nSHA256: %s\n\n' $(echo old$D | wc -c) $(echo old$D | sha256sum | cut -c1-64) >r/$D/dists/stable/main/binary-amd64/Packages; (cd r/$D; release); slipway publish r --state st$RANDOM >/dev/null; land; end
story copy; slipway publish --copy $D/keep/old=$D/copied --base $(body 127.0.0.1:7000/latest) --stage $D >/dev/null; ready; put keep/old changed; land; end
story linked; ready; rm -rf p; mkdir -p p/$D; ln -s conf p/$D/link; sleep 2; slipway publish p --state st$RANDOM >/dev/null; see link; t=$(mtime $(at $M)/$D/link); land; see link; is rises $(($(mtime $(at $M)/$D/link) > t)) 1
story chain; rm -rf p; mkdir -p p/$D; ln -s conf p/$D/link; ln -s keep/old p/$D/mid; ln -s mid p/$D/top; slipway publish p --state st$RANDOM >/dev/null; ready; sleep 2; ln -sfn link p/$D/mid; slipway publish p --overwrite --state st$RANDOM >/dev/null; see top; t=$(mtime $(at $M)/$D/top); land; see top; is rises $(($(mtime $(at $M)/$D/top) > t)) 1
story retarget; rm -rf p; mkdir -p p/$D; ln -s keep/old p/$D/l; slipway publish p --state st$RANDOM >/dev/null; rm p/$D/l; echo file >p/$D/l; slipway publish p --overwrite --stage $D --state st$RANDOM >/dev/null; ready; sleep 2; put keep/old newer; see l; t=$(mtime $(at $M)/$D/l); land; see l; is rises $(($(mtime $(at $M)/$D/l) > t)) 1
story dropped; ready; end; rm -rf s; files s/$D/big $N 20; slipway publish s --stage $D --state st$RANDOM >/dev/null; land; see conf
story depends; ready; v=$(body 127.0.0.1:7000/latest); put keep/old moved; land --base $v --depends $D/keep | tr -d 0-9 ; end
crash o0 m1; for d in o0 m1; do slipway verify --data $d/d >/dev/null; echo $?; done
