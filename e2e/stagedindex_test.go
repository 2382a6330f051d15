package e2e

import (
	"testing"
	"time"
)

func TestAnIndexDoesNotLandWithoutAPackageThatWasStagedAfterIt(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir -p i p/pool; echo Filename: pool/a.deb >i/Packages; echo a >p/pool/a.deb; slipway grant publisher b -o b.key")
	s.sh("slipway publish i --prefix r --stage s; slipway publish p --prefix r --stage s --key b.key")
	s.sh("slipway revoke b; slipway stage drop s --revoked")
	s.sh("{ slipway publish --from-stage s 2>&1 || true; } | grep 'names .r/pool/a.deb'")
}

func TestAnIndexDoesNotLandWithoutAPackageOnceItsVersionHasExpired(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Second)
	s.sh("mkdir -p i p/pool; echo Filename: pool/a.deb >i/Packages; echo a >p/pool/a.deb; echo b >p/pool/b.deb")
	s.sh("slipway publish p --prefix r; slipway publish i --prefix r --stage s; mv p/pool/a.deb .; slipway publish p --prune")
	s.sh("while slipway publish --delete none --base 1 --dry-run; do sleep 1; done")
	s.sh("{ slipway publish --from-stage s 2>&1 || true; } | grep 'names .r/pool/a.deb'")
	s.sh("mv a.deb p/pool; slipway publish p; slipway publish --from-stage s")
}

func TestALandingsOwnListThatCannotBeReadIsRefused(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`mkdir p i; echo a | tee p/a.deb p/b.deb; slipway publish p --prefix pool; slipway publish --delete pool/a.deb --base 2 --stage s
		echo Filename: pool/a.deb | xz --ia64 --lzma2 >i/Packages.xz`)
	s.wantExit(3, "can't be read as an index", "slipway publish i --base 2 --from-stage s")
}

func TestACopiedListThatCannotBeReadIsRefused(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`mkdir tree/pool; for p in a b; do rm -f tree/pool/*; echo $p >tree/pool/$p.deb
		echo Filename: pool/$p.deb | xz --ia64 --lzma2 >tree/Packages.xz; slipway publish tree --prune --allow-missing; done`)
	s.wantExit(3, "can't be read as an index", "slipway cp --version 2 Packages.xz Packages.xz --base 3")
}

func TestAnIndexDoesNotLandWithoutItsPoolsLink(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`mkdir tree/one tree/two i; echo a | tee tree/one/a.deb tree/two/b.deb; ln -s one tree/pool; slipway publish tree
		ln -sfn two tree/pool; slipway publish tree; echo Filename: pool/a.deb >i/Packages`)
	s.wantExit(3, `names "pool/a.deb"`, "slipway publish i --base 2")
	s.sh("slipway publish --delete pool --base 3")
	s.wantExit(3, `names "pool/a.deb"`, "slipway publish i --base 2")
}

// stageLists defines "stage N", which stages a repomd.xml that names N-primary.xml. Only the first of those names a package.
const stageLists = `mkdir -p repodata; echo '<m><package><location href="a.rpm"/></package></m>' >repodata/1-primary.xml; echo '<m/>' >repodata/2-primary.xml
	stage() {
		echo "<repomd><data type='primary'><location href='repodata/$1-primary.xml'/></data></repomd>" >repodata/repomd.xml
		tar -c repodata | slipway publish --tar - --stage s --overwrite
	}
`

func TestARetainedListCountsOnlyWhileItIsCurrent(t *testing.T) {
	s := newStagingSite(t)
	s.sh("%s", stageLists+"echo a >tree/a.rpm; slipway publish tree; stage 1; stage 2; stage 1; slipway publish --delete a.rpm --base 2")
	s.wantExit(3, `names "a.rpm"`, "slipway publish --from-stage s")
	s.sh("%s", stageLists+"stage 2; slipway publish --from-stage s")
}

func TestNoIndexBlocksTheCleanUpAfterATakedown(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`cd tree; echo a >a.deb; echo b >b.deb; printf 'Filename: a.deb\n\nFilename: b.deb\n' >Packages
		printf 'SHA256:\n %%.64s %%s Packages\n' "$(sha256sum <Packages)" $(wc -c <Packages) >Release; cd ..; slipway publish tree`)
	s.wantExit(3, `names "a.deb"`, "slipway publish --delete a.deb --base 2")
	s.wantExit(3, `names "Packages"`, "slipway publish --delete Packages --base 2")
	s.sh("slipway takedown a.deb --reason bad; slipway publish --delete a.deb --base 2")
	s.sh("slipway takedown Packages --reason bad; slipway publish --delete Packages --base 3")
}
