package commit

import (
	"archive/tar"
	"bytes"
	"crypto/md5"
	"crypto/sha512"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

// runOnBase runs rows that each have a base. Those that want a quoted path are conflicts.
func runOnBase(t *testing.T, rows []row) {
	for i, r := range rows {
		rows[i].flags += " base"
		if strings.Contains(r.want, `"`) {
			rows[i].refused = fail.ErrConflict
		}
	}
	run(t, rows)
}

func TestAListOfPackagesKeepsWhatItNames(t *testing.T) {
	const pool, list = "r/pool/a.deb= r/pool/b.deb= ", "r/dists/s/Packages=Filename:pool/a.deb,Size:0"
	const base, sources = pool + "r/dists/s/Packages=", "r/Sources=Package:a,Files:,_00_0_"
	runOnBase(t, []row{
		{name: "deleted", base: base, meanwhile: "-r/pool/a.deb", send: list, want: `names "r/pool/a.deb"`},
		{name: "replaced", base: base, meanwhile: "r/pool/a.deb=2", send: list, want: `names "r/pool/a.deb"`},
		{name: "no pool here", base: "r/dists/s/", send: list, want: "+r/dists/s/Packages", noPool: "r/dists/s/Packages"},
		{name: "no pool here, as declared", base: "r/dists/s/ r/.slipwaypartial=/pool/", send: list, want: "+r/dists/s/Packages"},
		{name: "no pool here, as before", base: list, send: list + ",,Filename:pool/b.deb", want: "~r/dists/s/Packages", noPool: "r/dists/s/Packages"},
		{name: "no pool, beside the index", base: "r/Release= r/Release.gpg=", send: "r/Packages=Filename:./a.deb", want: "+r/Packages", noPool: "r/Packages"},
		{name: "other packages beside the index", base: "r/b.deb=", send: "r/Packages=Filename:./a.deb", want: `names "r/a.deb"`},
		{name: "the pool has gone", base: pool, meanwhile: "-r/pool", send: list, want: `names "r/pool/a.deb"`},
		{name: "the pool went long ago", base: "r/dists/s/Packages=", send: list, want: `names "r/pool/a.deb"`},
		{name: "never there", base: "r/pool/", send: list, want: `names "r/pool/a.deb"`},
		{name: "a clean-up", base: pool + list, send: "-r/pool/a.deb", want: `names "r/pool/a.deb"`},
		{name: "a clean-up that an index overtakes", base: base, meanwhile: list, send: "-r/pool/a.deb", want: `names "r/pool/a.deb"`},
		{name: "a clean-up with its index", base: pool + list, send: "r/dists/s/Packages= -r/pool/a.deb", want: "~r/dists/s/Packages -r/pool/a.deb"},
		{name: "a form left behind", base: pool + list, send: "r/dists/s/Packages.gz= -r/pool/a.deb", want: `names "r/pool/a.deb"`},
		{name: "another", base: base, meanwhile: "-r/pool/b.deb", send: list, want: "~r/dists/s/Packages"},
		{name: "sent again", base: base, meanwhile: "-r/pool/a.deb", send: list + " r/pool/a.deb=", flags: "overwrite", want: "~r/dists/s/Packages +r/pool/a.deb"},
		{name: "missing already", base: "r/pool/ " + list, send: list + ",Version:2", want: `names "r/pool/a.deb"`},
		{name: "missing already, and left alone", base: "r/pool/b.deb= " + list, send: "-r/pool/b.deb", want: "-r/pool/b.deb"},
		{name: "missing already, and now wrong", base: "r/pool/ " + list, send: "r/pool/a.deb=2", want: `names "r/pool/a.deb"`},
		{name: "missing already, and copied", base: "pool/ dists/s/source/Sources=Filename:pool/a dists/t/source/", send: "dists/t/source/Sources=Filename:pool/a", want: `names "pool/a"`},
		{name: "missing already from another list", base: "r/pool/ " + list, send: "r/dists/Packages=Filename:pool/a.deb", want: `names "r/pool/a.deb"`},
		{name: "partial on purpose", base: "r/pool/ r/dists/s/ r/.slipwaypartial=/pool/a*", send: list, want: "+r/dists/s/Packages"},
		{name: "partial elsewhere", base: "r/pool/ r/dists/s/ r/.slipwaypartial=/pool/b*", send: list, want: `names "r/pool/a.deb"`},
		{name: "partial, but wrong", base: "r/pool/a.deb=2 r/.slipwaypartial=*", send: list, want: `names "r/pool/a.deb"`},
		{name: "a hash that the origin lacks", base: pool + list + ",MD5sum:00", send: "r/pool/b.deb=2", want: "~r/pool/b.deb"},
		{name: "replaced under such a hash", base: "a=1 Packages=Filename:a,SHA512:00", send: "a=2", want: `names "a"`},
		{name: "upstream's signature", base: "r/a.tar.gz.asc=", meanwhile: "-r/a.tar.gz.asc", send: sources + "a.tar.gz.asc", want: `names "r/a.tar.gz.asc"`},
		{name: "lzma", base: "r/a.tar.lzma=", meanwhile: "-r/a.tar.lzma", send: sources + "a.tar.lzma", want: `names "r/a.tar.lzma"`},
		{name: "conda", base: "n/a=", meanwhile: "-n/a", send: `n/repodata.json={"packages":{"a":{}}}`, want: `names "n/a"`},
		{name: "unreadable", base: base, send: "r/Packages.xz=\xfd7zXZ\x00", want: `"r/Packages.xz" can't be read`},
		{name: "unreadable already", base: pool + "r/Packages.xz=\xfd7zXZ\x00", send: "-r/pool/a.deb", want: "-r/pool/a.deb"},
		{name: "lzip too", base: pool, send: "r/Packages=Filename:pool/a.deb r/Packages.lz=LZIP", want: "+r/Packages +r/Packages.lz"},
		{name: "only the names", send: "Packages.gz=a Release=b a.db=c b.db=\x1f\x8b\x08 repodata.json=[] repodata/repomd.xml=e",
			want: "+Packages.gz +Release +a.db +b.db +repodata +repodata/repomd.xml +repodata.json"},
	})
}

func TestEveryFormOfAnIndexCounts(t *testing.T) {
	const pool, a, b = "pool/a= pool/b= ", "=Filename:pool/a ", "=Filename:pool/b "
	const old, channel = pool + "Packages.gz" + a + "Packages.xz" + a, `={"packages":{"%s":{}}} `
	database := pacmanDatabase(t, "a.db", "")
	runOnBase(t, []row{
		{name: "they agree", base: pool, send: "Packages" + a + "Packages.gz" + a, want: "+Packages +Packages.gz"},
		{name: "they differ, and both hold", base: pool, send: "Packages" + a + "Packages.gz" + b, want: "+Packages +Packages.gz"},
		{name: "the slower is wrong", base: "pool/a=", send: "Packages.gz" + a + "Packages.xz" + b, want: `"Packages.xz" names "pool/b"`},
		{name: "the slower is wrong in an update", base: old, send: "Packages.gz" + b + "Packages.xz=Filename:pool/c", want: `"Packages.xz" names "pool/c"`},
		{name: "the slower is cut off", base: pool, send: "Packages.gz" + a + "Packages.xz=\xfd7zXZ\x00", want: `"Packages.xz" can't be read`},
		{name: "only the slower names what goes", base: pool + "Packages.gz" + a + "Packages.xz" + b, send: "-pool/b", want: `"Packages.xz" names "pool/b"`},
		{name: "the slower was wrong already", base: "pool/a= Packages.gz" + a + "Packages.xz" + b, send: "Packages.xz=Version:2,Filename:pool/b", want: `"Packages.xz" names "pool/b"`},
		{name: "conda", base: "a=", send: fmt.Sprintf("repodata.json"+channel+"repodata.json.zst"+channel, "a", "b"), want: `"repodata.json.zst" names "b"`},
		{name: "pacman's list of contents is spared", base: "os/a.pkg=", send: database + " os/core.files.tar.xz=\xfd7zXZ\x00", want: "+os/core.db +os/core.files.tar.xz"},
	})
}

func TestAPackageWithOtherBytesOfTheSameSizeIsFound(t *testing.T) {
	sum := object.Sum([]byte("1")).String()
	for name, c := range map[string]struct{ list, lands string }{
		"apt":     {"r/Packages=Filename:a,Size:1,SHA256:" + sum, "+r/Packages"},
		"sources": {"r/Sources=Package:a,Checksums-Sha256:,_" + sum + "_1_a", "+r/Sources"},
		"conda":   {`r/repodata.json={"packages":{"a":{"sha256":"` + sum + `"}}}`, "+r/repodata.json"},
		"dnf": {`r/repodata/repomd.xml=<repomd><data_type="primary"><location_href="p"/></data></repomd> ` +
			`r/p=<m><package><checksum_type="sha256">` + sum + `</checksum><location_href="a"/></package></m>`, "+r/p +r/repodata +r/repodata/repomd.xml"},
	} {
		runOnBase(t, []row{
			{name: name + ", the same", base: "r/a=1", send: c.list, want: c.lands},
			{name: name + ", replaced before", base: "r/a=1", meanwhile: "r/a=2", send: c.list, want: `names "r/a"`},
			{name: name + ", replaced after", base: "r/a=1 " + c.list, send: "r/a=2", want: `names "r/a"`},
		})
	}
}

func TestAReleaseKeepsOneFormOfEachList(t *testing.T) {
	const release = "Release=MD5Sum:,_00_1_Packages,_00_1_Packages.gz"
	runOnBase(t, []row{
		{name: "one form", send: release + " Packages.gz=1", want: "+Packages.gz +Release"},
		{name: "none", base: "Release=", send: release, want: `names "Packages"`},
		{name: "a new suite leaves an architecture out", base: "Packages=1", send: release + ",_00_1_i386/Packages,_00_1_Contents-i386", want: "+Release"},
		{name: "a new suite has no list", send: release, want: `names "Packages"`},
		{name: "nor their folders", base: "Contents=1", send: "Release=MD5Sum:,_00_1_Contents,_00_1_arm/Packages", want: `names "arm/Packages"`},
		{name: "as declared", base: ".slipwaypartial=Packages*", send: release, want: "+Release"},
		{name: "and then keeps it out", base: "Packages=1 " + release + ",_00_1_i386/Packages", send: release + ",_00_2_i386/Packages", want: "~Release"},
		{name: "a new suite lacks a list", base: "Packages=1 arm/", send: release + ",_00_1_arm/Packages", want: `names "arm/Packages"`},
		{name: "an old one lacks an architecture", base: "Packages=1 " + release, send: release + ",_00_1_arm/Packages", want: `names "arm/Packages"`},
		{name: "the last goes", base: release + " Packages.gz=1", send: "-Packages.gz", want: `names "Packages"`},
		{name: "a list changes alone", base: release + " Packages=1", send: "Packages=22", want: `names "Packages"`},
		{name: "a wrong form comes", base: release + " Packages=1", send: "Packages.gz=22", want: `names "Packages.gz"`},
		{name: "read only through dists", base: "dists/s/Packages=1 dists/s/Release>../../z/Release", send: "z/" + release, want: "+z +z/Release"},
	})
}

func TestAListIsGuardedThroughSymlinks(t *testing.T) {
	const folder, list = "shared/a.deb= shared/b.deb= other/b.deb= r/pool>../shared ", "r/dists/s/Packages=Filename:pool/a.deb,Size:0"
	const files = "shared/a.deb= hop>shared/a.deb r/pool/a.deb>../../hop "
	const broken = `names "r/pool/a.deb"`
	runOnBase(t, []row{
		{name: "linked folder", base: folder, meanwhile: "-shared/a.deb", send: list, want: broken},
		{name: "link deleted", base: folder + list, send: "-r/pool", want: broken},
		{name: "link repointed", base: folder + list, send: "r/pool>../other", want: broken},
		{name: "link's link repointed", base: "one/a.deb= two/ now>one r/pool>../now " + list, send: "now>two", want: broken},
		{name: "link on the way to a file", base: "one/x= two/ now>one r/pool/a.deb>../../now/x " + list, send: "now>two", want: broken},
		{name: "linked file", base: files + list, send: "shared/a.deb=2", want: broken},
		{name: "a namesake", base: folder + "old/a.deb= old/b= " + list, send: "-old/a.deb", want: "-old/a.deb"},
		{name: "a new way to an index", base: "q/pool/a.deb= q/dists/s/Packages=Filename:pool/a.deb r/pool/", send: "r/dists>../q/dists", want: broken},
		{name: "flat, and a namesake above", base: "a= r/a= r/Packages=Filename:a", send: "-r/a", want: `names "r/a"`},
	})
}

func TestOnlyTheCurrentPrimaryCounts(t *testing.T) {
	const xml = `<repomd><data_type="primary"><location_href="repodata/%s"/></data></repomd>`
	const lists = `repodata/1=<m><package><location_href="a.rpm"/></package></m> repodata/2=<m/> `
	first, second := "repodata/repomd.xml="+fmt.Sprintf(xml, "1"), "repodata/repomd.xml="+fmt.Sprintf(xml, "2")
	runOnBase(t, []row{
		{name: "current", base: lists + "a.rpm= " + first, send: "-a.rpm", want: `"repodata/1" names "a.rpm"`},
		{name: "ahead of all its packages", base: lists, send: first, want: `"repodata/1" names "a.rpm"`},
		{name: "retained", base: lists + "a.rpm= " + second, send: "-a.rpm", want: "-a.rpm"},
		{name: "current again", base: lists + "a.rpm= " + second, meanwhile: "-a.rpm", send: first, want: `"repodata/1" names "a.rpm"`},
		{name: "changed in place", base: lists + second, send: `repodata/2=<m><package><location_href="b"/></package></m>`, want: `names "b"`},
		{name: "cut off", base: lists + second, send: "repodata/2=<m>", want: `"repodata/2" can't be read`},
	})
}

func TestANewChannelNeedsItsPackages(t *testing.T) {
	runOnBase(t, []row{
		{name: "ahead of them", send: `repodata.json={"packages":{"a.conda":{}}}`, want: `names "a.conda"`},
		{name: "with them", send: `a.conda= repodata.json={"packages":{"a.conda":{}}}`, want: "+a.conda +repodata.json"},
	})
}

func TestAnIndexChangesOnlyWithItsSignature(t *testing.T) {
	const release = "Release=MD5Sum:,_00_0_P"
	const signed = "P= Release=1 Release.gpg=1 repodata/repomd.xml=<repomd/> repodata/repomd.xml.asc=1 a.db=1 a.db.sig=1 "
	runOnBase(t, []row{
		{name: "dnf", base: signed, send: "repodata/repomd.xml=<repomd></repomd>", want: `"repodata/repomd.xml.asc"`},
		{name: "apt", base: signed, send: release, want: `"Release.gpg"`},
		{name: "repointed", base: "1/Release=1 1/Release.gpg=1 2/Release.gpg=1 2/P= s>1 2/" + release, send: "s>2", want: `"s/Release.gpg"`},
		{name: "signed again", base: signed, send: release + " Release.gpg=2", want: "~Release ~Release.gpg"},
		{name: "no longer signed", base: signed, send: release + " -Release.gpg", want: "~Release -Release.gpg"},
		{name: "no index", base: signed, send: "a.db=2", want: "~a.db"},
	})
}

// pacmanDatabase names a word that stands for a database of the package a.pkg, whose entry has some more fields.
func pacmanDatabase(t *testing.T, word, fields string) string {
	var db bytes.Buffer
	w, desc := tar.NewWriter(&db), "%FILENAME%\na.pkg\n\n"+fields
	err := w.WriteHeader(&tar.Header{Name: "a-1/desc", Size: int64(len(desc))})
	_, writeErr := w.Write([]byte(desc))
	m := newMemory(t)
	m.check(errors.Join(err, writeErr, w.Close()))
	entry, err := manifest.BuildFile(&db, m.Put)
	m.check(err)
	builtFiles.Store(word, builtFile{entry, m.objects})
	return "os/core.db=" + word
}

func TestAPacmanPackageKeepsItsSignature(t *testing.T) {
	const bare, both, broken = "os/a.pkg= ", "os/a.pkg= os/a.pkg.sig= ", `names "os/a.pkg.sig", which would be missing;`
	signed, plain := pacmanDatabase(t, "signed.db", "%PGPSIG%\nAAAA\n"), pacmanDatabase(t, "plain.db", "")
	runOnBase(t, []row{
		{name: "deleted", base: both + signed, send: "-os/a.pkg.sig", want: broken},
		{name: "deleted, and not in the database", base: both + plain, send: "-os/a.pkg.sig", want: broken},
		{name: "deleted with a new database", base: both + signed, send: "-os/a.pkg.sig " + plain, want: broken},
		{name: "deleted meanwhile", base: both, meanwhile: "-os/a.pkg.sig", send: signed, want: broken},
		{name: "never sent", base: bare + plain, send: signed, want: broken},
		{name: "never signed", base: bare, send: plain, want: "+os/core.db"},
		{name: "missing already", base: bare + signed, send: pacmanDatabase(t, "other.db", "%PGPSIG%\nAAAA\n\n%X%\n"), want: broken},
		{name: "signed again", base: both + signed, send: "os/a.pkg.sig=2", want: "~os/a.pkg.sig"},
		{name: "through a symlink", base: bare + "pool/s= os/a.pkg.sig>../pool/s " + signed, send: "-pool/s", want: broken},
		{name: "gone with its package", base: both + signed, send: "-os/a.pkg -os/a.pkg.sig -os/core.db", want: "-os/a.pkg -os/a.pkg.sig -os/core.db"},
		{name: "its package is left out on purpose", base: "os/b.pkg= .slipwaypartial=a.pkg", send: signed, want: "+os/core.db"},
	})
}

func TestAStageIsJudgedOnlyWhenItLands(t *testing.T) {
	m := newMemory(t)
	request := m.request(Head{}, "Packages=Filename:a", "")
	request.Stage = "s"
	_, err := New(m, request).Apply(t.Context(), Head{}, 10)
	m.check(err)
}

func TestAnIndexThatTheStoreLacksGetsNoVerdict(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, "r/a.deb= q/b.deb= r/notes=")
	request := m.request(head, "r/Packages=Filename:a.deb", "base")
	landed, err := New(m, request).Apply(t.Context(), head, 10)
	m.check(err)
	delete(m.objects, object.Sum([]byte("Filename:a.deb")))
	if _, err := New(m, request).Apply(t.Context(), head, 10); !errors.Is(err, control.ErrIncomplete) {
		t.Errorf("a list that wasn't uploaded gave %v", err)
	}

	m.indexes = newMemory(t).indexes // as after a restart
	for send, want := range map[string]error{"-r/a.deb": errDamaged, "-q/b.deb r/notes=2": nil, "-r/Packages -r/a.deb": nil, "r/Packages=": nil} {
		_, err := New(m, m.request(landed.Next(), send, "base")).Apply(t.Context(), landed.Next(), 11)
		if _, refused := errors.AsType[Refusal](err); refused || !errors.Is(err, want) {
			t.Errorf("%s gave %v", send, err)
		}
	}
}

func TestADateOutlastsVersionsThatHaveYetToCommit(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, "a=")
	older := New(m, m.request(head, "InRelease=OLD", "overwrite"))
	early, err := older.Apply(t.Context(), head, 10)
	m.check(err)
	for _, send := range []string{"Release=NEW", "-Release"} {
		result, err := New(m, m.request(head, send, "base")).Apply(t.Context(), head, 10)
		m.check(err)
		head = result.Next()
	}
	if _, err := older.Rebase(t.Context(), early, head, 20); err == nil {
		t.Error("the older index was carried over")
	}
	_, err = older.Apply(t.Context(), head, 20)
	wantRefusal(t, err, errOlderIndex, "InRelease")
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

func TestNoOtherPublishHasToReadAnIndexThatWentUnchecked(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, "a.deb= b.deb=")
	request := m.request(head, "Packages=Filename:a.deb", "base")
	request.AllowMissing = true
	landed, err := New(m, request).Apply(t.Context(), head, 10)
	m.check(err)
	delete(m.objects, object.Sum([]byte("Filename:a.deb")))
	_, err = New(m, m.request(landed.Next(), "-b.deb", "base")).Apply(t.Context(), landed.Next(), 11)
	m.check(err)
}

func TestAnIndexThatCouldBeReadStillCanBe(t *testing.T) {
	const list, release = "pool/a= Packages=Filename:pool/a ", "P= InRelease=MD5Sum:,_00_0_P "
	const repomd = `repodata/p=<m/> repodata/repomd.xml=<repomd><data_type="primary"><location_href="repodata/p"/></data></repomd> `
	const channel, unreadable = `a= repodata.json={"packages":{"a":{}}} `, `" can't be read as an index`
	database := "os/a.pkg= " + pacmanDatabase(t, "readable.db", "")
	empty := object.Sum(nil).String()
	whole := "Package:a,Filename:pool/a,Size:0,SHA256:" + empty
	const suites = "pool/a= dists/12/source/Sources=Filename:pool/a dists/13/source/Sources=Filename:pool/b "
	linked := "os/a.pkg= os/core.db>core.db.tar.gz os/core.db.tar.gz=readable.db "
	runOnBase(t, []row{
		{name: "a list of nothing", base: list, send: "Packages=", want: "~Packages"},
		{name: "an error page", base: list, send: "Packages=<html>", want: unreadable},
		{name: "a list that ends in a stanza", base: list, send: "Packages=Filename:pool/a,,Package:b,", want: unreadable},
		{name: "a packed list with no bytes", base: "pool/a= Packages.gz=Filename:pool/a", send: "Packages.gz=", want: unreadable},
		{name: "InRelease", base: release, send: "InRelease=", want: unreadable},
		{name: "half of one", base: release, send: "InRelease=-----BEGIN_PGP_SIGNED_MESSAGE-----,,MD5Sum:,_00_0_P,", want: unreadable},
		{name: "by a symlink", base: "1/P= 1/Release=MD5Sum:,_00_0_P 2/Release= s>1", send: "s>2", want: `"s/Release` + unreadable},
		{name: "repomd.xml", base: repomd, send: "repodata/repomd.xml=", want: unreadable},
		{name: "with no primary", base: repomd, send: "repodata/repomd.xml=<repomd/>", want: `"repodata/repomd.xml" would name no primary`},
		{name: "a channel of nothing", base: channel, send: "repodata.json={}", want: "~repodata.json"},
		{name: "its shards left behind", base: channel + "repodata_shards.msgpack.zst=1", send: "repodata.json={}", want: `"repodata_shards.msgpack.zst" would not`},
		{name: "its shards made again", base: channel + "repodata_shards.msgpack.zst=1", send: "repodata.json={} repodata_shards.msgpack.zst=2", want: "~repodata.json ~repodata_shards.msgpack.zst"},
		{name: "conda", base: channel, send: "repodata.json=", want: unreadable},
		{name: "pacman", base: database, send: "os/core.db=", want: unreadable},
		{name: "a database of nothing", base: database, send: "os/core.db=" + strings.Repeat("\x00", 1024), want: "~os/core.db"},
		{name: "and its old signature", base: database + " os/core.db.sig=1", send: "os/core.db=" + strings.Repeat("\x00", 1024), want: `"os/core.db.sig"`},
		{name: "behind its symlink", base: linked, send: "os/core.db.tar.gz=\x1f\x8b\x08", want: unreadable},
		{name: "gone from behind it", base: linked, send: "-os/core.db.tar.gz", want: `"os/core.db" would be a symlink that leads to no index`},
		{name: "gone with it", base: linked, send: "-os/core.db -os/core.db.tar.gz", want: "-os/core.db -os/core.db.tar.gz"},
		{name: "the list of contents", base: database + " os/core.files=readable.db", send: "os/core.files=", want: unreadable},
		{name: "it never was one", base: "Release=notes a.db=1", send: "Release= a.db=", want: "~Release ~a.db"},
		{name: "a wrong prefix", base: "r/pool/a= r/dists/s/source/Sources=Filename:pool/a", send: "r/dists/s/source/Sources=Filename:r/pool/a", want: `names "r/r/pool/a"`},
		{name: "a wrong prefix in another form", base: list, send: "-Packages Packages.gz=Filename:r/pool/a", want: `names "r/pool/a"`},
		{name: "a wrong prefix that leads somewhere", base: "r/a= r/Packages=Filename:a", send: "r/Packages=Filename:r/a", want: `names "r/r/a"`},
		{name: "a broken list from another suite", base: suites, send: "dists/12/source/Sources=Filename:pool/b", want: `names "pool/b"`},
		{name: "or a symlink to that suite", base: suites + "dists/stable>12", send: "dists/stable>13", want: `"dists/stable/source/Sources" names "pool/b"`},
		{name: "or to a sound one", base: suites + "dists/stable>13", send: "dists/stable>12", want: "~dists/stable"},
		{name: "Berkeley DB", send: "Packages=\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x61\x15\x06\x00", want: "+Packages"},
		{name: "a tool's warning in a list", base: "pool/a= Packages=" + whole, send: "Packages=a_warning," + whole, want: unreadable},
		{name: "a list cut after a name", base: "pool/a= Packages=" + whole, send: "Packages=Package:a,Filename:pool/a,", want: unreadable},
		{name: "a Release cut after its MD5s", base: "P= Release=MD5Sum:,_00_0_P,SHA256:,_" + empty + "_0_P", send: "Release=MD5Sum:,_00_0_P,", want: unreadable},
		{name: "a database in compress", base: "os/", send: "os/core.db>core.db.tar.Z os/core.db.tar.Z=\x1f\x9d\x90", want: "+os/core.db +os/core.db.tar.Z"},
		{name: "one in lrzip", base: "os/", send: "os/core.db>core.db.tar.lrz os/core.db.tar.lrz=LRZI", want: unreadable},
		{name: "one in a form that isn't read", base: "os/", send: "os/core.db=\x02\x21\x4c\x18", want: unreadable},
		{name: "as declared", base: "os/.slipwaypartial=core.db", send: "os/core.db=\x02\x21\x4c\x18", want: "+os/core.db"},
		{name: "in place of one that was read", base: linked, send: "os/core.db>core.db.tar.Z os/core.db.tar.Z=\x1f\x9d\x90", want: unreadable},
		{name: "no plain list", base: "Packages.gz=1 Release=MD5Sum:,_00_2_Packages,_00_1_Packages.gz", send: "Release=MD5Sum:,_00_1_Packages.gz", want: `"Packages" only in compressed forms`},
	})
}

func TestWhatClientsCanUseIsNotRefused(t *testing.T) {
	const suite = "pool/a= dists/s/source/Sources= dists/s/binary-i386/Packages=Filename:pool/a "
	const without, with = "dists/s/Release=MD5Sum:,_00_0_source/Sources", ",_00_15_binary-i386/Packages"
	const contents = "Packages= Contents.gz= Release=MD5Sum:,_00_0_Packages,_00_0_Contents.gz"
	runOnBase(t, []row{
		{name: "an architecture ends", base: suite + without + with, send: without + " -pool/a", want: "~dists/s/Release -pool/a"},
		{name: "but is still listed", base: suite + without + with, send: "-pool/a", want: `names "pool/a"`},
		{name: "or is listed again", base: suite + without, meanwhile: "-pool/a", send: without + with, want: `names "pool/a"`},
		{name: "flat, in dists", base: "key=", send: "dists/s/a= dists/s/Packages=Filename:a", want: "+dists +dists/s +dists/s/Packages +dists/s/a"},
		{name: "and guarded there", base: "dists/s/a= dists/s/Packages=Filename:a", send: "-dists/s/a", want: `names "dists/s/a"`},
		{name: "declared by its compressed name", base: contents, send: "-Contents.gz .slipwaypartial=*.gz", want: "+.slipwaypartial -Contents.gz"},
		{name: "a malformed declaration", base: contents, send: "-Contents.gz .slipwaypartial=a_#_b", want: `published: ".slipwaypartial", line 1`},
	})
}

func TestAnIndexIsFoundWhereverClientsFindIt(t *testing.T) {
	const links = "r/dists>../m/all m/all/stable>../12 m/12/main>../free m/free/binary-x>../x "
	runOnBase(t, []row{
		{name: "behind four symlinks", base: links + "r/pool/a= r/pool/b= m/x/Packages=Filename:pool/a", send: "-r/pool/a", want: `"r/dists/stable/main/binary-x/Packages" names "r/pool/a"`},
	})
}

func TestAPackageIsComparedWithTheHashThatItsIndexGives(t *testing.T) {
	for field, sum := range map[string]string{"SHA512": fmt.Sprintf("%x", sha512.Sum512([]byte("1"))), "MD5sum": fmt.Sprintf("%x", md5.Sum([]byte("1")))} {
		list := "Packages=Filename:a,Size:1," + field + ":" + sum
		runOnBase(t, []row{
			{name: "the same", base: "a=1", send: list, want: "+Packages"},
			{name: "built again", base: "a=2", send: list, want: `names "a"`},
			{name: "built again, with a new index", base: "a=1 " + list, send: "a=2 " + list + ",Version:2", want: `names "a"`},
			{name: "put right", base: "a=2 " + list, send: "a=1", want: "~a"},
		})
	}
}

func TestASoundIndexCanBePutBackBesideItsOwnSignature(t *testing.T) {
	const sound = "MD5Sum:\n 00 0 P\n"
	signer, err := openpgp.NewEntity("archive", "", "", &packet.Config{Algorithm: packet.PubKeyAlgoEdDSA})
	m := newMemory(t)
	var signature bytes.Buffer
	m.check(errors.Join(err, openpgp.ArmoredDetachSign(&signature, signer, strings.NewReader(sound), nil)))
	entry, err := manifest.BuildFile(&signature, m.Put)
	m.check(err)
	builtFiles.Store("sound.gpg", builtFile{entry, m.objects})
	runOnBase(t, []row{
		{name: "put back", base: "P= Release= Release.gpg=sound.gpg", send: "Release=MD5Sum:,_00_0_P,", want: "~Release"},
		{name: "changed", base: "P= Release=MD5Sum:,_00_0_P, Release.gpg=sound.gpg", send: "Release=MD5Sum:,_01_0_P,", want: `"Release.gpg"`},
	})
}

func TestAnIndexMayNameAPackageThatWasTakenDown(t *testing.T) {
	m, bad := newMemory(t), object.Sum([]byte("bad"))
	for lifted, want := range map[bool]error{false: nil, true: fail.ErrConflict} {
		head := m.force(Head{}, "r/pool/good=")
		head.Takedowns.Orders = []trust.Order{{ID: 1, File: bad, Lifted: lifted}}
		_, err := New(m, m.request(head, "r/Packages=Filename:pool/bad,SHA256:"+bad.String(), "base")).Apply(t.Context(), head, 10)
		if !errors.Is(err, want) {
			t.Errorf("lifted %v: got %v", lifted, err)
		}
	}
}

func TestARevertSearchesOnlyTextsThatTheGuardHasNotJudged(t *testing.T) {
	for name, want := range map[string]error{"Packages": nil, "list.txt": fail.ErrConflict} {
		m := newMemory(t)
		restored := m.force(Head{}, ".slipwaypartial=gone pool/gone= "+name+"=Filename:_pool/gone")
		head := m.force(restored, "-pool/gone "+name+"=")
		request := m.request(head, name+"=Filename:_pool/gone", "base")
		request.RestoredTree = &restored.Tree
		if _, err := New(m, request).Apply(t.Context(), head, 10); !errors.Is(err, want) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestASuiteThatAnEarlierReleaseDeletedKeepsItsDate(t *testing.T) {
	m := newMemory(t)
	first := m.force(Head{}, "a= d/12/Release=OLD d/stable>12")
	second := m.force(first, "d/12/Release=NEW")
	head := m.force(second, "-d")
	m.undated = []object.ID{head.Tree, second.Tree, first.Tree}
	for send, want := range map[string]error{"d/12/InRelease=OLD": errOlderIndex, "d/stable/Release=OLD": errOlderIndex, "d/12/Release=NEW": nil, "d/13/Release=OLD": nil} {
		if _, err := New(m, m.request(head, send, "base")).Apply(t.Context(), head, 10); !errors.Is(err, want) {
			t.Errorf("%s gave %v", send, err)
		}
	}
}

func TestOneVersionMayBringAnyNumberOfSuites(t *testing.T) {
	t.Parallel()
	var suites strings.Builder
	for i := range maxDates + 1 {
		fmt.Fprintf(&suites, "d/%05d/Release=NEW ", i)
	}
	m := newMemory(t)
	imported, err := New(m, m.request(Head{}, suites.String(), "")).Apply(t.Context(), Head{}, 10)
	if m.check(err); len(imported.SuiteDates) != maxDates {
		t.Fatalf("its entry has %d dates", len(imported.SuiteDates))
	}
	last := fmt.Sprintf("d/%05d/Release", maxDates)
	_, err = New(m, m.request(imported.Next(), last+"=OLD", "base")).Apply(t.Context(), imported.Next(), 11)
	wantRefusal(t, err, errOlderIndex, last)
	deleted, err := New(m, m.request(imported.Next(), "-"+last, "base")).Apply(t.Context(), imported.Next(), 11)
	m.check(err)
	_, err = New(m, m.request(deleted.Next(), last+"=OLD", "base")).Apply(t.Context(), deleted.Next(), 12)
	wantRefusal(t, err, errOlderIndex, last)
}

func TestADateIsReadAsAptReadsIt(t *testing.T) {
	const signed = "-----BEGIN_PGP_SIGNED_MESSAGE-----,Hash:_SHA256,,Origin:_o,"
	for earlier, want := range map[string]error{
		"Date:_Mon,_04_January_2027_10:00:00_UTC":         errOlderIndex,
		"Date:_Mon,_04_Jan_2027_10:00:00_+00:00":          errOlderIndex,
		signed + "Date:_Mon,_04_Jan_2027_10:00:00_UTC":    errOlderIndex,
		"Some_notes,,Date:_Mon,_04_Jan_2027_10:00:00_UTC": nil,
	} {
		m := newMemory(t)
		head := m.force(Head{}, "Release=NEW")
		request, changes := m.request(head, "", "base"), m.parse("Release=")
		var err error
		changes[0].New, err = manifest.BuildFile(strings.NewReader(strings.ReplaceAll(expand.Replace(earlier), "Mon\n", "Mon,")), m.Put)
		m.check(err)
		request.Changes = sequence(changes)
		if _, err := New(m, request).Apply(t.Context(), head, 10); !errors.Is(err, want) {
			t.Errorf("%s gave %v", earlier, err)
		}
	}
}

func TestNoClientIsSentToAListAheadOfItsWholePool(t *testing.T) {
	const name, list = "dists/s/source/Sources", "dists/s/source/Sources=Filename:pool/a "
	const release, missing = "dists/s/Release=MD5Sum:,_00_15_source/Sources ", `names "pool/a", which would be missing`
	runOnBase(t, []row{
		{name: "with its Release", base: "dists/s/source/", send: release + list, want: missing},
		{name: "and its folder's own", base: "dists/s/source/Release=Component:main", send: release + list, want: missing},
		{name: "ahead of its Release", base: "dists/s/source/", send: list, want: "+" + name, noPool: name},
		{name: "which then comes", base: list, send: release, want: missing},
		{name: "with a new list", base: "dists/s/source/Sources=Filename:pool/b", send: release + list, want: missing},
		{name: "with the pool", base: list + "pool/", send: release + "pool/a=", want: "+dists/s/Release +pool/a"},
		{name: "as declared", base: list + ".slipwaypartial=/pool/", send: release, want: "+dists/s/Release"},
		{name: "or begins to list it", base: list + "dists/s/Release=MD5Sum:,_00_0_other", send: release, want: missing},
		{name: "as clients had it before", base: "dists/s/Release=MD5Sum:,_00_0_source/Sources.gz dists/s/source/Sources=Filename:pool/b", send: list, want: "~" + name, noPool: name},
		{name: "a flat one", base: "Sources=Filename:pool/a", send: "Release=MD5Sum:,_00_15_Sources", want: missing},
	})
}

func TestKnownNoDoubtfulListLands(t *testing.T) {
	for bug, c := range map[string]struct{ head, send string }{
		"list-lands-ahead-of-its-whole-pool":             {"", "Packages=Filename:pool/a"},
		"first-release-lands-without-some-architectures": {"Packages=1", "Release=MD5Sum:,_00_1_Packages,_00_1_i386/Packages"},
		"cut-apt-list-lands-in-place-of-an-empty-one":    {"pool/a= Packages=", "Packages=Package:a,Filename:pool/a,Description:it_is_cu"},
	} {
		t.Run(bug, func(t *testing.T) {
			m := newMemory(t)
			head := m.force(Head{}, c.head)
			var fault error
			if _, err := New(m, m.request(head, c.send, "base")).Apply(t.Context(), head, 10); err == nil {
				fault = errors.New("it lands")
			}
			testbug.Known(t, bug, fault)
		})
	}
}

func TestKnownOneKeysIndexDoesNotHoldAnothersFile(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, "debian/a.deb=")
	pinned, err := New(m, m.request(head, "contrib/Packages=Filename:../debian/a.deb", "grant=contrib addonly")).Apply(t.Context(), head, 10)
	if err == nil {
		_, err = New(m, m.request(pinned.Next(), "-debian/a.deb", "base grant=debian")).Apply(t.Context(), pinned.Next(), 11)
	} else {
		err = nil
	}
	testbug.Known(t, "one-keys-index-holds-anothers-file", err)
}
