package serve

import (
	"cmp"
	"math"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/units"
)

// DefaultMemory is the least that a mirror needs.
const DefaultMemory units.Bytes = 200 << 20

const (
	// A download holds about plainBytes in stacks and buffers, or tlsBytes under TLS.
	plainBytes = 40 << 10
	tlsBytes   = 80 << 10
	// ownFiles is what a mirror keeps of its limit on open files beside its open packs:
	// for its own 128 requests, 192 idle connections and streams of offers.
	ownFiles = 352
	// originConnections is the most for an origin node, which leaves half of its files for its control port and the rest.
	originConnections = 8192
	minCacheBytes     = 8 << 20
)

// size is how a server divides its memory. Connections and the cache share half of it.
type size struct {
	mostCached      int
	connections     int
	connectionBytes int
	cache           int // bytes, while there are no connections
	unsent          int // bytes in the kernel's sockets
	copies          int // bytes on disk
	// scale multiplies the smallest server's pools.
	scale int64
}

// OpenFileLimit is how many files the process may have open.
func OpenFileLimit() int {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // fails only for a bad argument
	return int(min(files.Cur, math.MaxInt32))
}

// OpenPacks is how many files a mirror's Server leaves for its store's packs.
func OpenPacks() int { return openPacks(OpenFileLimit()) }

func openPacks(files int) int { return min(max(files/80, 96), 8192) }

func sizeFor(c Config) size { return sizeWithin(c, OpenFileLimit()) }

func sizeWithin(c Config, files int) size {
	usual := DefaultMemory
	sockets := max(files-ownFiles-openPacks(files), files/16*9)
	if c.Fleet != nil {
		usual *= 4
		sockets = min(files/2, originConnections)
	}
	memory := int(min(cmp.Or(c.Memory, usual), math.MaxInt))
	s := size{
		connectionBytes: plainBytes,
		cache:           56<<20 + (memory-int(usual))/2,
		mostCached:      int(cmp.Or(c.MostCached, math.MaxInt)),
		unsent:          memory / 5,
		scale:           int64(min(memory/int(DefaultMemory), 16)),
	}
	if c.ScratchDir != "" {
		s.copies = max(memory, 256<<20)
	}
	if c.HTTPS {
		s.connectionBytes = tlsBytes
	}
	s.connections = cmp.Or(c.MaxConnections, min(sockets, memory/2/s.connectionBytes))
	return s
}

// cacheRoom is how large the cache may be beside that many connections.
func (s size) cacheRoom(connections int) int {
	return max(min(s.cache-connections*s.connectionBytes, s.mostCached), minCacheBytes)
}
