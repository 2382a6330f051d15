package workcopy

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"

	"github.com/harborline/slipway/internal/manifest"
)

// A path that is as it was before an interrupted checkout may not have been reached, or its user may
// have undone the step. So a checkout logs each file or symlink that it has removed or placed.
// The log isn't synced, and may outlive a step after a power cut: all that it can prove is a conflict.

// An entry of the log is one of these, a path and a NUL.
const (
	logRemoved = '-'
	logPlaced  = '+'
)

// A stepLog takes entries from any goroutine.
type stepLog struct{ *os.File }

func (c *Copy) createStepLog() (stepLog, error) {
	file, err := os.OpenFile(c.file(stepLogName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
	return stepLog{file}, err
}

func (l stepLog) add(kind byte, path string) error {
	_, err := l.WriteString(string(kind) + path + "\x00")
	return err
}

// readStepLog adds the logged paths to two sets. The folders above a placed path count as placed.
func (c *Copy) readStepLog(removed, placed *Edits) error {
	file, err := os.Open(c.file(stepLogName))
	if errors.Is(err, fs.ErrNotExist) { // release 0.4.0 kept none
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	last := ""
	for entries := bufio.NewReader(file); ; {
		entry, err := entries.ReadString(0)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch entry[0] {
		case logRemoved:
			err = removed.Add(manifest.Change{Path: entry[1 : len(entry)-1]})
		case logPlaced:
			name := entry[1 : len(entry)-1]
			for p := name; err == nil && p != path.Dir(p) && !manifest.Within(last, p); p = path.Dir(p) {
				err = placed.Add(manifest.Change{Path: p})
			}
			last = name
		}
		if err != nil {
			return err
		}
	}
}
