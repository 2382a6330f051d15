package e2e

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownARevertRestoresNoIndexOfAnUnknownFormatWithoutItsPackage(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`mkdir tree/pool; for v in 1 2; do echo $v >tree/pool/demo-$v.pkg; echo "name=demo version=$v" >tree/index; slipway publish tree; done
		slipway publish --delete pool/demo-1.pkg --base 3`)
	testbug.Known(t, "limit-revert-breaks-set", unless(s.sh("slipway revert 3 || echo refused"), "refused"))
}

func TestKnownASourceThatIsClosedThroughoutIsRefused(t *testing.T) {
	s := newStagingSite(t)
	s.sh("mkdir -p closed/inner; echo secret >closed/inner/f; chmod -R go= closed")
	testbug.Known(t, "v5-21-closed-folder-goes-public", unless(s.sh("slipway publish closed --base 1 || echo refused"), "refused"))
}

func TestAFoldersExclusionNamesAPublishedPathThatItLacks(t *testing.T) {
	s := newStagingSite(t)
	s.sh("echo secret >tree/passwords.db; slipway publish tree; slipway publish B --base 2 --exclude '*.db' 2>said")
	s.sh("grep passwords.db said")
}

func TestKnownAKeyThatACheckPrintsIsHidden(t *testing.T) {
	s := newStagingSite(t)
	s.sh(`cp "$SLIPWAY_KEY" printed; echo 2 >tree/conf; slipway publish tree --check "cat $PWD/printed" >said 2>&1`)
	shown := s.sh(`grep -A1 'BEGIN.*PRIVATE KEY' printed | tail -1 >secret; test -s secret; if grep -qFf secret said; then echo shown; else echo hidden; fi`)
	testbug.Known(t, "v5-20-key-in-variable-is-printed", unless(shown, "hidden"))
}

func TestADryRunJudgesAnIndexThatIsAHardLinkInATar(t *testing.T) {
	need(t, "tar")
	s := newLoneSite(t, time.Hour)
	const folder = "dists/stable/main/binary-amd64/"
	s.write("tree/pool/a.deb", "a")
	s.sh("slipway publish tree")
	const list = "Package: b\nFilename: pool/b.deb\nSize: 1\n"
	byHash := fmt.Sprintf("%sby-hash/SHA256/%x", folder, sha256.Sum256([]byte(list)))
	s.write("next/"+byHash, list)
	s.sh("cd next; ln %s %sPackages; tar -cf ../next.tar %[1]s %[2]sPackages", byHash, folder)
	s.wantExit(3, "pool/b.deb", "slipway publish --tar next.tar --base 1 --dry-run")
	s.wantExit(3, "pool/b.deb", "slipway publish --tar next.tar --base 1")
}
