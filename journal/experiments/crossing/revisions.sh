# Needs ../scale/jobs.go, built as "jobs".
. "$(dirname "$0")/lib.sh"; TIMEFORMAT='  %R s'
small o2 3g; found 3 1 --retention 20s; mirror 1; M=http://127.0.0.1:8081
one() { mkdir -p $1/${2:-.}; secret 5000 >$1/${2:-.}/$1; }
peaks() { for n in "${!pid[@]}"; do awk -v n=$n '/VmHWM/ {printf "%s %d MiB; ", n, $2 / 1024}' /proc/${pid[$n]}/status; done; echo; }
add() { time slipway publish $1 --stage farm --id $1 "${@:2}"; }
demo t/debian 1; slipway publish t; slipway stage open farm; slipway grant publisher thief -o thief.key
one first; add first; one bad; add bad; one stolen; add stolen --key thief.key; one shared new/folder; add shared; one hush; slipway publish hush --stage hush
env jobs 199000 farm 1s ${pid[o0]} ${pid[o1]} ${pid[o2]}; peaks
say a fix makes a staged folder; one fix new/folder; slipway publish fix; one a; add a
say the limit; env jobs 1000 farm 1s ${pid[o0]} 2>&1 | tail -1; time slipway stage; one over; exits 2 slipway publish over --stage farm; one over2; exits 2 slipway publish over2 --stage other
say at the limit: a rerun, a fix, an embargo; add first; one fix2; time slipway publish fix2; exits 3 slipway publish hush --state elsewhere
say at the limit: a takedown and a revocation; time slipway takedown bad --stage farm --reason x; is "bytes left" "$(holding bad/bad o? m1)" ""; slipway revoke thief
time slipway publish --from-stage farm; time slipway stage remove farm bad
time slipway stage drop farm --revoked; time slipway stage remove farm bad
say a kill of the leader, and then of all; l=$(slipway status | awk '$2 == "leader" {print substr($1, 13, 1)}'); crash o$l; one fix3; time slipway publish fix3; add first; origin $l; sleep 15; peaks
crash o0 o1 o2; origin 0; origin 1; origin 2; one fix4; time slipway publish fix4; add a; is expired $(code $M/v/1/debian/dists/stable/Release) 410
say spreading; time slipway backup bk; slipway stage spread farm; time slipway status --wait-stage farm --deadline 20m --timeout 10m | tail -3; peaks
say the landing, killed and run again, beside a full follower; fill o2; timeout -s KILL 1 slipway publish --from-stage farm --id L; time slipway publish --from-stage farm --id L --timeout 5m; rm o2/filler
one fix5; time slipway publish fix5; await --wait $(slipway pin --origin); peaks; count() { slipway ls -R | grep -c '64\.bin'; }; landed=$(count); echo "$landed files of jobs"
add first; is "stolen, bad, hush, first" "$(for f in stolen bad hush first; do code $(at $M)/$f; echo; done | xargs)" "404 404 404 200"; apt_at $(at $M)/debian; apt_gets 1
say a recovery from the backup that has the stage; crash o0 o1 o2 m1; rm -r o?/d
time slipway recover --config keys/origin-0.toml --data o0/d --backup bk --without 127.0.0.1:7010 --without 127.0.0.1:7020 --without silent-mirrors --without acknowledged-versions --watch 0; origin 0; time slipway stage
slipway stage resume farm; add a; time slipway publish --from-stage farm --timeout 5m; is "files of jobs" $(count) $landed; peaks
say done
