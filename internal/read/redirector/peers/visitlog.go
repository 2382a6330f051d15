package peers

import (
	"bufio"
	"encoding/json"
	"os"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
)

// A visitLog has the last few minutes' writes in two files, so that visits outlast a restart of a lone redirector, or of all.
// Nothing is synced, and a write that fails is dropped: a redirector with peers gets the rest from them.
type visitLog struct {
	path string

	mu     sync.Mutex
	file   *os.File // or nil
	opened time.Time
	closed bool
}

// A logged record's ages count from At.
type logged struct {
	At time.Time `json:"at"`
	record
}

func (l *visitLog) olderPath() string { return l.path + ".old" }

// replay merges the visits that may still last into a ledger.
func (l *visitLog) replay(into *ledger) {
	for _, path := range []string{l.olderPath(), l.path} {
		file, err := os.Open(path)
		if err != nil {
			continue
		}
		for lines := bufio.NewScanner(file); lines.Scan(); {
			var entry logged
			if json.Unmarshal(lines.Bytes(), &entry) != nil {
				continue
			}
			age := time.Since(entry.At)
			if entry.Quiet += age; entry.Stale != nil {
				*entry.Stale += age
			}
			if age >= 0 && entry.Quiet <= visit.Linger {
				into.merge(entry.Key, entry.slot())
			}
		}
		_ = file.Close() // it was only read
	}
}

func (l *visitLog) append(r record) {
	line, _ := json.Marshal(logged{time.Now(), r}) // fails only for a type that it can't write
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.file != nil && time.Since(l.opened) > visit.Linger {
		_ = l.file.Close()
		_ = os.Rename(l.path, l.olderPath())
		l.file = nil
	}
	if l.file == nil && !l.closed {
		l.file, _ = os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		l.opened = time.Now()
	}
	if l.file != nil {
		_, _ = l.file.Write(append([]byte("\n"), line...)) // which also ends a line that was cut short
	}
}

func (l *visitLog) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed = true; l.file != nil {
		_ = l.file.Close()
		l.file = nil
	}
}
