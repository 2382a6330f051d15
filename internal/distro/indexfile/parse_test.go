package indexfile

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/ulikunitz/xz"
	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testindex"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func unlimited() *Meter { return NewMeter(context.Background(), nil) }

func open(file io.Reader) *Plain { return Open(file, unlimited()) }

func tarOf(name, content string) string {
	var file strings.Builder
	w := tar.NewWriter(&file)
	testrepo.Must(name, w.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}))
	testrepo.Must(io.WriteString(w, content))
	testrepo.Must(name, w.Close())
	return file.String()
}

// samples have, for each file that they name, its name, size and hashes.
var samples = []struct {
	format     Format
	text, want string
}{
	{AptList, "Package: a\r\nDescription: x\r\n Filename: no\r\nfilename:  p/a.deb \r\nSize: 1\r\nMD5sum: 0\r\nSHA256: 1\r\n\r\n# c\nPackage: b\nFilename: b", "p/a.deb 1 md5:0 sha256:1; b -1"},
	{AptList, "Package: a\nFiles:\n 0 1 a.dsc\n 1 2 a.tar\nPackage-List:\n a deb x\nChecksums-Sha512:\n 2 1 a.dsc\nDirectory: p\n", "p/a.dsc 1 md5:0 sha512:2; p/a.tar 2 md5:1"},
	{Release, "-----BEGIN PGP SIGNED MESSAGE-----\nHash: SHA256\n\nSHA256:\n 0   1 a b\n 1 2 Release\n-----BEGIN PGP SIGNATURE-----\n\nxyz\n-----END PGP SIGNATURE-----\n", "a b 1 sha256:0"},
	{Repomd, "\ufeff<?xml version='1.0'?>\n<repomd><data type='primary'><checksum type='SHA'> 0 </checksum><open-checksum type='sha'>1</open-checksum>" +
		"<location\nhref = 'a&amp;b'/><size>7</size></data></repomd>", "a&b 7 sha1:0"},
	{Primary, `<m><!-- <package><location href="no"/></package> --><package><d><![CDATA[</m>]]>` + strings.Repeat("x", 2*bufferSize) + `</d><packager/>` +
		`<location x=">" href="a"/><size archive="2" package="1"/></package><package><location xml:base="http://x" href="b"/></package></m>`, "a 1"},
	{Pacman, tarOf("a-1/desc", "%FILENAME%\na\n\n%CSIZE%\n1\n\n%MD5SUM%\n0\n\n%SHA256SUM%\n1\n"), "a 1 sha256:1"},
	{Conda, `{"removed": [[{"x": true}], -1.5], "packages": {"a\"\u0062\\": {"depends": ["}"], "sha256": null, "md5": "0", "size": 1}}, "packages.conda": {"c": {}}}`, `a"b\ 1 md5:0; c -1`},
	{CondaShard, "\x83\xa7removed\x97\x91\x81\xa1x\xc3\xcb\xbf\xf8\x00\x00\x00\x00\x00\x00\xff\xd1\xfe\xd4\xc0\xd4\x01e\xc7\x03\x01ext\xa8packages\x81\xa1a\x83\xa3md5\xa20f\xa6sha256\xc0\xa4size\xce\x00\x01\x11p\xaepackages.conda\x82\xa1b\x81\xa6sha256\xc4\x02\x01\x02\xa1c\x82\xa6sha256\x92\x01\xcc\xc8\xa4size\x01", "a 70000 md5:0f; b -1 sha256:0102; c 1 sha256:01c8"},
	{CondaShards, "\x83\xa7version\x01\xa6shards\x81\xa1a\xc4\x02\x01\x02\xa4info\x81\xa8base_url\xa0", "0102.msgpack.zst -1 sha256:0102"},
}

func describe(format Format, text io.Reader) (string, Info, error) {
	var files []string
	info, err := Parse(format, open(text), func(f *File) {
		line := fmt.Sprintf("%s %d", f.Name, f.Size)
		for algorithm, sum := range f.Sums {
			if len(sum) > 0 {
				line += fmt.Sprintf(" %s:%s", Algorithm(algorithm), sum)
			}
		}
		files = append(files, line)
	})
	return strings.Join(files, "; "), info, err
}

func TestEachFormatNamesItsFiles(t *testing.T) {
	for _, s := range samples {
		for _, text := range []io.Reader{strings.NewReader(s.text), iotest.OneByteReader(strings.NewReader(s.text))} {
			if got, info, err := describe(s.format, text); got != s.want || err != nil || info.Flaw != nil || !info.Recognized {
				t.Errorf("got %q, %+v, %v; want %q", got, info, err, s.want)
			}
		}
	}
}

func TestAnIndexThatIsCutOffIsUnreadable(t *testing.T) {
	for _, s := range samples {
		var packed strings.Builder
		w := testrepo.Must(xz.WriterConfig{BlockSize: 1001, DictCap: 1 << 16}.NewWriter(&packed))
		testrepo.Must(io.WriteString(w, s.text))
		testrepo.Must(w, w.Close())
		cut := []string{packed.String(), string(testindex.Gzip([]byte(s.text)))}
		if s.format != AptList && s.format != Release && s.format != Pacman { // which may end anywhere
			cut = append(cut, s.text)
		}
		for _, whole := range cut {
			if got, _, err := describe(s.format, strings.NewReader(whole)); got != s.want || err != nil {
				t.Errorf("%.10q gave %q, %v", whole, got, err)
			}
			if _, _, err := describe(s.format, strings.NewReader(whole[:len(whole)-1])); err == nil {
				t.Errorf("%.10q passes without its last byte, for %q", whole, s.want)
			}
		}
	}
}

func sorted(records func(func(Record) bool)) []Record {
	return slices.SortedFunc(records, func(a, b Record) int { return strings.Compare(a.Name, b.Name) })
}

func TestAListIsReadOnlyWhereItsChunksDiffer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size, edited := rapid.IntRange(1, 900).Draw(t, "size"), rapid.IntRange(0, 39).Draw(t, "edited")
		reads := 0
		readInChunks := func(text []byte, earlier *List) *List {
			stored := map[object.ID][]byte{}
			ids := func(yield func(object.ID, error) bool) {
				for chunk := range slices.Chunk(text, size) {
					stored[object.Sum(chunk)] = chunk
					yield(object.Sum(chunk), nil)
				}
			}
			reads = 0
			list := testrepo.Must(ReadChunks(ids, func(id object.ID) ([]byte, error) { reads++; return stored[id], nil }, earlier, unlimited()))
			if whole := testrepo.Must(ReadList(AptList, open(bytes.NewReader(text)), nil)); !slices.Equal(sorted(list.Records()), sorted(whole.Records())) {
				t.Fatal("the chunks name other files than the whole does")
			}
			return list
		}
		text := testindex.Text(1, 40)
		first := readInChunks(text, nil)
		second := readInChunks(bytes.Replace(text, fmt.Appendf(nil, "/lib%d.deb", edited), fmt.Appendf(nil, "/new%d.deb", edited), 1), first)
		added := sorted(second.Without(first.Except(nil)))
		if len(added) != 1 || !testrepo.Must(second.Names(unlimited())).HasStepOf(fmt.Sprintf("new%d.deb", edited)) || (size > 300 && reads > 3) {
			t.Fatalf("got %v, with %d reads", added, reads)
		}
	})
}

func TestAStreamedListSharesWhatItsLastVersionHad(t *testing.T) {
	var earlier *List
	stanzas := bytes.SplitAfter(testindex.Text(1, 6000), stanzaEnd)
	for version := range 30 {
		at := version * 199
		stanzas[at] = [][]byte{nil, fmt.Appendf(nil, "Filename: %d\n\n\n", at), fmt.Appendf(nil, "Filename: %d\r\n\r\n", at)}[version%3]
		text := bytes.Join(stanzas, nil)
		text = text[:len(text)-version%3]
		list := testrepo.Must(ReadList(AptList, open(iotest.HalfReader(bytes.NewReader(text))), earlier))
		var want []string
		testrepo.Must(Parse(AptList, open(bytes.NewReader(text)), func(f *File) { want = append(want, string(f.Name)) }))
		var got []string
		names := testrepo.Must(list.Names(unlimited()))
		for r := range list.Records() {
			if got = append(got, r.Name); !names.Has(FileName(r.Name)) {
				t.Fatalf("version %d lacks the name of %q", version, r.Name)
			}
		}
		fresh := slices.DeleteFunc(slices.Clone(list.parts), func(p *part) bool { return earlier == nil || slices.Contains(earlier.parts, p) })
		if !slices.Equal(got, want) || len(fresh) > 4 || len(list.parts) < 20 {
			t.Fatalf("version %d has %d of %d records, in %d parts of which %d are new", version, len(got), len(want), len(list.parts), len(fresh))
		}
		earlier = list
	}
}

func FuzzParse(f *testing.F) {
	for _, s := range samples {
		f.Add(uint8(s.format), s.text[:min(len(s.text), 2048)])
	}
	f.Fuzz(func(t *testing.T, format uint8, text string) {
		whole, _, _ := describe(Format(format), strings.NewReader(text))
		if inPieces, _, _ := describe(Format(format), iotest.OneByteReader(strings.NewReader(text))); whole != inPieces {
			t.Errorf("got %q at once, and %q in pieces", whole, inPieces)
		}
	})
}

func TestWhatClientsPassOverIsPassedOver(t *testing.T) {
	database, padding := []byte(tarOf("a-1/desc", "%FILENAME%\na\n")), strings.Repeat("\x00", 700)
	for name, c := range map[string]struct {
		format     Format
		text, want string
	}{
		"zeros after gzip":     {Pacman, string(testindex.Gzip(database)) + padding, "a -1"},
		"one zero after gzip":  {AptList, string(testindex.Gzip([]byte("Filename"), []byte(": a\n"))) + "\x00", "a -1"},
		"a long field":         {Pacman, tarOf("a-1/desc", "%LICENSE%\n"+strings.Repeat("x", maxRecord)+"\n\n%FILENAME%\na\n"), "a -1"},
		"zeros after zstd":     {Pacman, string(testindex.Zstd(database)) + padding, "a -1"},
		"its own signature":    {Release, "SHA256:\n 0 1 Release.gpg\n 0 1 a\n", "a 1 sha256:0"},
		"a package with a URL": {Primary, `<m><package><location href="http://example.org/a"/></package></m>`, ""},
	} {
		if got, _, err := describe(c.format, strings.NewReader(c.text)); got != c.want || err != nil {
			t.Errorf("%s gave %q, %v", name, got, err)
		}
	}
}

func TestOnlyWhatAToolWritesForNothingIsBlank(t *testing.T) {
	zeros := func(count int) string { return strings.Repeat("\x00", count) }
	for format, texts := range map[Format]map[string]bool{
		AptList: {"": true, "\n# none\n": true, zeros(9): false, "<html>": false, "Package: a\n": false},
		Release: {"": false, "Suite: s\n": false},
		Pacman:  {zeros(1024): true, zeros(10240): true, "": false, zeros(1500): false, zeros(1 << 20): false},
		Conda:   {"{}": true, `{"info": {}}`: true, "": false, `{"error": 1}`: false},
	} {
		for text, want := range texts {
			if list, err := ReadList(format, open(strings.NewReader(text)), nil); (list.Blank && err == nil) != want || list.Recognized {
				t.Errorf("%s: %.20q gave %+v, %v", format.Tool(), text, list.Info, err)
			}
		}
	}
}
