package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

// What a node that has lost its quorum does for a recovery on another node.

const (
	// logPath gives a member this node's log. The log holds the online key.
	logPath = "/v1/peer/log"
	// copyHeader comes with the log of a node whose folder is a copy.
	copyHeader = "Slipway-Copied-Folder"
	// maxLog is far above a snapshot and the entries that may follow it.
	maxLog = 1 << 30
	// logTimeout is how long the copy of a log may take once it has begun.
	logTimeout = 5 * time.Minute
)

// StoredRootCall gives a member the signed root of a version in this node's store, or nil. Unlike
// the public port, it does so while the node is unproven, when its log may lack that version.
const StoredRootCall control.Call[uint64, []byte] = "/v1/peer/root"

func (n *node) serveStoredRoot(_ context.Context, _ control.Caller, version uint64) ([]byte, error) {
	root, release, err := n.replica.store.Acquire(version)
	if errors.Is(err, store.ErrNotHeld) || errors.Is(err, fail.ErrExpired) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	release()
	return root.Note, nil
}

// LossProofs holds the signed notes that told a node that the origin has lost data. No log has them. Any may be empty.
type LossProofs struct {
	KeyList   []byte `json:"key_list,omitempty"`
	Root      []byte `json:"root,omitempty"` // came with a key list
	Takedowns []byte `json:"takedowns,omitempty"`
	CutOff    []byte `json:"cut_off,omitempty"` // a root above the version at which a rotation closed its key
}

// LossProofsCall gives a member what this node has been shown.
const LossProofsCall control.Call[control.None, LossProofs] = "/v1/peer/shown"

func (n *node) serveLossProofs(context.Context, control.Caller, control.None) (LossProofs, error) {
	return readLossProofs(n.replica.store), nil
}

func readLossProofs(objects *store.Store) (saved LossProofs) {
	saved.KeyList, _ = objects.Meta(lostKeysKey) // the store is open
	saved.Root, _ = objects.Meta(lostRootKey)
	saved.Takedowns, _ = objects.Meta(peerOrdersKey)
	saved.CutOff, _ = objects.Meta(cutOffRootKey)
	return saved
}

// cutOffRootKey holds [LossProofs.CutOff] in the store's metadata.
const cutOffRootKey = "cut-off-root"

// noteIfCutOff keeps the highest such root that a mirror has reported. That mirror
// leaves the signed list, so a recovery wouldn't ask it. A thief may have signed the root, so nothing halts.
func (r *replica) noteIfCutOff(note []byte) {
	root, err := trust.ParseRoot(note)
	if own, _ := r.root(root.Version); err != nil || own.Root == root.Root {
		return
	}
	if _, err := r.keys().OpenRoot(note); !errors.Is(err, trust.ErrRetiredKey) {
		return
	}
	r.savingPeerOrders.Lock()
	defer r.savingPeerOrders.Unlock()
	if saved, _ := trust.ParseRoot(readLossProofs(r.store).CutOff); saved.Version >= root.Version {
		return
	}
	if err := r.store.SetMeta(cutOffRootKey, note); err != nil {
		r.log.Warn("can't record a mirror's version", "error", err)
	}
}

// checkNoneCutOff fails until a recovery has saved such a version, or given it up.
func (r *replica) checkNoneCutOff() error {
	note, _ := r.store.Meta(cutOffRootKey) // the store is open
	root, _ := trust.ParseRoot(note)       // or none
	if root.Version == 0 || trust.Epoch(root.Version) != r.keys().Latest().Epoch() {
		return nil
	}
	return fmt.Errorf("a mirror has a version %d, whose key was retired below it; unless a thief signed it, rotate was run on a backup: "+
		"run slipway recover, which saves its changes, or with --stolen gives it up; mirrors keep it until then", root.Version)
}

func (n *node) serveLog(w http.ResponseWriter, _ *http.Request) {
	if n.raft.OnCopy() {
		w.Header().Set(copyHeader, "1")
	}
	if err := n.raft.CopyLog(w); err != nil {
		panic(http.ErrAbortHandler) // so that a part isn't taken for the whole
	}
}

// CopyLog returns the log of the running node at address, a public HOST:PORT.
// The transport must show a member's credential.
func CopyLog(ctx context.Context, transport http.RoundTripper, address string) (consensus.Log, error) {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+config.ControlAddr(address)+logPath, nil)
	if err != nil {
		return consensus.Log{}, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return consensus.Log{}, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusForbidden {
		return consensus.Log{}, errors.New("it gives its log only to its own members, so recover on that node instead")
	}
	if response.StatusCode == http.StatusNotFound {
		return consensus.Log{}, errors.New("its release gives no log, so start it with this one, or recover on that node instead")
	}
	if response.StatusCode != http.StatusOK {
		return consensus.Log{}, fmt.Errorf("it answered %s", response.Status)
	}
	data, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxLog))
	if err != nil {
		return consensus.Log{}, err
	}
	log, err := consensus.ParseLog(data)
	log.Copied = response.Header.Get(copyHeader) != ""
	return log, err
}

// newestInLog returns the last version in the log while there is no leader to say
// whether it is committed, and otherwise 0. It may have been acknowledged, so the
// survivors of a lost majority must not look alike without it.
func (n *node) newestInLog() (version uint64) {
	if n.members.Status().Leader.ID != 0 {
		return 0
	}
	entries, _ := n.raft.Unapplied() // a node that is stopping has none
	for _, v := range verdictsIn(entries) {
		if v.Next != nil {
			version = v.Head + 1
		}
	}
	return max(version, n.replica.head().Version)
}
