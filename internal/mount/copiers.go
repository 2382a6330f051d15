package mount

import (
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/harborline/slipway/internal/fail"
)

// copiers keeps latest at one version for each process of a program that copies trees.
//
// An rsync daemon forks a process for each connection. One that can chroot into
// its module resolves latest once. One that can't, in some releases, opens the
// module's path again for every file: it would list one version, send files from
// later ones, and report success.
//
// Other programs aren't treated so, since a web server or a shell outlives many
// versions and must see each of them.
type copiers struct {
	since uint64 // when the mount began, in clock ticks after boot

	mu       sync.Mutex
	versions map[process]uint64
}

// isCopier reports whether a program ends with the one walk that it was started for.
func isCopier(name string) bool {
	return strings.HasPrefix(name, "rsync") || slices.Contains([]string{"cp", "scp", "tar", "bsdtar", "cpio", "zip", "diff", "find"}, name)
}

// process tells apart processes that have had the same id.
type process struct {
	pid     uint32
	started uint64
}

// latest returns the version that latest leads to for the process that asks.
func (r *copiers) latest(pid uint32, newest func() (uint64, error)) (uint64, error) {
	p, name := identify(pid)
	if !isCopier(name) {
		return newest()
	}
	if p.started < r.since {
		return 0, fail.As(fail.ErrExpired, "%s began before this mount, and may have read another version", name)
	}
	r.mu.Lock()
	version, known := r.versions[p]
	r.mu.Unlock()
	if known {
		return version, nil
	}
	version, err := newest()
	if err != nil {
		return 0, err
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.versions, func(other process, _ uint64) bool { return other.ended() })
	if r.versions == nil {
		r.versions = map[process]uint64{}
	}
	r.versions[p] = version
	return version, nil
}

// ended reports whether no process has p's id. If a later one has, p's record
// merely stays until that has ended too.
func (p process) ended() bool {
	_, err := os.Stat(procDir(p.pid))
	return os.IsNotExist(err)
}

func procDir(pid uint32) string { return "/proc/" + strconv.FormatUint(uint64(pid), 10) }

// identify reads /proc/PID/stat, which is "PID (NAME) STATE ..." with the start
// time as its 22nd field. NAME may hold spaces and brackets. See proc(5).
func identify(pid uint32) (p process, name string) {
	const startedAfterName = 22 - 3
	stat, _ := os.ReadFile(procDir(pid) + "/stat")
	_, rest, _ := strings.Cut(string(stat), "(")
	end := strings.LastIndexByte(rest, ')')
	fields := strings.Fields(rest[end+1:])
	if end < 0 || len(fields) <= startedAfterName {
		return process{}, ""
	}
	started, _ := strconv.ParseUint(fields[startedAfterName], 10, 64)
	return process{pid, started}, rest[:end]
}
