package indexfile

import (
	"strings"
	"testing"
)

func TestOnlyIndexesAndWhatGoesWithThemAreRewritten(t *testing.T) {
	for want, names := range map[bool]string{
		true: `core.db.sig os/core.db.tar.gz os/core.files.tar.zst.sig os/core.db.tar.gz.old.sig dists/s/Release.gpg dists/s/InRelease
			r/dists/s/main/binary-all/Packages.xz dists/s/main/Contents-all.gz dists/s/main/i18n/Translation-en.bz2 dists/s/main/Sources.diff/Index
			repodata/repomd.xml.asc r/repodata/primary.xml.gz noarch/repodata.json.zst`,
		false: `.sig os/a-1-any.pkg.tar.zst.sig src/a.tar.gz src/a.tar.gz.asc pool/a.deb Contents-of-a-disc.iso
			dists/s/main/by-hash/SHA256/00 dists/s/main/installer-all/1/mini.iso repodata/00-primary.xml.gz`,
	} {
		for name := range strings.FieldsSeq(names) {
			if IsRewritten(name) != want {
				t.Errorf("%s is rewritten: %v", name, !want)
			}
		}
	}
}
