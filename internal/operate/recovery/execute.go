package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store/refs"
)

// lease keeps what is fetched until it has a ref.
const lease = "recover"

// execute decides on the evidence, and carries out the plan.
func (r *run) execute(ctx context.Context, e plan.Evidence) (_ Report, err error) {
	surveyed := time.Now()
	if err := r.folder.Store.Lease(lease); err != nil {
		return Report{}, err
	}
	defer func() { err = errors.Join(err, r.folder.Store.Release(lease)) }()
	trees := newSalvage(r.folder.Store, r.servers.sources(r.Sources), r.Logger)
	p, err := r.fetch(ctx, e, trees)
	if err != nil {
		return Report{}, err
	}
	if p.ServersAhead != 0 {
		r.Logger.Warn("this machine's clock is far from the servers', so the new version gets the earlier time", "servers_ahead", p.ServersAhead.Round(time.Second))
	}
	var lost []string
	if p.Pruned {
		if lost, err = pruneContent(ctx, &p, trees); err != nil {
			return Report{}, err
		}
	}
	if r.DryRun {
		return r.describe(p, lost, 0), nil
	}
	for _, export := range p.Exports {
		if err := writeExport(ctx, trees, export, r.exportFile(export)); err != nil {
			return Report{}, fmt.Errorf("save the changes up to the other version %d: %w", export.Head.Version, err)
		}
	}
	for _, other := range p.OtherRecords {
		if err := writeRecord(ctx, trees, other.Record, r.recordFile(other)); err != nil {
			return Report{}, fmt.Errorf("save the record of the other version %d: %w", other.Head.Number, err)
		}
	}
	spellOutPaths(ctx, &p, e.Log, trees)
	if err := r.keepLostNames(ctx, &p, trees); err != nil {
		return Report{}, err
	}
	if err := r.watch(ctx, surveyed); err != nil {
		return Report{}, err
	}
	if err := r.servers.refuseIfMoved(ctx); err != nil {
		return Report{}, err
	}
	if err := r.folder.AddFleetRecords(r.servers.fleet); err != nil {
		return Report{}, fmt.Errorf("save the fleet's records: %w", err)
	}
	earlier := r.readUnreported(e.Log)
	noteLosses := func(head uint64) error { return r.saveUnreported(earlier, r.describe(p, lost, head)) }
	head, err := r.commit(ctx, e, p, trees, noteLosses)
	if err != nil {
		return Report{}, err
	}
	return r.finishReport(r.describe(p, lost, head), earlier), nil
}

// pruneContent gives a plan the tree of its new head, and returns the paths that this lacks.
func pruneContent(ctx context.Context, p *plan.Plan, trees *salvage) (lost []string, _ error) {
	rest, lost, err := trees.prune(ctx, p.Content.Tree, p.Stamp)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(lost, func(path string) bool { return strings.HasSuffix(path, "/") }) {
		for _, path := range lost {
			p.LeftOut = append(p.LeftOut, control.Path(path))
		}
	}
	for i, export := range p.Exports {
		if export.Base.Tree == p.Content.Tree {
			p.Exports[i].Base.Tree = rest.Tree
		}
	}
	p.Content.Tree, p.Content.Size, p.Content.Count = rest.Tree, rest.Size, rest.Count
	if rest.Tree.IsZero() {
		return lost, nil
	}
	return lost, trees.obtain(ctx, refs.Hashed(refs.Entry, rest.Tree))
}

// fetch makes a plan's trees whole, and decides again for as long as it finds one that nobody has.
func (r *run) fetch(ctx context.Context, e plan.Evidence, trees *salvage) (plan.Plan, error) {
	e.Incomplete = map[object.ID]plan.Damage{}
	e.Republished = trees.republished
	tried := map[object.ID]bool{}
	for {
		e.Now = time.Now()
		p, err := plan.Decide(e, r.Choices)
		if err != nil {
			return p, err
		}
		before := len(tried)
		if before == 0 {
			if err := trees.begin(ctx, p.Takedowns); err != nil {
				return p, err
			}
		}
		for _, ref := range p.Refs() {
			if tried[ref.Tree] {
				continue
			}
			tried[ref.Tree] = true
			err := trees.obtain(ctx, ref)
			if err == nil {
				continue
			}
			if !errors.Is(err, errNotWhole) {
				return p, err
			}
			if e.Incomplete[ref.Tree], err = trees.assess(ctx, p, ref.Tree, err); err != nil {
				return p, err
			}
		}
		if len(tried) == before {
			return p, nil
		}
		r.servers.markUnheard(e.Servers, trees.unheard)
		for _, root := range p.Kept {
			if _, incomplete := e.Incomplete[root.Tree]; incomplete && r.servers.hasExpired(ctx, root.Version) {
				e.Expired = append(e.Expired, root.Version)
			}
		}
	}
}

// commit is the point of no return. It returns the new head's number.
func (r *run) commit(ctx context.Context, e plan.Evidence, p plan.Plan, trees *salvage, noteLosses func(head uint64) error) (head uint64, _ error) {
	chain, secret, err := r.rootKey.Rekey(p.Rekey)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(r.saveSettled(e, chain), noteLosses(chain.Latest().Current().First)); err != nil {
		return 0, err
	}
	p.Lists, p.Secret, p.Retention = state.Lists(chain), secret, time.Duration(r.node.Retention)
	p.LeftBehind = r.servers.leftBehind()

	node := r.node
	node.Cluster = origin.NewClusterName(node.Repo.Name)
	node.OnlineKey = ""
	node.Members = []control.Member{{ID: r.node.ID, Address: r.node.Address()}}
	var leftBehind []uint64
	log := newReplay(r.first, p.LogIndex)
	log.recovery = &p.Recover
	err = r.folder.ReplaceLog(node, r.old, log, func(choice consensus.Choice) ([]byte, error) {
		leftBehind = choice.LeftBehind
		return state.Command{Recover: &state.Recover{}, Time: p.Time}.Encode()
	})
	if err != nil {
		return 0, err
	}
	// The orders erase files, so they wait until nothing can be refused any more.
	if err := errors.Join(r.folder.Board.AdoptTakedowns(log.state.TakedownsNote()), trees.keepHoled()); err != nil {
		return 0, fmt.Errorf("%w; mend that and run the recovery again", err)
	}
	// Nobody can see the new key list until a node is fenced or the new config is used.
	if err := r.rootKey.RememberRecovery(chain); err != nil {
		return 0, fmt.Errorf("%w; run the recovery again once that can be written", err)
	}
	r.servers.fence(ctx, chain.Note(chain.Seq()))
	if moved, _ := r.servers.rereadLogs(ctx); len(moved) > 0 {
		return 0, fail.As(fail.ErrUnavailable, "the old origin went on at the last moment, and %s may have acknowledged changes that this node lacks: "+
			"empty this node's folder, stop that node, and recover there with --abandon-list %d", moved[0], p.Rekey.Chain.Seq()+1)
	}
	if err := r.saveConfigs(node, leftBehind); err != nil {
		return 0, fmt.Errorf("%w; run the recovery again once that can be written", err)
	}
	return log.state.Head().Version, nil
}

// saveConfigs voids the credentials of the nodes that are left behind, and last writes
// the config without which the node can't start.
func (r *run) saveConfigs(node origin.Config, leftBehind []uint64) error {
	recovered := func(repo config.Repo) config.Repo {
		repo.Origins = admin.Addresses(node.Members)
		return admin.WithoutNodes(repo, leftBehind)
	}
	repo, found, err := r.repoBeside(r.ConfigFile)
	if err != nil {
		return err
	}
	if found {
		if err := recovered(repo).Save(beside(r.ConfigFile, admin.RepoFile)); err != nil {
			return err
		}
	}
	node.Repo = recovered(node.Repo)
	return node.Save(config.LinkTarget(r.ConfigFile))
}
