package workcopy

import (
	"cmp"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/format/manifest"
)

// looksRestored reports whether a scan's edits show signs of a restore or a refill that has left the token, or the lack of one, as it was.
func (c *Copy) looksRestored(rec record, history *cursor, edits *Edits, foreignTimes bool) (bool, error) {
	l, err := readLabel(c.dir)
	if err != nil {
		return false, err
	}
	if l.Folder == "" {
		return false, nil // the record was another folder's: see [Copy.Follow]
	}
	if c.tokenFingerprint(l.Tokens) != l.TokenSeen {
		return false, nil // the token came with the files, and speaks for them
	}
	again, err := c.madeAgain(rec, edits)
	if err != nil {
		return false, err
	}
	if again { // noted, since a publish of listed paths would wipe the signs
		return true, c.relabel(func(l *label) { l.Stale = cmp.Or(l.Stale, unproven) })
	}
	// One older file may be its user's choice, so unchanged files must have been written too.
	if foreignTimes || edits.edits.Load() == edits.changes.Load() {
		return false, nil
	}
	return backdates(history, edits)
}

// The files that stand for the rest: some under each name at the top of the tree.
const (
	witnessesPerName = 16
	maxWitnesses     = 1000
)

// madeAgain reports whether the tree has been emptied and refilled round its token, as by rm -r TREE/* and cp -a OTHER/* TREE.
// Edits leave some file alone. After a refill even the unchanged ones are new, and so are the names at the top that lead to them.
// One of those must be a folder, since rsync and install make any file anew.
func (c *Copy) madeAgain(rec record, edits *Edits) (_ bool, err error) {
	top, beneath, changes := rec.cursor(), rec.cursor(), newQueue(edits)
	defer changes.stop()
	defer func() { err = cmp.Or(top.close(), beneath.close(), changes.err) }()
	witnesses, inFolder := 0, false
	for piece := range top.pages("") {
		for child := range piece.children {
			files := beneath.beneath(child.Name)
			if child.Kind != manifest.Dir {
				files = func(yield func(string, fileState) bool) { yield(child.Name, child.fileState) }
			}
			enough := witnesses + witnessesPerName
			for path, was := range files {
				if was.seen == (fingerprint{}) || changes.seek(path) && !changes.head.fingerprintOnly() {
					continue
				}
				now := fingerprintAt(filepath.Join(c.Tree, path))
				if now == (fingerprint{}) {
					continue
				}
				if now == was.seen || birthTime(filepath.Join(c.Tree, child.Name)) <= was.seen.changed() {
					return false, nil
				}
				inFolder = inFolder || child.Kind == manifest.Dir
				if witnesses++; witnesses == enough {
					break
				}
			}
			if witnesses >= maxWitnesses {
				return inFolder, nil
			}
		}
	}
	return inFolder, nil
}

// tokenFingerprint is zero unless the tree has this one token.
func (c *Copy) tokenFingerprint(t tokens) fingerprint {
	if len(t) != 1 {
		return fingerprint{}
	}
	return fingerprintAt(filepath.Join(c.tokenDir(), t[0]))
}

// fingerprintAt is zero for a path that can't be examined.
func fingerprintAt(path string) fingerprint {
	var st unix.Stat_t
	if err := unix.Lstat(path, &st); err != nil {
		return fingerprint{}
	}
	return fingerprintOf(&st)
}

// backdates reports whether an edit takes a file back to earlier content with an earlier time, as a restore does.
func backdates(recorded *cursor, edits *Edits) (bool, error) {
	for e, err := range edits.all {
		if err != nil {
			return false, err
		}
		if e.Old.Kind != manifest.File || e.fingerprintOnly() || e.seen == (fingerprint{}) {
			continue
		}
		was, modified := recorded.get(e.Path).seen, e.seen.modified()
		// The recorded time may lie in the future. So may that of an older checkout's file, but it is in whole seconds.
		writtenSince := modified >= was.changed() && modified%int64(time.Second) != 0
		if modified < was.modified() && !writtenSince && recorded.departureOf(e.Path, e.New) != neverLeft {
			return true, nil
		}
	}
	return false, nil
}
