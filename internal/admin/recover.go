package admin

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/trust"
)

// A Recovery starts the origin again on one stopped node, with every version
// that its disk, another survivor or a mirror still has.
type Recovery struct {
	ConfigFile, DataDir, RootKeyFile string
	// Mirrors are asked for their versions, besides those in any list that is found.
	Mirrors []string
	// UpTo, unless 0, gives up the versions above it.
	UpTo   uint64
	Logger *slog.Logger
}

// Recovered says what a recovery kept and lost.
type Recovered struct {
	Version uint64 `json:"version"` // the new head
	From    uint64 `json:"from"`    // the version whose content it has
	// Seen is the newest version that any server knew. Those above From are lost.
	Seen     uint64 `json:"seen"`
	Answered int    `json:"answered"` // how many servers were heard
	// Adopted counts the versions that no log had, and that servers supplied.
	Adopted int `json:"adopted"`
	// Unreadable are versions before From that no server had whole.
	Unreadable []uint64 `json:"unreadable,omitempty"`
	// Forked, unless 0, is the first number known to have two different contents.
	Forked uint64 `json:"forked,omitempty"`
	// Compared and Unheard are the other members, by whether they gave a log.
	Compared []string `json:"compared,omitempty"`
	Unheard  []string `json:"unheard,omitempty"`
}

// Run retires every online key, moves to a fresh range of numbers, and rewrites
// the node's config as that of a cluster of one.
func (r Recovery) Run(ctx context.Context) (Recovered, error) {
	node, err := origin.LoadConfig(r.ConfigFile)
	if err != nil {
		return Recovered{}, err
	}
	root, err := loadRootKey(r.RootKeyFile, node.Repo)
	if err != nil {
		return Recovered{}, err
	}
	others, err := findSurvivors(node)
	if err != nil {
		return Recovered{}, err
	}
	defer others.transport.CloseIdleConnections()

	var servers *survey
	var surveyedAt time.Time
	var proof []byte
	recovery := origin.Recovery{Config: node, Dir: r.DataDir, Logs: others.copyLogs(ctx, r.Logger), UpTo: r.UpTo, Logger: r.Logger}
	recovery.Search = func(known origin.Survivor) (found origin.Found, err error) {
		others.add(known.Mirrors.Origins)
		chain, err := root.loadLists(known.Chain)
		if err != nil {
			return found, err
		}
		servers = newSurvey(chain)
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return others.refuseIfWorking(ctx) })
		group.Go(func() (err error) {
			found, err = servers.run(ctx, slices.Concat(others.urls(), r.Mirrors, urlsIn(known.Mirrors)), known.Committed)
			return err
		})
		err = group.Wait()
		surveyedAt = time.Now()
		return found, err
	}
	recovery.Rekey = func(last uint64) (*trust.Chain, string, error) {
		// Fetching may have taken long enough for a lost node to come back.
		if time.Since(surveyedAt) > time.Second {
			if err := others.refuseIfWorking(ctx); err != nil {
				return nil, "", err
			}
		}
		current := servers.chain.Latest()
		chain, secret, err := root.appendKeyList(servers.chain, func(key string) trust.KeyList { return current.Recover(key, last) })
		if err != nil {
			return nil, "", err
		}
		proof = chain.Note(chain.Seq())
		return chain, secret, root.saveLists(chain)
	}
	done, err := recovery.Run(ctx)
	if err != nil {
		return Recovered{}, err
	}
	others.fence(ctx, proof)
	if err := done.Config.Save(r.ConfigFile); err != nil {
		return Recovered{}, fmt.Errorf("%w; run the recovery again once the config can be written", err)
	}
	return describeRecovery(node, done, len(servers.servers)), nil
}

func describeRecovery(before origin.Config, done origin.Recovered, answered int) Recovered {
	report := Recovered{
		Version: done.Head, From: done.Plan.Content.Version, Seen: done.Seen, Answered: answered,
		Unreadable: done.Lost, Forked: done.Plan.Forked,
	}
	for _, root := range done.Plan.Adopted {
		if !slices.Contains(done.Lost, root.Version) {
			report.Adopted++
		}
	}
	for _, m := range before.Members {
		switch {
		case m.ID == before.ID:
		case slices.Contains(done.Choice.Compared, m.ID):
			report.Compared = append(report.Compared, m.Address)
		default:
			report.Unheard = append(report.Unheard, m.Address)
		}
	}
	return report
}
