package filename

import (
	"strings"
	"testing"
)

func TestOnlyPackagesAndHashesAreVersioned(t *testing.T) {
	for want, names := range map[bool]string{
		true: `pool/a_1_all.deb a_1.dsc a_1.orig.tar.gz.asc a_1-2.debian.tar.xz a_1-2.diff.gz a-1-1.noarch.rpm
			a-1:2-1-any.pkg.tar.zst a-1-1-any.pkg.tar.zst.sig a-1-r0.apk a-1-0.conda a-1-0.tar.bz2 a-v1.zip a-1.2.pkg 7.pkg
			by-hash/MD5Sum/0123456789abcdef0123456789abcdef repodata/0123456789abcdef0123456789abcdef01234567-primary.xml.gz
			0c0a5s1q3kzxw8v7n2m9p4r6y1b3d5fg.narinfo`,
		false: `InRelease Release.gpg Packages Packages.xz Contents-x86_64.gz Packages.diff/Index repomd.xml.asc primary.xml.gz
			core.db core.db.tar.gz el-9.db.tar.zst.sig x86_64.files.tar.gz repodata.json.zst APKINDEX.tar.gz packages.adb
			packagesite.pkg 01-index.tar.gz index-v1.json PACKAGES.rds summary.sig a-1.0/index.tar SHA256SUMS
			averylongnamethathasonlylettersandnodigits`,
	} {
		for _, name := range strings.Fields(names) {
			if IsVersioned(name) != want {
				t.Errorf("%s: got %v", name, !want)
			}
		}
	}
}
