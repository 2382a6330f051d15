package commit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

func TestAListOfPackagesKeepsWhatItNames(t *testing.T) {
	const base, send = "r/dists/s/Packages= r/pool/a.deb= r/pool/b.deb=", "r/dists/s/Packages=pool/a.deb"
	run(t, []row{
		{name: "deleted", base: base, meanwhile: "-r/pool/a.deb", send: send, flags: "base", refused: fail.ErrConflict, want: `names "r/pool/a.deb"`},
		{name: "replaced", base: base, meanwhile: "r/pool/a.deb=2", send: send, flags: "base", refused: fail.ErrConflict, want: `names "r/pool/a.deb"`},
		{name: "another", base: base, meanwhile: "-r/pool/b.deb", send: send, flags: "base", want: "~r/dists/s/Packages"},
		{name: "sent again", base: base, meanwhile: "-r/pool/a.deb", send: send + " r/pool/a.deb=", flags: "base overwrite", want: "~r/dists/s/Packages +r/pool/a.deb"},
		{name: "upstream's signature", base: "r/a.tar.gz.asc=", meanwhile: "-r/a.tar.gz.asc", send: "r/Sources=a.tar.gz.asc", flags: "base", refused: fail.ErrConflict, want: `names "r/a.tar.gz.asc"`},
		{name: "lzma", base: "r/a.tar.lzma=", meanwhile: "-r/a.tar.lzma", send: "r/Sources=a.tar.lzma", flags: "base", refused: fail.ErrConflict, want: `names "r/a.tar.lzma"`},
		{name: "ipk", base: "r/a.ipk=", meanwhile: "-r/a.ipk", send: "r/Packages=a.ipk", flags: "base", refused: fail.ErrConflict, want: `names "r/a.ipk"`},
		{name: "only xz", base: base, meanwhile: "-r/pool/b.deb", send: "r/dists/s/Packages.xz=\xfd7zXZ", flags: "base", refused: fail.ErrConflict, want: "may name"},
		{name: "xz in another archive", base: base, meanwhile: "-r/pool/b.deb", send: "q/Packages.xz=\xfd7zXZ q/Sources=b.deb", flags: "base", want: "+q +q/Packages.xz +q/Sources"},
		{name: "xz too", base: base, meanwhile: "-r/pool/b.deb", send: "r/Packages= r/Packages.xz=\xfd7zXZ", flags: "base", want: "+r/Packages +r/Packages.xz"},
	})
}

func TestAListIsGuardedInAFlatRepositoryAndThroughSymlinks(t *testing.T) {
	const folder, files = "shared/a.deb= shared/b.deb= shared/a.dsc= r/pool>../shared", "shared/a.deb= r/pool/a.deb>../../shared/a.deb"
	const packages, primary = "r/dists/s/Packages=pool/a.deb", `r/repodata/primary.xml="a.rpm"`
	run(t, []row{
		{name: "flat", base: "r/a.rpm= r/b.rpm=", meanwhile: "-r/a.rpm", send: primary, flags: "base", refused: fail.ErrConflict, want: `names "r/a.rpm"`},
		{name: "flat, and a namesake above", base: "a.rpm= r/a.rpm=", meanwhile: "-a.rpm", send: primary, flags: "base", want: "+r/repodata +r/repodata/primary.xml"},
		{name: "linked folder", base: folder, meanwhile: "-shared/a.deb", send: packages, flags: "base", refused: fail.ErrConflict, want: `names "shared/a.deb"`},
		{name: "linked sources", base: folder, meanwhile: "-shared/a.dsc", send: "r/Sources=a.dsc", flags: "base", refused: fail.ErrConflict, want: `names "shared/a.dsc"`},
		{name: "linked file", base: files, meanwhile: "shared/a.deb=2", send: packages, flags: "base", refused: fail.ErrConflict, want: `names "shared/a.deb"`},
		{name: "linked, and a namesake", base: folder + " old/a.deb=", meanwhile: "-old/a.deb", send: "r/Packages=pool/a.deb", flags: "base", want: "+r/Packages"},
	})
}

func TestASymlinkNamedReleaseIsFoundInAWideFolder(t *testing.T) {
	var wide strings.Builder
	for i := range 600 {
		fmt.Fprintf(&wide, "d/%d= ", i)
	}
	m := newMemory(t)
	dated := func(day string) Request {
		r := m.request(Head{}, "", "overwrite")
		changes := m.parse("index=")
		changes[0].New = m.putFile("Date: " + day + " Jan 2027 10:00:00 UTC\n")
		r.Changes = sequence(changes)
		return r
	}
	first, err := New(m, dated("05")).Apply(t.Context(), m.force(Head{}, wide.String()+"d/Release>../index"), 10)
	m.check(err)
	_, err = New(m, dated("04")).Apply(t.Context(), first.Next(), 11)
	wantRefusal(t, err, errOlderIndex, "d/Release")
}
