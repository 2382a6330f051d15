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

func TestADatabaseWhoseTarHasNoEndIsCutOff(t *testing.T) {
	plain := open(bytes.NewReader(rareFiles()["core.db.lz"]))
	plain.openAsPacman()
	whole := testrepo.Must(io.ReadAll(plain))
	for size := 4 * tarBlock; size < 8*tarBlock; size += tarBlock / 4 {
		if names, err := namesInDatabase(whole[:size]); err == nil {
			t.Errorf("%d bytes passed, with %d names", size, len(names))
		}
	}
}

func TestAChangeToAHeaderOrATrailerIsNoticed(t *testing.T) {
	files := rareFiles()
	for _, name := range []string{"core.db.xz", "core.db.lz4"} { // by lz4 -BX --content-size
		files[name] = testrepo.Must(os.ReadFile("testdata/framed/" + name))
		testrepo.Must(namesInDatabase(files[name]))
	}
	for name, places := range map[string][][2]int{"core.db.lz": {{-20, 0}}, "best.db.lzo": {{9, 38}}, "core.db.xz": {{6, 24}, {-32, 0}}, "core.db.lz4": {{4, 15}, {-12, 0}}} {
		for _, place := range places {
			for at := place[0]; at < place[1]; at++ {
				changed := slices.Clone(files[name])
				changed[(at+len(changed))%len(changed)] ^= 4
				if _, err := namesInDatabase(changed); err == nil {
					t.Errorf("%s passed with a change at %d", name, at)
				}
			}
		}
	}
}
