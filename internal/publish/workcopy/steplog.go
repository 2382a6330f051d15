package workcopy

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/manifest"
)

// A path that is as it was before an interrupted checkout may not have been reached, or its user may
// have undone the step. So a checkout logs each path just before it removes or places it.
// A kill may come between the two, so an entry names a witness, which the step itself takes away.
// Those entries aren't synced, and may outlive a step after a power cut: all that they can prove is a conflict.
// A power cut may also keep a step and lose its entry. So only a log that has been sealed is known to be complete.
// A new file or empty folder that is deleted again leaves no other trace, so each batch of them is announced durably first.

// The kinds of entry.
const (
	logRemoved = '-' // its witness is the [folder.identity] of what is removed
	logPlaced  = '+' // its witness is the temporary name of what is placed; a folder with content has none, and is logged once it is made
	logReady   = '?' // as logPlaced, but from an announcement
	logVoid    = ' ' // the step wasn't taken
)

// logSeal ends a complete log. It reads as an entry with no path.
const logSeal = "=/\x00"

// A logEntry is written as its kind, its witness, a slash, its path and a NUL.
type logEntry struct {
	kind          byte
	witness, path string
}

// A stepLog takes entries from any goroutine.
type stepLog struct {
	*os.File
	size          atomic.Int64
	announcements sync.Map // their lengths, by offset
}

func (c *Copy) createStepLog() (*stepLog, error) {
	file, err := os.OpenFile(c.file(stepLogName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	return &stepLog{File: file}, err
}

func (e logEntry) appendTo(text []byte) []byte {
	return fmt.Appendf(text, "%c%s/%s\x00", e.kind, e.witness, e.path)
}

func (l *stepLog) add(text []byte) (start int64, err error) {
	start = l.size.Add(int64(len(text))) - int64(len(text))
	_, err = l.WriteAt(text, start)
	return start, err
}

// announce makes some files' temporary names durable, and then their entries.
func (l *stepLog) announce(root *folder, temps map[string]string) error {
	if err := durable.SyncFileSystem(root.fd); err != nil {
		return err
	}
	var text []byte
	for name, temp := range temps {
		text = logEntry{logReady, temp, name}.appendTo(text)
	}
	start, err := l.add(text)
	l.announcements.Store(start, len(text))
	if err != nil {
		return err
	}
	return l.Sync()
}

// take logs a step, and then does it.
func (l *stepLog) take(e logEntry, step func() error) error {
	start, err := l.add(e.appendTo(nil))
	if err == nil {
		err = step()
	}
	if err != nil {
		_ = voidEntry(l.File, start) // failing that, the path may be a conflict
	}
	return err
}

// seal is for a checkout that stops short, once it takes no more steps. If it fails, the checkout counts as cut off.
func (l *stepLog) seal() {
	for start, length := range l.announcements.Range { // whose witnesses it has removed
		_, _ = l.WriteAt(make([]byte, length.(int)), start.(int64))
	}
	if l.Sync() == nil {
		_, _ = l.WriteAt([]byte(logSeal), l.size.Load())
	}
}

func voidEntry(log *os.File, offset int64) error {
	_, err := log.WriteAt([]byte{logVoid}, offset)
	return err
}

// identity tells a path from any that later takes its name. It is empty if there is none.
func (f *folder) identity(name string) string {
	var st unix.Stat_t
	if unix.Fstatat(f.fd, name, &st, unix.AT_SYMLINK_NOFOLLOW) != nil {
		return ""
	}
	return fmt.Sprint(st.Ino, st.Ctim.Nano())
}

// untaken reports whether an entry's witness is still there.
func (e logEntry) untaken(root *folder) (bool, error) {
	dir, err := root.parentOf(e.path)
	if err != nil {
		return false, err
	}
	defer dir.release()
	if e.kind != logRemoved {
		return dir.identity(e.witness) != "", nil
	}
	return dir.identity(path.Base(e.path)) == e.witness, nil
}

// readStepLog adds the paths of the steps that were taken to two sets, and voids the other entries,
// whose witnesses may then go. The folders above a placed path count as placed.
func (c *Copy) readStepLog(root *folder, removed, placed *Edits) (sealed bool, _ error) {
	file, err := os.OpenFile(c.file(stepLogName), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) { // release 0.4.0 kept none
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	last := ""
	var end int64
	for entries := bufio.NewReader(file); ; {
		text, err := entries.ReadString(0)
		if errors.Is(err, io.EOF) {
			return sealed, file.Sync()
		} else if err != nil {
			return false, err
		}
		sealed = text == logSeal
		start := end
		end += int64(len(text))
		e := logEntry{kind: text[0]}
		e.witness, e.path, _ = strings.Cut(strings.TrimSuffix(text[1:], "\x00"), "/")
		if e.kind == logVoid || e.path == "" { // an entry that was never written leaves NULs
			continue
		}
		untaken, err := e.untaken(root)
		switch {
		case err != nil:
		case untaken:
			err = voidEntry(file, start)
		case e.kind == logRemoved:
			err = removed.Add(manifest.Change{Path: e.path})
		case e.kind == logPlaced, e.kind == logReady:
			for p := e.path; err == nil && p != path.Dir(p) && !manifest.Within(last, p); p = path.Dir(p) {
				err = placed.Add(manifest.Change{Path: p})
			}
			last = e.path
		}
		if err != nil {
			return false, err
		}
	}
}
