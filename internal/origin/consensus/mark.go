package consensus

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/origin/consensus/replica"
)

const (
	markFormat = "slipway mark 3" // a storedMark, as JSON
	// renewMarkEvery is how much of [replica.MarkLifetime] a crash may cost.
	renewMarkEvery = 5 * time.Second
)

// A markFile keeps a [replica.Mark] in memory-backed storage, where it outlives
// the process but can't be rolled back with the disk. It is never synced, and
// absence is always safe: what must never happen is that a stale mark stays. So a
// node has one mark on a machine, whichever folder it is started on.
type markFile struct {
	path  string
	place place
	// sealDir is in memory, even if the mark is not.
	sealDir string
	lock    *flock.Flock

	mu      sync.Mutex
	current *replica.Mark // the mark that was set last, if any
	seal    seal          // its seal
	voided  []uint32      // lineages
}

type storedMark struct {
	replica.Mark
	// MachineBoot is the kernel's boot id. With it a mark ends at a reboot even
	// if its directory is on a disk, and may have been rolled back with the log.
	MachineBoot string  `json:"machine_boot"`
	Seal        seal    `json:"seal"`
	Renewed     instant `json:"renewed"`
}

// An instant is a reading of two clocks, in nanoseconds. The wall clock can be set
// back, and the monotonic one stands still while the machine sleeps.
type instant struct {
	Wall      int64 `json:"wall"`
	Monotonic int64 `json:"monotonic"`
}

// monotonicZero is when the machine's monotonic clock began, which all processes agree on.
var monotonicZero = func() time.Time {
	var monotonic unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic) // it fails only for an unknown clock
	return time.Now().Add(-time.Duration(monotonic.Nano()))
}()

func now() instant {
	return instant{Wall: time.Now().UnixNano(), Monotonic: int64(time.Since(monotonicZero))}
}

// lapsed reports whether either clock has moved by more than a mark's lifetime since it was renewed.
func (s storedMark) lapsed(at instant) bool {
	outlived := func(from, to int64) bool { return time.Duration(to-from).Abs() > replica.MarkLifetime }
	if s.Renewed == (instant{}) { // 0.5.0 wrote it, at its last write to the log
		return outlived(s.Seal.Changed, at.Wall)
	}
	return outlived(s.Renewed.Wall, at.Wall) || outlived(s.Renewed.Monotonic, at.Monotonic)
}

// A seal tells a mark from a copy that was put back in its place. It is an empty file
// that lasts only until the mark is next set, and whose change time no copy keeps.
// It is in memory, since a volume's snapshot would keep that too.
type seal struct {
	Name    string `json:"name"`    // beside the mark, unless it is a whole path
	Changed int64  `json:"changed"` // in Unix nanoseconds
}

func readSeal(path string) (seal, error) {
	var info unix.Stat_t
	err := unix.Lstat(path, &info)
	return seal{Name: path, Changed: info.Ctim.Nano()}, err
}

// openMark finds and locks a node's mark.
func openMark(cfg Config) (*markFile, error) {
	dir, err := durable.MarkDir(cfg.MarkDir)
	if err != nil {
		return nil, err
	}
	here := thisMachine()
	if here.MarkDir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	cluster := sha256.Sum256([]byte(cfg.Cluster))
	path := filepath.Join(dir, fmt.Sprintf("node%d.%x.mark", cfg.ID, cluster[:12]))
	sealDir := here.MarkDir
	if !durable.InMemory(dir) {
		sealDir = durable.DefaultMarkDir()
	}
	m := &markFile{path: path, place: here, sealDir: sealDir, lock: flock.New(path + ".lock")}
	locked, err := m.lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !locked {
		return nil, fmt.Errorf("node %d of %s is already running on this machine", cfg.ID, cfg.Cluster)
	}
	return m, nil
}

// check compares the mark with the disk. Unless they match, and the disk last ran
// here, the mark is of no more use as a proof.
func (m *markFile) check(disk replica.Image, ranHere bool) (_ replica.Evidence, found bool, _ error) {
	mark, found := m.read()
	if !found {
		return replica.Evidence{}, false, m.erase()
	}
	mark.Void = mark.Void || !ranHere
	evidence, keep := mark.Check(disk)
	evidence.Disputed = evidence.Disputed || !ranHere
	err := m.set(keep)
	m.removeStraySeals()
	return evidence, true, err
}

// read takes a mark that it can't read for none.
func (m *markFile) read() (mark replica.Mark, found bool) {
	data, _ := os.ReadFile(m.path)
	format, rest, _ := cutRecord(data)
	body, _, _ := cutRecord(rest)
	var stored storedMark
	if string(format) != markFormat || json.Unmarshal(body, &stored) != nil || stored.MachineBoot != m.place.Boot {
		return mark, false
	}
	actual, _ := readSeal(m.beside(stored.Seal.Name)) // one that is missing has no time
	stored.Void = stored.Void || actual.Changed != stored.Seal.Changed || stored.lapsed(now())
	return stored.Mark, true
}

// set replaces the mark, or failing that erases it.
func (m *markFile) set(mark replica.Mark) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.current = &mark
	return m.store()
}

// void ends the proof of a lineage's marks, now and later.
func (m *markFile) void(lineage replica.Lineage) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.voided = append(m.voided, lineage.ID)
	if m.current == nil {
		return nil
	}
	return m.store()
}

// keepRenewing keeps the mark from lapsing until ctx ends.
func (m *markFile) keepRenewing(ctx context.Context) {
	for delay.For(ctx, renewMarkEvery) {
		m.mu.Lock()
		if m.current != nil {
			_ = m.store() // a mark that can be neither renewed nor erased is still true
		}
		m.mu.Unlock()
	}
}

// store needs mu.
func (m *markFile) store() error {
	previous := m.seal
	if m.write(*m.current) != nil {
		return m.erase()
	}
	if previous.Name != "" {
		_ = os.Remove(m.beside(previous.Name)) // the next start clears strays
	}
	return nil
}

// write keeps no file open, since the mark or its directory may be deleted at any time.
func (m *markFile) write(mark replica.Mark) error {
	for _, dir := range []string{filepath.Dir(m.path), m.sealDir} {
		if _, err := durable.MarkDir(dir); err != nil {
			return err
		}
	}
	mark.Void = mark.Void || !durable.InMemory(m.sealDir) || slices.Contains(m.voided, mark.Lineage.ID)
	empty, err := os.CreateTemp(m.sealDir, m.sealPattern())
	if err != nil {
		return err
	}
	if err := empty.Close(); err != nil {
		return err
	}
	if m.seal, err = readSeal(empty.Name()); err != nil {
		return err
	}
	body, err := json.Marshal(storedMark{Mark: mark, MachineBoot: m.place.Boot, Seal: m.seal, Renewed: now()})
	if err != nil {
		return err
	}
	file, err := os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(appendText(appendText(nil, markFormat), string(body)))
	return errors.Join(err, file.Close())
}

func (m *markFile) erase() error {
	m.seal = seal{}
	m.removeStraySeals()
	return removeIfPresent(m.path)
}

// removeStraySeals removes all of this mark's but the current one, such as a crash leaves, and any that are of marks long lapsed.
func (m *markFile) removeStraySeals() {
	names, _ := fs.Glob(os.DirFS(m.sealDir), "node*.seal*") // only a bad pattern fails
	for _, name := range names {
		found, _ := readSeal(filepath.Join(m.sealDir, name))
		own, _ := filepath.Match(m.sealPattern(), name)
		if found.Name != m.seal.Name && (own || time.Duration(m.seal.Changed-found.Changed) > 10*replica.MarkLifetime) {
			_ = os.Remove(found.Name) // no valid mark names it
		}
	}
}

func (m *markFile) sealPattern() string {
	folder := sha256.Sum256([]byte(m.place.MarkDir))
	return fmt.Sprintf("%s.seal%x.*", filepath.Base(m.path), folder[:8])
}

func (m *markFile) beside(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(filepath.Dir(m.path), name)
}

func (m *markFile) close() error { return m.lock.Unlock() }

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
