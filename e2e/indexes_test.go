package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const (
	makeDebs = `for name in one two; do
  mkdir -p $name/DEBIAN
  printf 'Package: %s\nVersion: 1\nArchitecture: all\nSection: misc\nPriority: optional\nMaintainer: M <m@example.org>\nDescription: d\n more\n' $name > $name/DEBIAN/control
  dpkg-deb --root-owner-group -b $name ${name}_1_all.deb
done
mkdir -p src/debian/source
echo '3.0 (native)' > src/debian/source/format
printf 'Source: src\nSection: misc\nPriority: optional\nMaintainer: M <m@example.org>\n\nPackage: src\nArchitecture: all\nDescription: d\n' > src/debian/control
printf 'src (1) stable; urgency=low\n\n  * New.\n\n -- M <m@example.org>  Mon, 04 Jan 2027 10:00:00 +0000\n' > src/debian/changelog
dpkg-source -b src
`
	runReprepro = makeDebs + `mkdir conf
printf 'Codename: stable\nArchitectures: amd64 source\nComponents: main\nDebIndices: Packages Release .gz .bz2\n' > conf/distributions
reprepro --outdir tree/debian includedeb stable one_1_all.deb two_1_all.deb
reprepro --outdir tree/debian includedsc stable src_1.dsc
`
	makeRPMs = `for name in one two; do
  printf 'Name: %s\nVersion: 1\nRelease: 1\nSummary: s\nLicense: MIT\nBuildArch: noarch\n%%description\nd\n%%files\n' $name > $name.spec
  rpmbuild -bb -D "_rpmdir $W/tree/os/Packages" -D "_tmppath $W" $name.spec
done
`
	makePacman = `mkdir -p tree/pool tree/core/os
for name in one two; do
  printf 'pkgname = %s\npkgver = 1-1\narch = any\n' $name > .PKGINFO
  tar -czf tree/pool/$name-1-1-any.pkg.tar.gz .PKGINFO
  ln -s ../../pool/$name-1-1-any.pkg.tar.gz tree/core/os/
done
cd tree/core/os
`
)

func TestCheckIndexesReadsWhatTheRealToolsWrite(t *testing.T) {
	t.Parallel()
	for name, r := range map[string]struct {
		programs           []string
		build, file, index string
	}{
		"reprepro":          {[]string{"reprepro", "dpkg-source"}, runReprepro, "debian/pool/main/t/two/two_1_all.deb", "debian/dists/stable/main/binary-amd64/Packages.gz"},
		"reprepro's source": {[]string{"reprepro", "dpkg-source"}, runReprepro, "debian/pool/main/s/src/src_1.tar.xz", "debian/dists/stable/main/source/Sources.gz"},
		"apt-ftparchive": {[]string{"apt-ftparchive", "dpkg-source", "gpg", "gpgconf"}, makeDebs + `mkdir -p tree/pool tree/dists/s/main/binary-all; cp *.deb tree/pool; cd tree
plain=dists/s/main/binary-all/Packages; apt-ftparchive packages pool > $plain; xz -k $plain
export GNUPGHOME=$(mktemp -d); trap 'gpgconf --kill all; rm -r $GNUPGHOME' EXIT
gpg --batch --passphrase '' --quick-generate-key m@example.org ed25519
apt-ftparchive release dists/s | gpg --clearsign > dists/s/InRelease; rm $plain`, "pool/two_1_all.deb", "dists/s/main/binary-all/Packages.xz"},
		"a flat repository": {[]string{"apt-ftparchive", "dpkg-source", "dpkg-scanpackages"}, makeDebs + `mkdir -p tree/flat; cp *.deb tree/flat; cd tree
dpkg-scanpackages flat > flat/Packages; gzip -k flat/Packages; apt-ftparchive release flat > flat/Release; rm flat/Packages`, "flat/two_1_all.deb", "flat/Packages.gz"},
		"createrepo_c": {[]string{"rpmbuild", "createrepo_c"}, makeRPMs + "createrepo_c tree/os", "os/Packages/noarch/two-1-1.noarch.rpm", "os/repodata/*primary.xml.*"},
		"createrepo_c with xz and SHA-512": {[]string{"rpmbuild", "createrepo_c"}, makeRPMs + "createrepo_c -s sha512 --general-compress-type xz tree/os",
			"os/Packages/noarch/two-1-1.noarch.rpm", "os/repodata/repomd.xml"},
		"repo-add": {[]string{"repo-add", "bsdtar"}, makePacman + "repo-add core.db.tar.gz *.pkg.tar.gz", "pool/two-1-1-any.pkg.tar.gz", "core/os/core.db.tar.gz"},
	} {
		t.Run(name, func(t *testing.T) {
			need(t, r.programs...)
			s := newShell(t)
			s.sh("%s", r.build)
			s.sh("echo 'not an index' | tee tree/Packages tree/Release tree/notes.db; mv tree good")
			after := func(change string) string {
				return fmt.Sprintf("rm -rf tree; cp -a good tree; cd tree; file=%s; index=$(ls %s); %s; slipway check-indexes", r.file, r.index, change)
			}
			s.sh("%s", after("true"))
			s.sh("%s --skip '*two*' --skip '*.tar.xz'", after("rm $file"))
			for change, says := range map[string]string{
				"rm $file":        "is missing",
				"echo x >> $file": "bytes, not",
				"printf x | dd of=$file conv=notrunc 2>/dev/null":                              "has sha",
				"echo /$file > .slipwayignore":                                                 "would not be published",
				"mv $file $W/outside; ln -s $W/outside $file":                                  "leads out of the tree",
				"rm $file; mkfifo $file":                                                       "is not a file",
				"truncate -s $(($(stat -c %s $index) - 20)) $index":                            "can't be read as an index",
				"rm $index; test ${index##*/} != repomd.xml || exit 7; rm -f ${index%.gz}.bz2": "",
			} {
				s.wantExit(7, says, after(change))
			}
			s.wantExit(4, "has no apt, rpm, pacman or conda index", "mkdir empty; slipway check-indexes empty")
		})
	}
}

func TestTheRsyncPageWorksAsWritten(t *testing.T) {
	need(t, "rsync", "flock", "reprepro", "dpkg-source")
	s := newLoneSite(t, time.Hour)
	s.sh("%s\nmv tree master", runReprepro)
	s.write("follow", blocksOf("following-rsync.md")[0])
	s.env = append(s.env, "MASTER="+s.dir+"/master/")
	s.want("1", "sh follow")
	s.want("1", "sh follow")

	s.sh("sed -i s/one/three/ one/DEBIAN/control; dpkg-deb -b one three.deb; reprepro --outdir master/debian includedeb stable three.deb")
	s.sh("mv master/debian/pool/main/t/three late")
	s.wantExit(1, "three_1_all.deb", "sh follow")
	s.sh("mv late master/debian/pool/main/t/three; mkdir master/.~tmp~; touch master/.~tmp~/half master/debian/Archive-Update-in-Progress-host")
	s.wantExit(75, "being updated", "sh follow")
	s.sh("rm master/debian/Archive-Update*")

	// This rsync has the master change just after each copy.
	s.write("racing/rsync", fmt.Sprintf("#!/bin/sh\n%s \"$@\" && echo x >> $W/master/image.iso\n", s.sh("command -v rsync")))
	s.wantExit(75, "being updated", "chmod +x racing/rsync; PATH=$W/racing:$PATH sh follow")
	s.want("1", "slipway pin --origin")
	s.want("2", "sh follow")
	s.sh("rm -r master/.~tmp~; slipway get -o got --version 2 .; diff -r master got")

	s.sh("slipway revert 2 --allow-older-index; reprepro --outdir master/debian remove stable three")
	s.wantExit(3, "", "sh follow")
	_, mend, _ := strings.Cut(s.sh("grep -e --sync %s", must(filepath.Abs("../docs/following-rsync.md"))), "`")
	s.want("4", strings.TrimSuffix(mend, "`."))
	s.want("4", "sh follow")

	s.wantExit(75, "image.iso", "HEARTBEAT=/lastsync PATH=$W/racing:$PATH sh follow")
	s.want("5", "HEARTBEAT=/image.iso PATH=$W/racing:$PATH sh follow")

	s.sh(`echo '*.iso' >tree/.slipwaypartial; sed -i "s#{ rsync #&--exclude '*.iso' %s #" follow`, textOf("following-rsync.md", "for the rest and `(.*?)`"))
	s.want("*.iso", "sh follow >&2; slipway cat .slipwaypartial")
}
