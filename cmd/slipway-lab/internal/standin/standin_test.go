package standin

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var small = State{Seed: 1, Files: 600, Bytes: 2e6, IndexSize: 50e3}

func TestShapeAtATenthOfFullScale(t *testing.T) {
	var sizes, texts []int64
	var total int64
	paths, flat := map[string]bool{}, 0
	for f := range (State{Seed: 2, Files: 200_000, Bytes: 2e9}).Tree().All() {
		sizes, total, paths[f.Path] = append(sizes, f.Size), total+f.Size, true
		if f.text {
			texts = append(texts, f.Size)
		}
		if strings.HasPrefix(f.Path, "by-name/") {
			flat++
		}
	}
	slices.Sort(sizes)
	slices.Sort(texts)
	var largest int64
	for _, size := range sizes[len(sizes)*99/100:] {
		largest += size
	}
	median := texts[len(texts)/2]
	if len(paths) != len(sizes) || len(paths)/100 != 1999 && len(paths)/100 != 2000 || flat != 10_000 ||
		total < 1.8e9 || total > 2.2e9 || largest < total/2 || median < 950 || median > 1050 {
		t.Errorf("%d files under %d names, %d flat; %d bytes, %d in the largest 1%%; median text %d", len(sizes), len(paths), flat, total, largest, median)
	}
}

func TestChangesLeadToTheTreeThatTheStateNames(t *testing.T) {
	dir, state := t.TempDir(), small
	if err := WriteDir(t.Context(), dir, state.Tree().All()); err != nil {
		t.Fatal(err)
	}
	for _, kind := range []Kind{Small, Routine, Small, Small} {
		change := state.Next(kind)
		if kind == Small && (len(change.Files()) < 38 || change.Size() > 1e6) || kind == Routine && change.Size() != 10e6 {
			t.Errorf("a %s change has %d files and %d bytes", kind, len(change.Files()), change.Size())
		}
		before := strings.Split(string(state.Tree().Index().Bytes()), "\n")
		after := strings.Split(string(change.After.Tree().Index().Bytes()), "\n")
		if edited := slices.DeleteFunc(after, func(line string) bool { return slices.Contains(before, line) }); len(edited) != 1+packagesPerChange {
			t.Errorf("a %s change edited these lines of the index: %q", kind, edited)
		}
		if err := WriteDir(t.Context(), dir, slices.Values(change.Files())); err != nil {
			t.Fatal(err)
		}
		state = change.After
	}
	if _, err := CheckDir(t.Context(), dir); err != nil {
		t.Error(err)
	}
	if size := state.Next(Large).Size(); size != 1e9 {
		t.Errorf("a large change has %d bytes", size)
	}
	for _, spoiled := range []string{"extra", IndexPath} {
		if err := os.WriteFile(filepath.Join(dir, spoiled), []byte("x"), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := CheckDir(t.Context(), dir); err == nil || spoiled == IndexPath && !strings.Contains(err.Error(), spoiled) {
			t.Errorf("with a wrong %s: %v", spoiled, err)
		}
	}
}

func TestTarAndRangesAgree(t *testing.T) {
	var stream bytes.Buffer
	if err := WriteTar(t.Context(), &stream, small.Tree().All()); err != nil {
		t.Fatal(err)
	}
	archive := tar.NewReader(&stream)
	for f := range small.Tree().All() {
		header, err := archive.Next()
		if err != nil {
			t.Fatal(err)
		}
		content, _ := io.ReadAll(archive)
		if header.Name != f.Path || header.Linkname != f.Target || !bytes.Equal(content[f.Size/3:], f.Range(f.Size/3, f.Size-f.Size/3)) {
			t.Fatalf("%s differs from %s", header.Name, f.Path)
		}
	}
	if _, err := archive.Next(); !errors.Is(err, io.EOF) {
		t.Errorf("after the last file: %v", err)
	}
}

func FuzzParseState(f *testing.F) {
	f.Add([]byte(small.String() + "more"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if state, err := ParseState(text); err == nil {
			if again, err := ParseState([]byte(state.String())); err != nil || again != state {
				t.Errorf("%v reads back as %v, %v", state, again, err)
			}
		}
	})
}
