package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// newFarm follows build-farm.md, with no signing. "sh build NAME VERSION [STAGE [ARCHITECTURE]]" is then a builder's job.
func newFarm(t *testing.T) *site {
	need(t, "reprepro", "dpkg-deb", "flock")
	page, s := blocksOf("build-farm.md"), newLoneSite(t, time.Hour)
	s.sh("touch tree/README; slipway publish tree\n%s\n%s", page[0], strings.Replace(page[1], "SignWith: default\n", "", 1))
	s.write("indexer", page[3])
	s.write("build", `set -e; rm -rf out; mkdir -p src/DEBIAN out/main/p/$1
printf 'Package: %s\nVersion: %s\nArchitecture: %s\nSection: misc\nPriority: optional\nMaintainer: m\nDescription: d\n' $1 $2 ${4:-all} >src/DEBIAN/control
dpkg-deb --root-owner-group -b src out/main/p/$1
BUILD_ID=$1-$2
`+strings.Replace(page[2], "incoming", "${3:-incoming}", 1))
	return s
}

// wantIndexed checks that the head is whole, and which packages its index has.
func (s *site) wantIndexed(packages string) {
	s.t.Helper()
	s.want(packages, `rm -rf got; slipway get --version $(slipway pin --origin) -o got >&2; slipway check-indexes got >&2
sed -n 's|^Filename: .*/\(.*\)_all.deb|\1|p' got/debian/dists/stable/main/binary-amd64/Packages | xargs`)
}

func TestTheIndexerGetsPastEachFailure(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"slipway", "reprepro"} {
		t.Run(program, func(t *testing.T) {
			s := newFarm(t)
			s.sh("sh build pa 1; sh indexer")
			version := 0
			s.failEachCall(program, func(with string, failed func() bool) {
				version++
				s.sh("sh build pb %d", version)
				if out, err := s.try("%s sh indexer", with); (err != nil) != failed() {
					t.Fatalf("the indexer gave %v:\n%s", err, out)
				}
				s.sh("sh indexer || [ $? = 4 ]")
				s.wantIndexed(fmt.Sprint("pa_1 pb_", version))
			})
		})
	}
}

func TestTheIndexerFollowsWhatHappensBetweenRuns(t *testing.T) {
	s := newFarm(t)
	s.sh("sh build pa 1; sh indexer; sh build pb 1")
	s.wantExit(6, "", s.intercept("slipway", "[ $1 != publish ] || exit 6")+"sh indexer")
	s.sh("sh build pc 1 urgent; sh indexer urgent")
	s.wantIndexed("pa_1 pc_1")

	remove := func(file string) string {
		return strings.Replace(textOf("build-farm.md", "`(slipway publish --stage incoming --delete .*?)`"), "PATH", "debian/pool/main/p/"+file, 1)
	}
	s.sh("sh build pd 1 incoming arm64; ! sh indexer; %s; sh indexer", remove("pd/pd_1_arm64.deb"))
	s.wantIndexed("pa_1 pb_1 pc_1")

	for i, how := range []string{"--allow-older-index", `--run-in debian/dists/stable --run 'sed -i "s/^Date: .*/Date: $(date -Ru)/" Release'`} {
		s.sh("sh build pa 2.%d; sh build pbad %[1]d; sh indexer; slipway revert $(slipway pin --origin) %s; sh build pe %[1]d; sh indexer", i, how)
		s.wantIndexed(fmt.Sprint("pa_1 pb_1 pc_1 pe_", i))
	}

	s.sh("%s; sh indexer", remove("pb/pb_1_all.deb"))
	s.wantIndexed("pa_1 pc_1 pe_1")
	s.sh("slipway publish --delete debian/pool/main/p/pc --allow-missing --base $(slipway pin --origin); sh build pf 1; sh indexer")
	s.wantIndexed("pa_1 pe_1 pf_1")

	s.sh("sh build pg 1")
	const midRun = "[ $n != 1 ] || slipway publish --delete debian/pool/main/p/pf --base $(slipway pin --origin) 2>$W/said || true"
	s.sh("%ssh indexer; grep 'names .*pf_1_all.deb' said", s.intercept("reprepro", midRun))
	s.wantIndexed("pa_1 pe_1 pf_1 pg_1")

	s.sh("sh build ph 1")
	const forced = "[ $n != 1 ] || slipway publish --delete debian/pool/main/p/pf --allow-missing --base $(slipway pin --origin) >&2"
	s.wantExit(3, "pf_1_all.deb", s.intercept("reprepro", forced)+"sh indexer")
	s.sh("sh indexer")
	s.wantIndexed("pa_1 pe_1 pg_1 ph_1")
}
