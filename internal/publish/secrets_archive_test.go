package publish

import (
	"archive/zip"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/ulikunitz/xz"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func makeZip(t testing.TB, members ...string) string {
	var out bytes.Buffer
	w := zip.NewWriter(&out)
	for i, content := range members {
		member, err := w.Create(fmt.Sprint(i))
		check(t, err)
		_, err = io.WriteString(member, content)
		check(t, err)
	}
	check(t, w.Close())
	return out.String()
}

func makeDeb(members ...string) string {
	deb := "!<arch>\n"
	for i, content := range members {
		deb += fmt.Sprintf("%-48d%-10d`\n", i, len(content)) + content + "\n"[:len(content)%2]
	}
	return deb
}

func TestASecretInACompressedMemberIsRefused(t *testing.T) {
	t.Parallel()
	secret, _, err := trust.GenerateKey("example-root")
	check(t, err)
	tarOf := func(content string) string { return string(makeTar(t, "first=1", "second="+content, "third=3")) }
	archives := map[string]func(text string) string{
		"tar": func(text string) string { return tarOf(compress(t, "gzip", text)) },
		"zip": func(text string) string { return makeZip(t, "first", randomText(1, 200<<10), text, "last") },
		"rpm": func(text string) string {
			return "\xed\xab\xee\xdb" + randomText(2, 20_000) + compress(t, "zstd", tarOf(text))
		},
		"zip in a deb": func(text string) string {
			return makeDeb("2.0\n", compress(t, "gzip", tarOf("control")), compress(t, "xz", tarOf(makeZip(t, text))), "signature")
		},
	}
	for _, codec := range []string{"gzip", "xz", "zstd"} {
		archives["deb by "+codec] = func(text string) string {
			return makeDeb("2.0\n", compress(t, codec, tarOf("control")), compress(t, codec, tarOf(text)))
		}
	}
	for name, pack := range archives {
		// Repeating the key makes sure that it is compressed.
		if _, err := buildPublic("f", strings.NewReader(pack(strings.Repeat(secret+"\n", 100))), manifest.Discard); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("%s: got %v", name, err)
		}
		harmless := pack("harmless")
		for _, content := range []string{harmless, harmless[:len(harmless)*3/4]} {
			if e, err := buildPublic("f", strings.NewReader(content), manifest.Discard); err != nil || e.Sum != object.Sum([]byte(content)) {
				t.Errorf("%s with no key: got %d of %d bytes, %v", name, e.Size, len(content), err)
			}
		}
	}
}

func TestTheSearchOfAnArchiveThatExpandsWithoutBoundEnds(t *testing.T) {
	t.Parallel()
	bomb := compress(t, "zstd", strings.Repeat("\x00", 16<<20))
	for range 2 {
		bomb = compress(t, "zstd", strings.Repeat(bomb, 5000))
	}
	if e, err := buildPublic("f", strings.NewReader(bomb), manifest.Discard); err != nil || e.Sum != object.Sum([]byte(bomb)) {
		t.Errorf("got %d of %d bytes, %v", e.Size, len(bomb), err)
	}
}

func TestASecretAnywhereInALargeArchiveIsRefused(t *testing.T) {
	t.Parallel()
	key, filler := repeatedKey(t), testrepo.Binary(1, 1<<20)
	for name, packed := range map[string]string{
		"gzip":        compress(t, "gzip", filler+key+filler),
		"zstd":        compress(t, "zstd", filler+key),
		"zip":         makeZip(t, filler, key, filler),
		"package":     makeDeb(filler, compress(t, "gzip", key)),
		"start of xz": compress(t, "xz", key+strings.Repeat("text ", 100_000)+filler),
	} {
		if err := search(packed); !errors.Is(err, fail.ErrUsage) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	sound := compress(t, "gzip", filler)
	for _, packed := range []string{sound, sound[:len(sound)/2] + filler} {
		if e, err := buildPublic("f", strings.NewReader(packed), manifest.Discard); err != nil || e.Sum != object.Sum([]byte(packed)) {
			t.Errorf("got %d of %d bytes, %v", e.Size, len(packed), err)
		}
	}
}

func TestASecretAtTheEndOfALargeMemberIsRefused(t *testing.T) {
	t.Parallel()
	u := &user{t: t, dir: t.TempDir()}
	for _, script := range []string{
		"xz -0 <a", "xz --x86 --lzma2=preset=0 <a", "bzip2 <a", "zip - a", "tar -c filler a | xz -0",
		"for p in 'xz -0' bzip2 gzip zstd; do $p <filler >\"f.$p\"; done; xz -0 <a >a.xz; tar -c f.* a.xz",
		"bzip2 <a >a.bz2; zip - filler a.bz2", "zstd <a >a.zst; tar -c filler a.zst | gzip", "gzip <a >a.gz; echo '#!/bin/sh'; cat filler a.gz",
		"gzip <filler >f.gz; zip - f.gz a", "zstd <filler >f.zst; zip - f.zst a", "xz -0 <filler >f.xz; zip - f.xz a", "bzip2 <filler >f.bz2; zip - f.bz2 a",
		"gzip <a >a.gz; tar --format=v7 -cz filler a.gz", "gzip <a >a.gz; bsdtar --format=bin -cf - filler a.gz", "zstd --long=28 <a",
	} {
		t.Run(script, func(t *testing.T) {
			filler := hex.EncodeToString([]byte(testrepo.Binary(1, 300<<10)))
			u.write("filler", filler)
			for end, want := range map[string]error{repeatedKey(t): fail.ErrUsage, "harmless": nil} {
				u.write("a", filler+end)
				cmd := exec.Command("sh", "-ec", script)
				cmd.Dir = u.dir
				archive, err := cmd.Output()
				if err != nil {
					testhost.Lacks(t, "this machine can't write it: ", err)
				}
				e, err := buildPublic("backup-2027-01-10.tar.xz", bytes.NewReader(archive), manifest.Discard)
				if !errors.Is(err, want) || (err == nil && e.Sum != object.Sum(archive)) {
					t.Errorf("got %v, want %v", err, want)
				}
			}
		})
	}
}

func TestASecretFarIntoASmallFileIsRefused(t *testing.T) {
	t.Parallel()
	key := repeatedKey(t)
	for name, packed := range map[string]string{
		"after a long text": compress(t, "xz", strings.Repeat("a line of a log\n", 50_000)+key),
		"in a later block":  compressXZ(t, xz.WriterConfig{BlockSize: 4096}, key),
	} {
		if err := search(packed); len(packed) > tinyArchive || !errors.Is(err, fail.ErrUsage) {
			t.Errorf("%s, in %d bytes: got %v", name, len(packed), err)
		}
	}
}

func TestAPackageThatListsAKeysFileIsSearchedThroughout(t *testing.T) {
	t.Parallel()
	u := &user{t: t, dir: t.TempDir()}
	u.write("p/DEBIAN/control", "Package: a\nVersion: 1\nArchitecture: all\nMaintainer: m\nDescription: d\n")
	u.write("p/opt/a", testrepo.Binary(1, 400<<10))
	u.write("a.spec", "Name: a\nVersion: 1\nRelease: 1\nSummary: s\nLicense: MIT\nBuildArch: noarch\n%description\nd\n%install\ncp -r %{_topdir}/p/opt %{buildroot}\n%files\n/opt\n")
	for name, script := range map[string]string{
		"a_1_all.deb":         "(cd p; md5sum opt/* >DEBIAN/md5sums); chmod -R a+rX p; dpkg-deb -Zxz -z1 -b p a.deb >&2; cat a.deb",
		"unlisted_1_all.deb":  "rm -f p/DEBIAN/md5sums; chmod -R a+rX p; dpkg-deb -Zxz -z1 -b p a.deb >&2; cat a.deb",
		"a-1-1.noarch.rpm":    `rpmbuild -bb --quiet -D "_topdir $PWD" -D '_binary_payload w1.xzdio' -D '__os_install_post %{nil}' a.spec >&2; cat RPMS/noarch/*`,
		"lzma-1-1.noarch.rpm": `rpmbuild -bb --quiet -D "_topdir $PWD" -D '_binary_payload w1.lzdio' -D '__os_install_post %{nil}' a.spec >&2; cat RPMS/noarch/*`,
	} {
		t.Run(name, func(t *testing.T) {
			for content, want := range map[string]error{repeatedKey(t): fail.ErrUsage, "harmless": nil} {
				u.write("p/opt/ci.key", content)
				cmd := exec.Command("sh", "-ec", script)
				cmd.Dir = u.dir
				built, err := cmd.Output()
				if err != nil {
					testhost.Lacks(t, "this machine can't write it: ", err)
				}
				e, err := buildPublic(name, bytes.NewReader(built), manifest.Discard)
				if !errors.Is(err, want) || (err == nil && e.Sum != object.Sum(built)) {
					t.Errorf("got %v, want %v", err, want)
				}
			}
		})
	}
}

func TestAPackageIsPublishedWholeWhereverItsListEnds(t *testing.T) {
	t.Parallel()
	deb := makeDeb("2.0\n", testrepo.Binary(1, 2*searchWindow)+" md5sums a.key\n", compress(t, "xz", testrepo.Binary(2, 2*tinyArchive)+repeatedKey(t)))
	for _, size := range []int{2 * tinyArchive, searchWindow, 2*searchWindow + 300} {
		if e, err := buildPublic("a.deb", strings.NewReader(deb[:size]), manifest.Discard); err != nil || e.Sum != object.Sum([]byte(deb[:size])) {
			t.Errorf("got %d of %d bytes, %v", e.Size, size, err)
		}
	}
	if _, err := buildPublic("a.deb", strings.NewReader(deb), manifest.Discard); !errors.Is(err, fail.ErrUsage) {
		t.Errorf("got %v", err)
	}
}

func TestAFolderOfKeysIsRefusedWhateverPackedIt(t *testing.T) {
	t.Parallel()
	u := &user{t: t, dir: t.TempDir()}
	u.write("conf/root.key", repeatedKey(t))
	for _, script := range []string{
		"tar -cz conf", "tar -cj conf", "tar -cJ conf", "tar -c --zstd conf", "tar -c conf | xz -9 -T2", "tar -c conf | xz --x86 --lzma2",
		"tar -c conf | xz -9 --format=lzma",
		"tar -c conf | zstd --long=31", "tar -c conf | pzstd", "zip -r - conf", "bsdtar -cf - --format=zip conf", "bsdtar -czf - --format=cpio conf",
	} {
		t.Run(script, func(t *testing.T) {
			cmd := exec.Command("sh", "-c", script)
			cmd.Dir = u.dir
			archive, err := cmd.Output()
			if err != nil {
				testhost.Lacks(t, "this machine can't write it: ", err)
			}
			if err := search(string(archive)); !errors.Is(err, fail.ErrUsage) {
				t.Errorf("got %v", err)
			}
		})
	}
}

// The deep search ends, and refuses nothing that is harmless.
func FuzzDeepSearch(f *testing.F) {
	for _, codec := range []string{"gzip", "zstd", "xz"} {
		f.Add(compress(f, codec, makeZip(f, strings.Repeat("hello", 100))))
	}
	f.Add("BZh91AY&SY")
	f.Fuzz(func(t *testing.T, member string) {
		packed, finish := searchDeeply("f", maxNesting)
		_, err := io.WriteString(packed, makeDeb(member, member))
		check(t, errors.Join(err, finish()))
	})
}

// No damaged stream hides one that follows it.
func FuzzArchiveSearch(f *testing.F) {
	secret, _, err := trust.GenerateKey("example-root")
	check(f, err)
	packed := compress(f, "gzip", strings.Repeat(secret+"\n", 100))
	for _, codec := range []string{"gzip", "zstd", "xz"} {
		f.Add(compress(f, codec, strings.Repeat("hello", 100)))
	}
	f.Add(makeZip(f, "hello"))
	f.Add("BZh91AY&SY")
	f.Fuzz(func(t *testing.T, before string) {
		before = before[:min(len(before), 1000)] // too little to use up the budget
		findPackedSecret([]byte(before))
		if findPackedSecret([]byte(before+packed)) == "" {
			t.Error("the key was missed")
		}
	})
}
