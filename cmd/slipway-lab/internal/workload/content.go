package workload

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/internal/base/pathlist"
)

// The run's folder holds an index, the packages in pool that it names, and the
// files in shared/files, of which there are several working copies.
const (
	indexPath = "index"
	poolDir   = "pool"
	sharedDir = "shared"
	editedDir = "files"

	packages    = 12
	editedFiles = 12
	// keptFiles of them are never deleted, so that no folder comes or goes.
	keptFiles = 4
)

// tree holds files' bytes by path. Nil bytes are a deletion.
type tree map[string][]byte

func (t tree) digests() history.Files {
	files := history.Files{}
	for path, content := range t {
		files[path] = ""
		if content != nil {
			files[path] = history.Digest(content)
		}
	}
	return files
}

// tar returns the files as an archive, and the flags for the deletions.
func (t tree) tar() (archive []byte, flags []string) {
	var buffer bytes.Buffer
	w := tar.NewWriter(&buffer) // writing to memory can't fail
	for _, path := range slices.Sorted(maps.Keys(t)) {
		if t[path] == nil {
			flags = append(flags, "--delete", path)
			continue
		}
		_ = w.WriteHeader(&tar.Header{Name: path, Mode: 0o644, Size: int64(len(t[path]))})
		_, _ = w.Write(t[path])
	}
	_ = w.Close()
	return buffer.Bytes(), flags
}

// readTree returns the files beneath dir, as if dir were the folder under.
func readTree(dir, under string) (history.Files, error) {
	files := history.Files{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if path == pathlist.TokenDir {
			return fs.SkipDir
		}
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(dir, path))
		files[filepath.Join(under, path)] = history.Digest(content)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return files, err
}

// content is mostly small, and sometimes several chunks. A third of it is drawn
// from a few kinds, so that objects come back at about the time that they expire.
func (a *actor) content() []byte {
	r := a.Rand
	if a.IntN(3) == 0 {
		r = Choices(a.Recorder.Seed, fmt.Sprint("recurring ", a.IntN(16)))
	}
	size := 16 + r.IntN(8<<10)
	if r.IntN(10) == 0 {
		size = 200<<10 + r.IntN(300<<10)
	}
	return noise(r, size)
}

// makeIndex gives each package a line, and a description that follows from its
// name, so that the index has several chunks and a publish replaces some.
func makeIndex(names []string) (index []byte) {
	for _, name := range names {
		index = fmt.Appendln(index, name)
		for r, end := Choices(0, name), len(index)+4<<10; len(index) < end; {
			index = fmt.Appendf(index, " %x %d\n", r.Uint64(), r.Uint32())
		}
	}
	return index
}

func parseIndex(index []byte) (names []string) {
	for line := range strings.Lines(string(index)) {
		if strings.HasPrefix(line, poolDir+"/") {
			names = append(names, strings.TrimSuffix(line, "\n"))
		}
	}
	return names
}

func (a *actor) packageName() string { return fmt.Sprintf("%s/%d.pkg", poolDir, a.serial.Add(1)) }

func editedPath(number int) string { return fmt.Sprintf("%s/%s/%d", sharedDir, editedDir, number) }

func (a *actor) firstTree() tree {
	t := tree{catalogPath: new(catalog).text()}
	var names []string
	for i := range packages {
		names = append(names, a.packageName())
		t[names[i]] = a.content()
	}
	t[indexPath] = makeIndex(names)
	for i := range editedFiles {
		t[editedPath(i)] = a.content()
	}
	maps.Copy(t, new(packageList).files()) // so that every edit has a base
	return t
}
