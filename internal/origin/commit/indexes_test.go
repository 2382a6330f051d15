package commit

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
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
		{name: "missing already", base: "r/pool/ " + list, send: list + ",Version:2", want: "~r/dists/s/Packages"},
		{name: "missing already from another list", base: "r/pool/ " + list, send: "r/dists/Packages=Filename:pool/a.deb", want: "+r/dists/Packages"},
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
		{name: "they agree", base: pool, send: "Packages.gz" + a + "Packages.xz" + a, want: "+Packages.gz +Packages.xz"},
		{name: "they differ, and both hold", base: pool, send: "Packages.gz" + a + "Packages.xz" + b, want: "+Packages.gz +Packages.xz"},
		{name: "the slower is wrong", base: "pool/a=", send: "Packages.gz" + a + "Packages.xz" + b, want: `"Packages.xz" names "pool/b"`},
		{name: "the slower is wrong in an update", base: old, send: "Packages.gz" + b + "Packages.xz=Filename:pool/c", want: `"Packages.xz" names "pool/c"`},
		{name: "the slower is cut off", base: pool, send: "Packages.gz" + a + "Packages.xz=\xfd7zXZ\x00", want: `"Packages.xz" can't be read`},
		{name: "only the slower names what goes", base: pool + "Packages.gz" + a + "Packages.xz" + b, send: "-pool/b", want: `"Packages.xz" names "pool/b"`},
		{name: "the slower was wrong already", base: "pool/a= Packages.gz" + a + "Packages.xz" + b, send: "Packages.xz=Version:2,Filename:pool/b", want: "~Packages.xz"},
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
		{name: "missing already", base: bare + signed, send: pacmanDatabase(t, "other.db", "%PGPSIG%\nAAAA\n\n%X%\n"), want: "~os/core.db"},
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
