package peers

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/read/redirector/visit"
)

// Flushes come syncsASecond times at most, or syncBurst at once. Each holds up a thread, and more would slow a crowd's packages.
const (
	syncsASecond = 50
	syncBurst    = 100
)

// A visitLog has the last few minutes' writes in two files, so that visits outlast a restart of a lone redirector, or of all.
// A write that fails is dropped, so that a full disk stops no reader.
type visitLog struct {
	path string

	mu     sync.Mutex
	file   *os.File // or nil
	opened time.Time
	// retired are the files before it, until they have been synced.
	retired []*os.File
	// listed is the last file whose name has been synced.
	listed *os.File
	closed bool
	// doubted is when the log was last known to have missed a write, or may have.
	doubted time.Time
	// written counts the writes, of which the first synced are on the disk.
	written, synced uint64
	syncing         sync.Mutex
	// due is when the next flush may begin.
	due  time.Time
	pace *rate.Limiter
}

func newVisitLog(path string) *visitLog {
	return &visitLog{path: path, pace: rate.NewLimiter(syncsASecond, syncBurst)}
}

// A logged record's ages count from At.
type logged struct {
	At time.Time `json:"at"`
	record
}

func (l *visitLog) olderPath() string { return l.path + ".old" }

// wholePath is that of an empty file, which says between a stop and the next start that the log has missed nothing.
func (l *visitLog) wholePath() string { return l.path + ".whole" }

// replay merges the visits that may still last into a ledger.
func (l *visitLog) replay(into *ledger) {
	isWhole := os.Remove(l.wholePath()) == nil && durable.SyncDir(filepath.Dir(l.path)) == nil
	for _, path := range []string{l.olderPath(), l.path} {
		file, err := os.Open(path)
		if err != nil {
			continue
		}
		lines := bufio.NewScanner(file)
		for lines.Buffer(nil, 2*maxMessage); lines.Scan(); {
			var entry logged
			if json.Unmarshal(lines.Bytes(), &entry) != nil {
				continue
			}
			entry.Quiet += max(time.Since(entry.At), 0) // a clock may start behind
			if s := entry.slot(); entry.Quiet <= visit.MaxStale {
				if !isWhole {
					s.visit, l.doubted = s.visit.Restored(), time.Now()
				}
				into.merge(entry.Key, s)
			}
		}
		_ = file.Close() // it was only read
	}
}

// append logs a write. It reports whether that has begun a new file, and so dropped the one before the last.
func (l *visitLog) append(r record) (turned bool) {
	line, _ := json.Marshal(logged{time.Now(), r}) // fails only for a type that it can't write
	l.mu.Lock()
	defer l.mu.Unlock()
	if turned = l.file != nil && time.Since(l.opened) > visit.Linger; turned {
		_ = os.Rename(l.path, l.olderPath())
		l.retired, l.file = append(l.retired, l.file), nil
		go l.sync()
	}
	if l.file == nil && !l.closed {
		l.file, _ = os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		l.opened = time.Now()
	}
	if _, err := l.file.Write(append([]byte("\n"), line...)); err != nil { // which also ends a line that was cut short
		l.doubted = time.Now()
	}
	l.written++
	return turned
}

// sync returns once every earlier write is on the disk. Calls that wait together share one flush.
func (l *visitLog) sync() {
	l.mu.Lock()
	if now := time.Now(); !now.Before(l.due) {
		l.due = now.Add(l.pace.ReserveN(now, 1).DelayFrom(now))
	}
	wanted, due := l.written, l.due
	l.mu.Unlock()
	time.Sleep(time.Until(due))
	l.syncing.Lock()
	defer l.syncing.Unlock()
	if l.synced >= wanted {
		return
	}
	l.mu.Lock()
	file, retired, written := l.file, l.retired, l.written
	l.retired = nil
	l.mu.Unlock()
	err := file.Sync()
	for _, old := range retired {
		err = errors.Join(err, old.Sync(), old.Close())
	}
	if l.listed != file {
		err = errors.Join(err, durable.SyncDir(filepath.Dir(l.path)))
	}
	l.listed, l.synced = file, written
	if err != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.doubted = time.Now()
	}
}

// close marks the log as whole, unless changes are still on their way or a visit that may last has missed one.
func (l *visitLog) close(pending bool) {
	l.sync()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !pending && time.Since(l.doubted) > visit.MaxStale {
		_ = durable.WriteFile(l.wholePath(), nil, 0o600) // without it the next start is only more careful
	}
	if l.closed = true; l.file != nil {
		_ = l.file.Close()
		l.file = nil
	}
}
