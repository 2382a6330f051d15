package filename

import (
	"strings"
	"testing"
)

func TestFilesAreToldApartByName(t *testing.T) {
	for want, names := range map[Kind]string{
		EntryPoint: `InRelease dists/s/Release repodata/repomd.xml os/core.db x86_64.files noarch/repodata.json.zst
			linux-64/repodata_shards.msgpack.zst x86_64/APKINDEX.tar.gz HASH.db`,
		Index: `Release.gpg Packages r/dists/s/main/binary-all/Packages.xz dists/s/main/Contents-x86_64.gz dists/s/main/i18n/Translation-en.bz2
			dists/s/main/Sources.diff/Index dists/s/main/dep11/icons-64x64.tar.gz dists/s/main/dep11/Components-amd64.yml.xz dists/s/main/cnf/Commands-all.xz
			repodata/repomd.xml.asc r/repodata/primary.xml.gz repodata/comps-Server.x86_64.xml repodata/HASH
			core.db.sig os/core.db.tar.gz el-9.db.tar.zst.sig x86_64.files.tar.gz os/core.db.tar.gz.old.sig noarch/repodata_from_packages.json.zst
			noarch/repodata_shards_from_packages.msgpack.zst`,
		Checks:      `iso/SHA256SUMS latest.iso.sig tool-x86_64.tar.gz.asc summary.sig packages.adb packagesite.pkg index-v1.json PACKAGES.rds a-1.0/index.tar Contents-of-a-disc.iso`,
		HashedIndex: `dists/s/main/by-hash/MD5Sum/HASH repodata/HASH-primary.xml.zst repodata/HASH-primary.db.bz2 noarch/HASH.msgpack.zst`,
		Package: `pool/a_1_all.deb a_1.dsc a_1-2.debian.tar.xz a_1-2.diff.gz a-1-1.noarch.rpm a-1:2-1-x86_64.pkg.tar.zst a-1-r0.apk a-1-0.conda
			a-1-0.tar.bz2 a-v1.zip a-1.2.pkg 7.pkg packagesdiff-1.rpm tool-x86_64-1.2.tar.gz 0c0a5s1q3kzxw8v7n2m9p4r6y1b3d5fg.narinfo`,
		PackageSignature: `a-1-1-any.pkg.tar.zst.sig a_1.orig.tar.gz.asc`,
		Other: `latest.iso README src/a.tar.gz 01-index.tar.gz dists/s/main/installer-all/1/mini.iso averylongnamethathasonlylettersandnodigits
			tool-linux-x86_64.tar.gz tool-x86-64-v3.zip tool_Linux-64bit.tar.gz`,
	} {
		for name := range strings.FieldsSeq(strings.ReplaceAll(names, "HASH", "0123456789abcdef0123456789abcdef")) {
			if got := KindOf(name); got != want {
				t.Errorf("%s is of kind %d; want %d", name, got, want)
			}
		}
	}
}
