package indexcheck

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// Package e2e has the tests with the real tools' indexes.

func write(dir string, files map[string]string) string {
	for name, content := range files {
		name = filepath.Join(dir, name)
		testrepo.Must(name, errors.Join(os.MkdirAll(filepath.Dir(name), 0o755), os.WriteFile(name, []byte(content), 0o644)))
	}
	return dir
}

func stanzaFor(name, content string) string {
	return fmt.Sprintf("Package: p\nfilename: %s\nSize: %d\nSHA256: %x\n\n", name, len(content), sha256.Sum256([]byte(content)))
}

const emptyMD5 = "d41d8cd98f00b204e9800998ecf8427e"

func TestWhatTheToolsReadPasses(t *testing.T) {
	const latin1 = `<?xml version="1.0" encoding="ISO-8859-1"?>`
	repomd := fmt.Sprintf(`<repomd><data type="primary"><checksum type="sha256">%x</checksum><location href="%s"/></data></repomd>`, sha256.Sum256([]byte("<m/>")), "caf\xe9")
	for name, files := range map[string]map[string]string{
		"repeated field":  {"Packages": "Section: a\nSection: a\n" + stanzaFor("a", ""), "a": ""},
		"leading slash":   {"r/dists/s/Packages": stanzaFor("/a", ""), "r/a": ""},
		"Latin-1":         {"repodata/repomd.xml": latin1 + repomd, "café": "<m/>"},
		"conda":           {"n/repodata.json": `{"info": {}, "packages": {"a": {"size": 0, "md5": "` + emptyMD5 + `"}}, "removed": ["b"]}`, "n/a": ""},
		"partial":         {"r/Packages": stanzaFor("a", "") + stanzaFor("a-dbg", ""), "r/a": "", ".slipwaypartial": "*-dbg"},
		"flat, in dists":  {"dists/s/Packages": stanzaFor("a", ""), "dists/s/a": ""},
		"unlisted":        {"dists/s/Release": fmt.Sprintf("SHA256:\n %x 0 source/Sources\n", sha256.Sum256(nil)), "dists/s/source/Sources": "", "dists/s/binary-i386/Packages": stanzaFor("gone", "")},
		"conda nearby":    {"n/repodata.json": `{"packages": {"a": {"md5": "` + emptyMD5 + `"}}, "info": {"base_url": "../p"}}`, "p/a": ""},
		"conda elsewhere": {"repodata.json": `{"packages": {"a": {}}, "info": {"base_url": "https://example.org/"}}`},
	} {
		if report, err := Check(t.Context(), write(t.TempDir(), files), Options{}); err != nil {
			t.Errorf("%s: %v: %q", name, err, report.Problems)
		}
	}
}

func TestOddIndexesAreProblems(t *testing.T) {
	const list = "dists/s/main/Packages"
	listed := func(content string) string {
		return fmt.Sprintf("SHA256:\n %x %d main/Packages\n", sha256.Sum256([]byte(content)), len(content))
	}
	stale := string(testindex.Gzip([]byte(stanzaFor("a", ""))))
	for says, files := range map[string]map[string]string{
		"leads out of the tree":         {list: stanzaFor("../a", "")},
		`"etc/passwd", named by`:        {list: stanzaFor("/etc/passwd", "")},
		"has no hash of a known kind":   {list: "Package: p\nFilename: a\n", "a": ""},
		"has no SHA-256":                {list: "Package: p\nFilename: a\nSize: 0\nMD5sum: " + emptyMD5 + "\n", "a": ""},
		`Release", has no SHA-256`:      {list: "", "dists/s/Release": "MD5Sum:\n " + emptyMD5 + " 0 main/Packages\n"},
		"has no Size":                   {list: strings.Replace(stanzaFor("a", ""), "Size: 0\n", "", 1), "a": ""},
		"in the future":                 {list: "", "dists/s/Release": "Date: " + time.Now().UTC().Add(5*time.Hour).Format(time.RFC1123) + "\n" + listed("")},
		"expired on":                    {list: "", "dists/s/Release": "Valid-Until: Sat, 01 Jan 2000 00:00:00 UTC\n" + listed("")},
		`"noarch/a.conda", named by`:    {"noarch/repodata.json": `{"packages.conda": {"a.conda": {"md5": "00"}}}`},
		"has sha256":                    {"repodata.json": `{"packages": {"a": {"sha256": "00", "md5": "` + emptyMD5 + `"}}}`, "a": ""},
		`"repodata.json" can't be`:      {"repodata.json": `{"packages": {}`},
		"is not a size":                 {list: "Package: p\nFilename: a\nSize: -1\n"},
		"it names no file":              {list: "Package: p\n"},
		"over 16 MiB":                   {list + ".gz": string(testindex.Gzip([]byte(strings.Repeat("x", 17<<20))))},
		"it lists no files":             {"dists/s/Release": ""},
		`named by "dists/s/Release"`:    {list: "", "dists/s/InRelease": listed(""), "dists/s/Release": listed("earlier")},
		"by-hash":                       {list: "", "dists/s/Release": listed(""), fmt.Sprintf("dists/s/main/by-hash/SHA256/%x", sha256.Sum256(nil)): "x"},
		"it names no primary list":      {"repodata/repomd.xml": "<repomd/>"},
		"repeats a field":               {list: strings.TrimSuffix(stanzaFor("missing", ""), "\n") + stanzaFor("a", ""), "a": ""},
		`Packages.lz4" can't be read`:   {list + ".lz4": "", list: ""},
		`tar.lzo" can't be read`:        {"core.db.tar.lzo": "", list: ""},
		`Packages.xz" can't be read`:    {list + ".xz": "\xfd7zXZ\x00\x00\x04\xe6\xd6\xb4\x46"}, // cut off before a block
		"it is empty":                   {"core.db.tar.gz": ""},
		`"core.db" can't be read`:       {"core.db": "", "core.db.tar": strings.Repeat("\x00", 1024)},
		"has no Package field":          {"Packages": "W: a warning\n\n" + stanzaFor("a", ""), "a": ""},
		`"Packages" can't be read`:      {"Packages": "a stray line\n" + stanzaFor("a", ""), "a": ""},
		"has md5":                       {list: "MD5sum: 00\n" + stanzaFor("a", ""), "a": ""},
		"has sha1":                      {list: "", "dists/s/Release": listed("") + "SHA1:\n 00 0 main/Packages\n"},
		"after an empty line":           {list: "", "dists/s/Release": "Suite: s\n\n" + listed("")},
		"name different packages":       {"repodata.json": `{"packages": {}}`, "repodata.json.zst": string(testindex.Zstd([]byte(`{"packages": {"a": {"md5": "` + emptyMD5 + `"}}}`))), "a": ""},
		"as its name says":              {"repodata.json.zst": `{"packages": {}}`},
		`".slipwaypartial", line 1`:     {list: stanzaFor("a", ""), ".slipwaypartial": "a # big"},
		"without its uncompressed form": {list + ".gz": stale, "a": "", "dists/s/Release": fmt.Sprintf("SHA256:\n %x %d main/Packages.gz\n", sha256.Sum256([]byte(stale)), len(stale))},
		"once decompressed": {list: "", list + ".gz": stale, "a": "",
			"dists/s/Release": listed("") + fmt.Sprintf(" %x %d main/Packages.gz\n", sha256.Sum256([]byte(stale)), len(stale))},
	} {
		report, err := Check(t.Context(), write(t.TempDir(), files), Options{})
		if !errors.Is(err, fail.ErrCorrupt) || !strings.Contains(strings.Join(report.Problems, "\n"), says) {
			t.Errorf("got %q, %v; want a problem that says %s", report.Problems, err, says)
		}
	}
}

func TestRealLayoutsPass(t *testing.T) {
	release := fmt.Sprintf("SHA256:\n %x 0 main/Packages\n", sha256.Sum256(nil))
	for name, layout := range map[string]struct {
		files        map[string]string
		link, target string
	}{
		"apt-ftparchive": {map[string]string{"dists/s/Release": release + " 00 38 Release\n", "dists/s/InRelease": release + " 00 38 Release\n"}, "dists/stable", "s"},
		"notes":          {map[string]string{"a/Release": "Notes\n\nSHA256: 00\n", "a/Packages": "Notes\nPackage: a\n"}, "b", "a"},
		"aptly":          {map[string]string{"dists/s/Release": release, "dists/s/main/by-hash/SHA256/00": ""}, "dists/s/main/by-hash/SHA256/Packages", "/aptly/00"},
		"Debian":         {map[string]string{"zzz-dists/s/InRelease": release}, "dists/s/InRelease", "../../zzz-dists/s/InRelease"},
	} {
		layout.files["dists/s/main/Packages"] = ""
		dir := write(t.TempDir(), layout.files)
		testrepo.Must(dir, os.Symlink(layout.target, filepath.Join(dir, layout.link)))
		if report, err := Check(t.Context(), dir, Options{}); err != nil {
			t.Errorf("%s: %v: %q", name, err, report.Problems)
		}
	}
}

func TestAnIndexBehindASymlinkIsCheckedFromWhereClientsSeeIt(t *testing.T) {
	for link, target := range map[string]string{"public/dists": "../build/dists", "public/dists/s": "../../build/dists/s"} {
		dir := write(t.TempDir(), map[string]string{"build/dists/s/Packages": stanzaFor("a", "x"), "build/a": "x"})
		link = filepath.Join(dir, link)
		testrepo.Must(link, errors.Join(os.MkdirAll(filepath.Dir(link), 0o755), os.Symlink(target, link),
			os.Symlink("s", dir+"/build/dists/stable"), os.Symlink("..", dir+"/build/dists/up")))
		if report, err := Check(t.Context(), dir, Options{}); report.ProblemCount != 1 || !strings.HasPrefix(report.Problems[0], `"public/a"`) {
			t.Errorf("with a link to %s: got %q, %v", target, report.Problems, err)
		}
	}
}

func TestOnlyAFileThatHasPassedAndNotChangedGoesUnread(t *testing.T) {
	dir := write(t.TempDir(), map[string]string{"Packages": stanzaFor("a", "one") + stanzaFor("caf\xe9", "two"), "a": "one", "caf\xe9": "two"})
	written := time.Now()
	o := Options{CacheDir: t.TempDir()}
	wantAt := func(now time.Time, hashed, problems int) {
		t.Helper()
		testnet.Bubble(t, func(t *testing.T) {
			time.Sleep(time.Until(now))
			if report, err := Check(t.Context(), dir, o); report.Hashed != hashed || report.ProblemCount != problems {
				t.Errorf("got %+v, %v; want %d hashed and %d problems", report, err, hashed, problems)
			}
		})
	}
	wantAt(written.Add(-time.Hour), 2, 0) // too new to remember
	later := written.Add(time.Hour)
	wantAt(later, 2, 0)
	wantAt(later, 0, 0)

	a := filepath.Join(dir, "a")
	stat := func() fileState {
		file := testrepo.Must(os.Open(a))
		defer file.Close()
		return testrepo.Must(stateOf(file))
	}
	for before := stat(); stat().changed == before.changed; { // an edit that keeps the size and the modification time
		write(dir, map[string]string{"a": "owe"})
		testrepo.Must(a, os.Chtimes(a, time.Time{}, time.Unix(0, before.modified)))
	}
	wantAt(later, 1, 1)
	wantAt(later, 1, 1)
	write(dir, map[string]string{"Packages": stanzaFor("caf\xe9", "owt")})
	wantAt(later, 1, 1)
}

func FuzzIndexes(f *testing.F) {
	f.Add(stanzaFor("a", "x"))
	f.Add("SHA256:\n 00 1 a\n")
	f.Add(`<repomd><data type="primary"><checksum type="sha">0</checksum><location href="repodata/repomd.xml"/><size>1</size></data></repomd>`)
	f.Add("%FILENAME%\na\n\n%CSIZE%\n1\n\n")
	f.Fuzz(func(t *testing.T, text string) {
		dir := write(t.TempDir(), map[string]string{"Packages": text, "dists/s/Release": text, "repodata/repomd.xml": text, "core.db.tar": text, "repodata.json": text, "a": "x"})
		if report, err := Check(t.Context(), dir, Options{}); (err == nil) != (report.ProblemCount == 0) {
			t.Errorf("got %+v, %v", report, err)
		}
	})
}
