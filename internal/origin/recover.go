package origin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/bulletin"
	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// A Recovery makes one stopped node the only member of a new cluster, with
// every version that it or another server still has.
type Recovery struct {
	Config Config
	Dir    string
	// Logs are the other survivors', from [CopyLog].
	Logs [][]byte
	// UpTo, unless 0, gives up the versions above it.
	UpTo uint64
	// Search asks other servers for the versions that the best log may lack.
	Search func(Survivor) (Found, error)
	// Rekey extends the chain that was found with a list that ends the current
	// key at version last and opens a fresh range. It returns the new key's secret.
	Rekey  func(last uint64) (chain *trust.Chain, secret string, err error)
	Logger *slog.Logger
}

// A Survivor is what the best log and the stopped node's disk know.
type Survivor struct {
	Chain     *trust.Chain
	Head      uint64 // the last version in the log, committed or not
	Committed uint64 // the last that the log marks as committed
	Mirrors   trust.MirrorList
}

// Found is what other servers have.
type Found struct {
	Roots   []trust.SignedRoot // verified
	Sources []fetch.Source     // best first
}

// Recovered describes the cluster that a [Recovery] made.
type Recovered struct {
	Config Config
	Choice consensus.Choice
	Plan   state.Plan
	Head   uint64   // the plan's content, under the first new number
	Lost   []uint64 // earlier versions that no server had whole
	Seen   uint64   // the highest number that any log or server knew
}

// Run carries out the recovery. The node must then be started with the config
// that it returns. Until its last step it only adds objects to the store.
func (r Recovery) Run(ctx context.Context) (done Recovered, err error) {
	first, err := r.Config.Repo.Chain()
	if err != nil {
		return done, err
	}
	if _, err := os.Stat(filepath.Join(r.Dir, logDirName)); err != nil {
		return done, fail.As(fail.ErrUsage, "%s is not an origin node's data folder: %w", r.Dir, err)
	}
	objects, err := openStore(r.Dir, store.OS, r.Logger)
	if err != nil {
		return done, err
	}
	defer func() { err = errors.Join(err, objects.Close()) }()
	board, err := bulletin.Open(objects, first)
	if err != nil {
		return done, err
	}

	done.Config = r.Config
	done.Config.Cluster = NewClusterName(r.Config.Repo.Name)
	done.Config.OnlineKey = ""
	done.Config.Members = []control.Member{{ID: r.Config.ID, Address: r.Config.Address()}}
	old := consensus.Survivors{Cluster: r.Config.Cluster, Members: r.Config.logConfig(r.Dir, r.Logger).Members, Logs: r.Logs}
	replay := &offline{first: first, state: state.New(first)}
	err = consensus.Recover(done.Config.logConfig(r.Dir, r.Logger), old, replay, func(choice consensus.Choice) ([]byte, error) {
		done.Choice = choice
		command, err := r.prepare(ctx, objects, board, replay, &done)
		if err != nil {
			return nil, err
		}
		return state.Command{Recover: command, Time: time.Now().UTC().Truncate(time.Second)}.Encode()
	})
	done.Head = replay.state.Head().Version
	return done, err
}

// prepare decides what to keep, fetches it, and has the new key list signed.
func (r Recovery) prepare(ctx context.Context, objects *store.Store, board *bulletin.Board, replay *offline, done *Recovered) (*state.Recover, error) {
	log := replay.state
	known := Survivor{Chain: log.Chain(), Head: log.Head().Version, Committed: replay.headAt(done.Choice.Commit), Mirrors: board.State().Mirrors}
	if board.Chain().Seq() > known.Chain.Seq() {
		known.Chain = board.Chain()
	}
	found, err := r.Search(known)
	if err != nil {
		return nil, err
	}
	signed := slices.Concat(objects.Versions(), found.Roots)
	if newest := board.State().Newest; newest.Version > 0 {
		signed = append(signed, newest)
	}
	done.Seen = known.Head
	for _, root := range signed {
		done.Seen = max(done.Seen, root.Version)
	}
	done.Plan = log.PlanRecovery(state.Evidence{Committed: known.Committed, Elected: done.Choice.Elected, Signed: signed, UpTo: r.UpTo})
	switch {
	case done.Plan.Content.Version > 0:
	case done.Seen > 0:
		return nil, fail.As(fail.ErrNotFound, "no version up to %d is left", r.UpTo)
	case !log.Founded():
		return nil, fail.As(fail.ErrUnavailable, "the log is empty, and no other server has a version: name a mirror with --mirror")
	}

	witnesses := found.Sources
	if r.UpTo > 0 {
		witnesses = nil // a stolen key may have signed their orders
	}
	if err := gatherTakedowns(ctx, board, log, witnesses); err != nil {
		return nil, err
	}
	pool := fetch.NewPool(fetch.PoolOptions{Logger: r.Logger})
	pool.SetSources(found.Sources)
	done.Lost, err = r.gather(ctx, objects, pool, done.Plan.Content, log.Kept(done.Plan))
	if err != nil {
		return nil, err
	}

	_, err = r.gather(ctx, objects, pool, trust.SignedRoot{Root: trust.Root{Tree: log.Record.Tree}}, nil)
	recordLost := errors.Is(err, fail.ErrUnavailable)
	if recordLost {
		r.Logger.Warn("no server that answered has the permanent record, so it begins again from its latest acts")
	} else if err != nil {
		return nil, err
	}

	// The old key stays good for whatever other servers are offering.
	last := done.Seen
	if r.UpTo > 0 {
		last = min(last, r.UpTo)
	}
	chain, secret, err := r.Rekey(last)
	if err != nil {
		return nil, err
	}
	return &state.Recover{
		Lists: state.Lists(chain), Secret: secret, Plan: done.Plan, Lost: done.Lost, Takedowns: board.State().Takedowns.Orders,
		Stamp: time.Now().Unix(), Retention: time.Duration(r.Config.Retention), RecordLost: recordLost,
	}, nil
}

// gatherTakedowns puts the newest orders that the log or any source has into force.
func gatherTakedowns(ctx context.Context, board *bulletin.Board, log *state.State, sources []fetch.Source) error {
	if err := board.AdoptTakedowns(log.Takedowns()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, peer.Timeout)
	defer cancel()
	var asking sync.WaitGroup
	for _, source := range sources {
		if server, ok := source.(*wire.Client); ok {
			asking.Go(func() { _ = board.FetchTakedowns(ctx, server) }) // most have none
		}
	}
	asking.Wait()
	return nil
}

// gather makes the content and the kept versions whole in the store. It can do
// without any but the content, and returns those that it must.
func (r Recovery) gather(ctx context.Context, objects *store.Store, pool *fetch.Pool, content trust.SignedRoot, kept []trust.SignedRoot) (lost []uint64, err error) {
	const lease = "recover"
	if err := objects.Lease(lease); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, objects.Release(lease)) }()
	// The pins last until the node has started and stored the versions.
	obtain := func(root trust.SignedRoot) error {
		if root.Tree.IsZero() {
			return nil
		}
		if err := transfer.Sync(ctx, objects, pool, root.Tree, transfer.SyncOptions{}); err != nil {
			return err
		}
		return objects.Pin(root.Tree.String(), root.Tree)
	}
	isLost := func(err error) bool {
		return ctx.Err() == nil && (errors.Is(err, fail.ErrUnavailable) || errors.Is(err, fail.ErrCorrupt))
	}

	if err := obtain(content); isLost(err) {
		return nil, fail.As(fail.ErrUnavailable, "no server that answered has all of version %d (%v): "+
			"start the other survivors, name more mirrors with --mirror, or give it up with --up-to %d", content.Version, err, content.Version-1)
	} else if err != nil {
		return nil, fmt.Errorf("fetch version %d: %w", content.Version, err)
	}
	incomplete := objects.Incomplete()
	for _, root := range kept {
		if stored, release, err := objects.Acquire(root.Version); err == nil {
			release()
			if stored.Tree == root.Tree && !slices.Contains(incomplete, root.Version) {
				continue
			}
		}
		if err := obtain(root); isLost(err) {
			lost = append(lost, root.Version)
		} else if err != nil {
			return nil, fmt.Errorf("fetch version %d: %w", root.Version, err)
		}
	}
	return lost, nil
}

// NewClusterName returns a name that no other cluster of the repository has had.
func NewClusterName(repository string) string { return repository + "-" + rand.Text()[:12] }

// offline replays a log with no effect on the store, since the entries at its
// end may never have been committed.
type offline struct {
	consensus.StateMachine // nothing is fetched
	first                  *trust.Chain
	state                  *state.State
	heads                  []headAfter // in the log's order
}

// headAfter is the newest version once the log has been applied up to an index.
type headAfter struct{ index, version uint64 }

// headAt returns the version that was the newest at a log index.
func (o *offline) headAt(index uint64) (version uint64) {
	for _, head := range o.heads {
		if head.index <= index {
			version = head.version
		}
	}
	return version
}

func (o *offline) Apply(index uint64, data []byte) (any, error) {
	command, err := state.DecodeCommand(data)
	if err != nil {
		return nil, err
	}
	result := o.state.ApplyAt(index, command)
	o.heads = append(o.heads, headAfter{index, o.state.Head().Version})
	if command.Recover != nil {
		return nil, result.Err
	}
	return nil, nil
}

func (o *offline) Snapshot() ([]byte, error) { return o.state.Snapshot() }

func (o *offline) Restore(index uint64, snapshot []byte) error {
	restored, err := state.Restore(o.first, snapshot)
	if err != nil {
		return err
	}
	o.state = restored
	o.heads = append(o.heads, headAfter{index, restored.Head().Version})
	return nil
}
