package origin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/internal/bulletin"
	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// A Survivor is what a stopped node's disk knows.
type Survivor struct {
	Chain   *trust.Chain
	Head    uint64 // the last version in its log, committed or not
	Mirrors trust.MirrorList
}

// A Rekey returns a chain that extends the survivor's and ends in a fresh range
// of numbers, with the secret of that range's key.
type Rekey func(Survivor) (chain *trust.Chain, secret string, err error)

// Recovered describes the cluster that [Recover] made.
type Recovered struct {
	Config Config
	From   uint64 // the last version whose content was kept
	Head   uint64 // the same content, under the first new number
}

// Recover makes the stopped node in dir the only member of a new cluster. The
// node must be started with the config that it returns.
func Recover(ctx context.Context, c Config, dir string, rekey Rekey, log *slog.Logger) (_ Recovered, err error) {
	first, err := c.Repo.Chain()
	if err != nil {
		return Recovered{}, err
	}
	if _, err := os.Stat(filepath.Join(dir, logDirName)); err != nil {
		return Recovered{}, fail.As(fail.ErrUsage, "%s is not an origin node's data folder: %w", dir, err)
	}
	objects, err := openStore(dir, nil, log)
	if err != nil {
		return Recovered{}, err
	}
	defer func() { err = errors.Join(err, objects.Close()) }()
	board, err := bulletin.Open(objects, first)
	if err != nil {
		return Recovered{}, err
	}

	c.Cluster, c.OnlineKey = NewClusterName(c.Repo.Name), ""
	c.Members = []control.Member{{ID: c.ID, Address: c.Address()}}
	replay := &offline{first: first, state: state.New(first)}
	var from uint64
	err = consensus.Recover(c.logConfig(dir, log), replay, func() ([]byte, error) {
		head, certain := replay.state.Head(), board.State().Newest.Version
		if from = head.Version; from < certain {
			return nil, fmt.Errorf("the log ends at version %d, but the store beside it has seen %d: use a disk that was copied whole", from, certain)
		}
		if err := objects.Seal(ctx, head.Tree); err != nil {
			return nil, fmt.Errorf("version %d is not whole on this disk: %w", from, err)
		}
		chain, secret, err := rekey(Survivor{Chain: replay.state.Chain(), Head: from, Mirrors: board.State().Mirrors})
		if err != nil {
			return nil, err
		}
		return state.Command{Recover: &state.Recover{
			Lists: state.Lists(chain), Secret: secret, Certain: certain, Stamp: time.Now().Unix(), Retention: time.Duration(c.Retention),
		}}.Encode()
	})
	return Recovered{Config: c, From: from, Head: replay.state.Head().Version}, err
}

// NewClusterName returns a name that no other cluster of the repository has had.
func NewClusterName(repository string) string { return repository + "-" + rand.Text()[:12] }

// offline replays a log with no effect on the store, since the entries at its
// end may never have been committed.
type offline struct {
	consensus.StateMachine // nothing is fetched
	first                  *trust.Chain
	state                  *state.State
}

func (o *offline) Apply(_ uint64, data []byte) (any, error) {
	command, err := state.DecodeCommand(data)
	if err != nil {
		return nil, err
	}
	if result := o.state.Apply(command); command.Recover != nil {
		return nil, result.Err
	}
	return nil, nil
}

func (o *offline) Snapshot() ([]byte, error) { return o.state.Snapshot() }

func (o *offline) Restore(_ uint64, snapshot []byte) (err error) {
	o.state, err = state.Restore(o.first, snapshot)
	return err
}
