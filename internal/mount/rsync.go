package mount

import (
	"maps"
	"os"
	"strconv"
	"strings"
	"sync"
)

// rsyncs keeps latest at one version for each rsync process.
//
// An rsync daemon forks a process for each connection. One that can chroot into
// its module resolves latest once. One that can't, in some releases, opens the
// module's path again for every file: it would list one version, send files from
// later ones, and report success.
//
// Other programs aren't treated so, since a web server or a shell outlives many
// versions and must see each of them.
type rsyncs struct {
	mu       sync.Mutex
	versions map[process]uint64
}

// process tells apart processes that have had the same id.
type process struct {
	pid     uint32
	started string
}

// latest returns the version that latest leads to for the process that asks.
func (r *rsyncs) latest(pid uint32, newest func() (uint64, error)) (uint64, error) {
	p, isRsync := identify(pid)
	if !isRsync {
		return newest()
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
func identify(pid uint32) (p process, isRsync bool) {
	const startedAfterName = 22 - 3
	stat, _ := os.ReadFile(procDir(pid) + "/stat")
	_, rest, _ := strings.Cut(string(stat), "(")
	fields := strings.Fields(rest[strings.LastIndexByte(rest, ')')+1:])
	if !strings.HasPrefix(rest, "rsync") || len(fields) <= startedAfterName {
		return process{}, false
	}
	return process{pid, fields[startedAfterName]}, true
}
