package publish

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// makeTar takes members written as "dir/", "file=content", "link->target" and
// "hardlink=>target".
func makeTar(t testing.TB, members ...string) []byte {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for _, m := range members {
		h, content := tar.Header{Name: m, Mode: 0o644, Typeflag: tar.TypeDir}, ""
		if name, target, ok := strings.Cut(m, "=>"); ok && !strings.Contains(name, "=") {
			h.Name, h.Linkname, h.Typeflag = name, target, tar.TypeLink
		} else if name, target, ok := strings.Cut(m, "->"); ok && !strings.Contains(name, "=") {
			h.Name, h.Linkname, h.Typeflag = name, target, tar.TypeSymlink
		} else if name, text, ok := strings.Cut(m, "="); ok {
			h.Name, content, h.Size, h.Typeflag = name, text, int64(len(text)), tar.TypeReg
		}
		if err := w.WriteHeader(&h); err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(w, content)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func show(e manifest.Entry) string {
	return fmt.Sprintf("%s %v %.12s %s", e.Kind, e.Exec, e.Sum, e.Target)
}

func file(content string) string {
	return show(manifest.Entry{Kind: manifest.File, Sum: object.Sum([]byte(content))})
}

func symlink(target string) string {
	return show(manifest.Entry{Kind: manifest.Symlink, Target: target})
}

var dir = show(manifest.Entry{Kind: manifest.Dir})

func unpackInto(edits *workcopy.Edits, scratch string, source io.Reader) error {
	p := &Publisher{StateDir: scratch}
	a, err := p.openArchive(context.Background(), source)
	if err != nil {
		return err
	}
	defer a.close()
	return p.unpack(context.Background(), a, discard, edits)
}

func unpack(t testing.TB, scratch string, archive []byte) (map[string]string, error) {
	edits := workcopy.NewEdits(scratch)
	defer edits.Close()
	if err := unpackInto(edits, scratch, bytes.NewReader(archive)); err != nil {
		return nil, err
	}
	got, previous := map[string]string{}, ""
	for c, err := range edits.Changes("") {
		if err = errors.Join(err, manifest.CheckPath(c.Path)); err != nil || manifest.ComparePaths(previous, c.Path) >= 0 {
			t.Fatalf("%q after %q: %v", c.Path, previous, err)
		}
		got[c.Path], previous = show(c.New), c.Path
	}
	return got, nil
}

func TestTarMembers(t *testing.T) {
	long, large := strings.Repeat("n", 255)+"/"+strings.Repeat("é", 100), strings.Repeat("0123456789", blockSize/4)
	got, err := unpack(t, t.TempDir(), makeTar(t,
		"./", "./z=old", "a.b=1", "./a/b/c=2", "a/", "first=>./z", "z=new", "second=>z", "z=>z", "third=>first",
		"big="+large, "block="+large[:blockSize], long+"=3", "\xff\n=", "s->../out", "t=>s"))
	want := map[string]string{
		"z": file("new"), "a.b": file("1"), "a": dir, "a/b/c": file("2"), "first": file("old"), "second": file("new"), "third": file("old"),
		"big": file(large), "block": file(large[:blockSize]), long: file("3"), "\xff\n": file(""), "s": symlink("../out"), "t": symlink("../out"),
	}
	if diff := cmp.Diff(want, got); err != nil || diff != "" {
		t.Error(err, diff)
	}
}

func TestTarAgreesWithUnpackingInOrder(t *testing.T) {
	scratch := t.TempDir()
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var members []string
		want := map[string]string{}
		name := func() string { return []string{"a", "a.b", "b/c", "b/d", "e"}[random.IntN(5)] }
		for i := range random.IntN(maxLinkDepth + 2) {
			if path, target := name(), name(); want[target] != "" {
				members, want[path] = append(members, path+"=>"+target), want[target]
			} else {
				members, want[path] = append(members, fmt.Sprintf("%s=%d", path, i)), file(fmt.Sprint(i))
			}
		}
		if got, err := unpack(t, scratch, makeTar(t, members...)); err != nil || !maps.Equal(got, want) {
			t.Fatalf("%q: got %v, %v", members, got, err)
		}
	}
}

func TestTarCutAnywhereIsRefused(t *testing.T) {
	whole := makeTar(t, "a=1", "empty=", strings.Repeat("long", 50)+"="+strings.Repeat("x", 1024), "d/")
	for end := 0; end < len(whole); end += 128 {
		if _, err := unpack(t, t.TempDir(), whole[:end]); !errors.Is(err, errCutOff) {
			t.Errorf("cut at %d of %d: %v", end, len(whole), err)
		}
	}
	large := makeTar(t, "big="+strings.Repeat("x", 3*blockSize))
	if _, err := unpack(t, t.TempDir(), large[:2*blockSize]); !errors.Is(err, errCutOff) || !strings.Contains(err.Error(), `"big"`) {
		t.Errorf("cut in a large file: %v", err)
	}
}

func TestTarRefusalsNameTheMember(t *testing.T) {
	header := func(h tar.Header) []byte { return append(headerBlock(t, h), make([]byte, 2*tarBlock)...) }
	for want, archive := range map[string][]byte{
		`"../x" leaves the tree`:                       makeTar(t, "../x=1"),
		`"/etc/x" leaves the tree`:                     makeTar(t, "/etc/x=1"),
		`"s/x" lies beneath "s", which is a symlink`:   makeTar(t, "s->/etc", "s/x=1"),
		`"f/x" lies beneath "f", which is a file`:      makeTar(t, "f/x=1", "f=1"),
		`hard link: "../x" leaves`:                     makeTar(t, "l=>../x"),
		`"l" is a hard link to "f", which is no earli`: makeTar(t, "l=>f", "f=1"),
		`"l" is a hard link to "d"`:                    makeTar(t, "d/", "l=>d"),
		`name of 256 bytes`:                            makeTar(t, strings.Repeat("n", 256)+"=1"),
		`"s": a symlink's target`:                      makeTar(t, "s->"),
		`stands for the root`:                          makeTar(t, ".=1"),
		`data after its end`:                           append(makeTar(t, "a=1"), makeTar(t, "b=1")...),
		`"p": is a pipe`:                               header(tar.Header{Name: "p", Typeflag: tar.TypeFifo}),
		`"null": is a device`:                          header(tar.Header{Name: "null", Typeflag: tar.TypeChar}),
		`"huge": holds 1099511627777 bytes`:            header(tar.Header{Name: "huge", Typeflag: tar.TypeReg, Size: 1<<40 + 1}),
		`gzip`:                                         []byte("\x1f\x8b\x08\x00\x00"),
		`its start; if it is compressed`:               append([]byte("LZIP"), make([]byte, 600)...),
		`invalid tar header at its start`:              bytes.Repeat([]byte("text"), 200),
	} {
		if _, err := unpack(t, t.TempDir(), archive); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestAFirstNameMayLookCompressed(t *testing.T) {
	const name = "\x28\xb5\x2f\xfd"
	got, err := unpack(t, t.TempDir(), append(headerBlock(t, tar.Header{Name: name, Format: tar.FormatGNU}), make([]byte, 2*tarBlock)...))
	if err != nil || got[name] != file("") {
		t.Errorf("got %q, %v", got, err)
	}
}

// Old archives mark a directory only by its slash, and tar programs honour that.
func TestAnEmptyFileWithASlashIsADirectory(t *testing.T) {
	archive := makeTar(t, "d/")
	archive[156] = tar.TypeReg
	copy(archive[148:], "        ")
	copy(archive[148:], fmt.Sprintf("%06o\x00", byteSum(archive[:tarBlock])))
	if got, err := unpack(t, t.TempDir(), archive); err != nil || got["d"] != dir {
		t.Errorf("got %q, %v", got, err)
	}
}

func FuzzTar(f *testing.F) {
	f.Add(makeTar(f, "./", "a/b=1", "c=>a/b", "d=>c", "s->a", strings.Repeat("n", 120)+"=2"))
	scratch := f.TempDir()
	f.Fuzz(func(t *testing.T, archive []byte) {
		got, _ := unpack(t, scratch, archive)
		for path := range got {
			for other, kind := range got {
				if other != path && manifest.Within(path, other) && kind != dir {
					t.Fatalf("%q leads through %q", path, other)
				}
			}
		}
	})
}
