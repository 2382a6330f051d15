package origin

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/fence"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// A Folder is a stopped node's data folder, opened for a recovery. No node can start on it until its store is closed.
type Folder struct {
	Store      *store.Store
	Board      *bulletin.Board
	Log        consensus.Log
	Fence      []byte // the key list of a recovery that left the node behind, or nil
	LossProofs LossProofs

	dir    string
	logger *slog.Logger
}

// OpenFolder opens a data folder, which may be empty or missing. The chain holds the first key list.
func OpenFolder(dir string, first *trust.Chain, logger *slog.Logger) (*Folder, error) {
	if err := checkIsDataFolder(dir); err != nil {
		return nil, err
	}
	objects, err := openStore(dir, store.OS, logger)
	if err != nil {
		return nil, err
	}
	board, boardErr := bulletin.Open(objects, first)
	log, logErr := consensus.ReadLog(filepath.Join(dir, logDirName))
	keyList, fenceErr := objects.Meta(fence.MetaKey)
	if err := errors.Join(boardErr, logErr, fenceErr); err != nil {
		return nil, errors.Join(err, objects.Close())
	}
	return &Folder{Store: objects, Board: board, Log: log, Fence: keyList, LossProofs: readLossProofs(objects), dir: dir, logger: logger}, nil
}

func checkIsDataFolder(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fail.As(fail.ErrUsage, "%w", err)
	}
	entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.Name() == "lost+found" })
	if len(entries) > 0 && !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == logDirName }) {
		return fail.As(fail.ErrUsage, "%s is neither empty nor an origin node's data folder", dir)
	}
	return nil
}

// ReplaceLog makes the folder that of the first node of c's cluster, as [consensus.Recover] does.
func (f *Folder) ReplaceLog(c Config, old consensus.Survivors, sm consensus.StateMachine, last func(consensus.Choice) ([]byte, error)) error {
	return consensus.Recover(c.logConfig(f.dir, f.logger), old, sm, last)
}

// restoredAtKey holds, in the store's metadata, the newest version that the folder had when a node was started on it as a copy.
const restoredAtKey = "restored-at"

// noteIfRestored leaves that for a recovery. A vouch ends the folder's being a copy, and the vouch may be wrong.
func noteIfRestored(objects *store.Store, raft *consensus.Node) {
	if newest, _ := objects.Newest(); raft.OnCopy() {
		_ = objects.SetMeta(restoredAtKey, strconv.AppendUint(nil, newest.Version, 10)) // without it, a recovery asks
	}
}

// RestoredAt returns the version at which a node was last started on a copy of the folder, or 0.
func (f *Folder) RestoredAt() uint64 {
	text, _ := f.Store.Meta(restoredAtKey) // the store is open
	version, _ := strconv.ParseUint(string(text), 10, 64)
	return version
}

// NewClusterName returns a name that no other cluster of the repository has had.
func NewClusterName(repository string) string { return repository + "-" + rand.Text()[:12] }
