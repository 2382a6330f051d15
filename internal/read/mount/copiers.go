package mount

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
)

// copiers keeps the symlink latest at one version for each process of a program that copies trees.
//
// An rsync daemon forks a process for each connection. One that can chroot into
// its module resolves latest once. One that can't, in some releases, opens the
// module's path again for every file: it would list one version, send files from
// later ones, and report success.
//
// Other programs aren't treated so, since a web server or a shell outlives many
// versions and must see each of them.
//
// The versions are also on disk, since a copier can outlast a mount.
type copiers struct {
	file string

	mu       sync.Mutex
	versions map[string]uint64 // by process
}

// loadCopiers takes up what earlier mounts on a folder noted in the state folder.
func loadCopiers(stateDir, mountDir string) (*copiers, error) {
	state, err := session.StateDir(stateDir)
	if err != nil {
		return nil, err
	}
	c := &copiers{file: filepath.Join(state, "mounts", object.Sum([]byte(mountDir)).String()[:32]), versions: map[string]uint64{}}
	text, err := os.ReadFile(c.file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// Only a power cut garbles the file, and no copier outlasts that.
	_ = json.NewDecoder(bytes.NewReader(text)).Decode(&c.versions)
	_ = c.save() // takes the room; on a disk that is full already, only copiers are refused
	return c, nil
}

// save writes over the file in place, which works on a disk that has filled since.
func (c *copiers) save() error {
	const room = 64 << 10 // for about a thousand
	text, err := json.Marshal(c.versions)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Dir(c.file), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(c.file, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(append(text, bytes.Repeat([]byte{' '}, max(0, room-len(text)))...))
	return errors.Join(err, file.Close())
}

// isCopier reports whether a program ends with the one walk that it was started for.
func isCopier(name string) bool {
	return strings.HasPrefix(name, "rsync") || slices.Contains([]string{"cp", "scp", "tar", "bsdtar", "cpio", "zip", "diff", "find"}, name)
}

// latest returns the version that latest leads to for the process that asks.
func (c *copiers) latest(pid uint32, newest func() (uint64, error)) (uint64, error) {
	process, name := identify(strconv.FormatUint(uint64(pid), 10))
	if !isCopier(name) {
		return newest()
	}
	c.mu.Lock()
	version, known := c.versions[process]
	c.mu.Unlock()
	if known {
		return version, nil
	}
	version, err := newest()
	if err != nil {
		return 0, err
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetEnded()
	c.versions[process] = version
	if err := c.save(); err != nil {
		delete(c.versions, process)
		return 0, err
	}
	return version, nil
}

// running reports whether any copier that has a version may still be at work.
func (c *copiers) running() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetEnded()
	return len(c.versions) > 0
}

func (c *copiers) forgetEnded() {
	maps.DeleteFunc(c.versions, func(process string, _ uint64) bool { return ended(process) })
}

// ended reports whether no process has this one's id. If a later one has, the record
// merely stays until that has ended too.
func ended(process string) bool {
	pid, _, _ := strings.Cut(process, " ")
	_, err := os.Stat("/proc/" + pid)
	return os.IsNotExist(err)
}

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without /proc there are no copiers
	return strings.TrimSpace(string(id))
})

// identify returns what tells a process from all others that have had its id, and
// its name. /proc/PID/stat is "PID (NAME) STATE ..." with the start time as its 22nd
// field. NAME may hold spaces and brackets. See proc(5).
func identify(pid string) (process, name string) {
	const startedAfterName = 22 - 3
	stat, _ := os.ReadFile("/proc/" + pid + "/stat")
	_, rest, _ := strings.Cut(string(stat), "(")
	end := strings.LastIndexByte(rest, ')')
	fields := strings.Fields(rest[end+1:])
	if end < 0 || len(fields) <= startedAfterName {
		return "", ""
	}
	return pid + " " + fields[startedAfterName] + " " + bootID(), rest[:end]
}
