package checkpoint

import "encoding/binary"

// A Reverted is a path that a revert has changed. A recovery may find neither the log nor the trees that would show it.
type Reverted struct {
	Version uint64 `json:"version"`
	// Path is a [ShortHash], or [AnyPath].
	Path uint64 `json:"path"`
}

const (
	// MaxRevertedPaths is the most that are noted for one version.
	MaxRevertedPaths = 100
	// AnyPath stands for those of a revert that has more.
	AnyPath = 0
)

// ShortHash is the start of a path's [PathHash].
func ShortHash(path string) uint64 {
	sum := HashPath(path)
	return binary.BigEndian.Uint64(sum[:])
}

// AddReverted adds a path of the newest revert.
func (d *Draft) AddReverted(r Reverted) {
	d.push(reverted, binary.BigEndian.AppendUint64(binary.AppendUvarint(nil, r.Version), r.Path))
}

// RevertedCount returns how many paths were ever added.
func (c *Checkpoint) RevertedCount() uint64 { return asNumber(c.table().get(reverted.key())) }

// Reverted returns the latest, oldest first. Releases before 0.9.0 noted none.
func (c *Checkpoint) Reverted() []Reverted {
	all, _ := readRing(c.table(), reverted, func(in *reader) Reverted { // no origin signs one that can't be read
		version := in.number()
		var path [8]byte
		in.fill(path[:])
		return Reverted{version, binary.BigEndian.Uint64(path[:])}
	})
	return all
}
