package workcopy

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

// movedSample is how many of a record's files are looked for in a tree that may be its own, moved.
const movedSample = 32

// refuseIfMoved is for a tree that has never been used, and would go to the root. It refuses one
// that has the files of a vanished working copy with another prefix.
func refuseIfMoved(o Options, tree string) error {
	copies := filepath.Join(o.StateDir, "copies")
	records, err := fs.Glob(os.DirFS(copies), "*/*/"+recordName)
	if err != nil {
		return err
	}
	for _, record := range records {
		dir := filepath.Join(copies, filepath.Dir(record))
		l, err := readLabel(dir)
		if err != nil { // another tree's damage is no concern of this one
			continue
		}
		former := string(l.Tree)
		ofThisRepository := dir == o.recordDir(former, string(l.Prefix))
		if l.Prefix == "" || !ofThisRepository || exists(former) {
			continue
		}
		lock, err := Lock(context.Background(), filepath.Join(filepath.Dir(dir), "lock"), o.Patience)
		if err != nil {
			return err
		}
		moved := hasRecordedFile(tree, dir)
		_ = lock.Close() // exiting unlocks it too
		if moved {
			return fail.As(fail.ErrUsage, "%q seems to be %q, moved, which had the prefix %q; choose with --prefix, which is . for the root", o.Tree, former, l.Prefix)
		}
	}
	return nil
}

// hasRecordedFile reports whether a tree has one of a record's first files, by path, size and modification time.
func hasRecordedFile(tree, dir string) bool {
	rec, err := readRecord(filepath.Join(dir, recordName))
	if err != nil {
		return false
	}
	defer rec.close()
	entries := rec.cursor()
	defer func() { _ = entries.close() }() // a fault only ends the sample
	sampled := 0
	for path, e := range entries.entries {
		if e.Kind != manifest.File {
			continue
		}
		info, err := os.Lstat(filepath.Join(tree, path))
		if err == nil && uint64(info.Size()) == e.Size && uint64(info.ModTime().UnixNano()) == e.seen[1] {
			return true
		}
		sampled++
		if sampled == movedSample {
			break
		}
	}
	return false
}
