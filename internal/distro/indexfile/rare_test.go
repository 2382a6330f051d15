package indexfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// rareFiles were made from one database by bsdtar's filters, and by lzip, lzop -1, lzop -9 --crc32, compress -b 10 and four of lrzip's methods.
func rareFiles() map[string][]byte {
	files := map[string][]byte{}
	for _, name := range testrepo.Must(filepath.Glob("testdata/pacman/*")) {
		files[filepath.Base(name)] = testrepo.Must(os.ReadFile(name))
	}
	return files
}

func namesInDatabase(file []byte) (names []string, _ error) {
	_, err := Parse(Pacman, open(bytes.NewReader(file)), func(f *File) { names = append(names, fmt.Sprintf("%s %d", f.Name, f.Size)) })
	return names, err
}

func TestADatabaseIsReadInTheCompressionsThatOnlyPacmanHas(t *testing.T) {
	var want []string
	for i := 100; i < 400; i++ {
		want = append(want, fmt.Sprintf("p%d-1-any.pkg.tar.zst %d", i, i*i))
	}
	for name, file := range rareFiles() {
		if got, err := namesInDatabase(file); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s gave %d names: %v", name, len(got), err)
		}
		if _, err := io.ReadAll(open(bytes.NewReader(file))); !errors.Is(err, ErrCompression) {
			t.Errorf("%s, for another tool: got %v", name, err)
		}
		if strings.HasSuffix(name, ".Z") || strings.HasPrefix(name, "padded") { // which has no checksum, or may be cut harmlessly
			continue
		}
		for at := 100; at < len(file)-20; at += len(file) / 9 {
			changed := slices.Clone(file)
			changed[at]++
			for how, damaged := range map[string][]byte{"cut": file[:at], "changed": changed} {
				if got, err := namesInDatabase(damaged); err == nil && !slices.Equal(got, want) {
					t.Errorf("%s, %s at %d, passed with %d names", name, how, at, len(got))
				}
			}
		}
	}
}

// FuzzRareCompressions holds that any file ends, with no panic.
func FuzzRareCompressions(f *testing.F) {
	for _, file := range rareFiles() {
		f.Add(file[:1000])
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		plain := open(bytes.NewReader(file))
		plain.openAsPacman()
		if _, err := io.CopyN(io.Discard, plain, 1<<20); strings.Contains(fmt.Sprint(err), "runtime error") {
			t.Fatal(err)
		}
	})
}
