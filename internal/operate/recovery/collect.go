package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// collect gathers the evidence. It stops early at a question about the servers, since the rest may take long.
func (r *run) collect(ctx context.Context) (e plan.Evidence, err error) {
	s := r.servers
	readState := sync.OnceValues(r.readState)
	if r.DryRun {
		_, _ = readState() // or it may get ahead of what the servers of a working origin have said
	}
	for _, source := range r.Sources {
		if err := s.read(ctx, source); err != nil {
			return e, fmt.Errorf("%s: %w", source, err)
		}
	}
	if err := s.meet(ctx); err != nil {
		return e, err
	}
	s.markStrangers(r.origins(), r.folder.Log)
	if e.Log, err = r.chooseLog(); err != nil {
		return e, err
	}
	if err := r.checkStillAMember(); err != nil {
		return e, err
	}
	unlisted := s.unlistedMirrors(ctx, e.Log)
	if err := r.CheckServers(append(s.report(), unlisted...)); err != nil {
		return e, err
	}
	saved, stateErr := readState()
	if err := s.listVersions(ctx, e.Log.Committed.Roots); err != nil {
		return e, err
	}
	s.findOtherHistories(ctx, e.Log.Committed)

	e.Servers = append(s.report(), unlisted...)
	e.Roots = s.allRoots()
	e.Accounts = slices.Collect(maps.Values(s.accounts))
	e.Keys = plan.Keys{Announced: s.chain, Sign: r.rootKey.SignKeyList}
	if err := r.addFiles(&e); err != nil {
		return e, err
	}
	if e.Settled, err = r.readSettled(); err != nil {
		return e, err
	}
	e.Rootless = s.rootless
	e.StateErr = stateErr
	e.Keys.Held = append(e.Keys.Held, plan.HeldList{By: "the state folder", Note: saved.KeyList})
	e.Sightings = append(e.Sightings, plan.Sighting{By: "this machine's state folder has seen", Note: saved.Root})
	e.Orders = append(e.Orders, plan.OrdersNote{Note: saved.Takedowns})
	for _, node := range s.originNodes() {
		addNode(&e, node.address, node.fence, node.lossProofs)
	}
	for _, mirror := range s.heardMirrors() {
		e.Keys.Fences = append(e.Keys.Fences, mirror.fence)
	}
	return e, r.addFolder(&e)
}

func (r *run) readState() (admin.Saved, error) {
	if r.ReadState == nil {
		return admin.Saved{}, nil
	}
	return r.ReadState(r.repo)
}

// origins returns the addresses that the config and repo.toml give.
func (r *run) origins() []string {
	return slices.Concat(admin.Addresses(r.node.Members), r.node.Repo.Origins, r.repo.Origins)
}

// chooseLog replays the best of the logs.
func (r *run) chooseLog() (plan.Log, error) {
	r.old = r.servers.survivors(r.folder)
	r.old.Members = r.membersAtHand()
	for _, log := range append([]consensus.Log{r.folder.Log}, r.old.Logs...) {
		if log.Cluster == r.old.Cluster && slices.Contains(log.Removed, r.node.ID) {
			return plan.Log{}, r.errRemoved("the log")
		}
	}
	best, choice := r.old.Choose(r.folder.Log)
	log, err := readLog(r.first, best, choice)
	if err != nil {
		return log, err
	}
	applied, _, _ := bulletin.ReadCheckpoints(r.folder.Store, r.servers.chain) // addFolder meets the same error
	if applied.Position().After(log.Ends[len(log.Ends)-1].Position) && r.folder.Log.NoteShort() {
		return r.chooseLog()
	}
	if len(best.Voters) == 1 && best.EndsAs(r.folder.Log) {
		log.RestoredAt = r.folder.RestoredAt()
	}
	if len(r.servers.workingNodes()) > 0 {
		log.Complete = false // it has gone on since it was copied
	}
	return log, nil
}

// checkStillAMember refuses a config whose credential a checkpoint has voided, unless
// all those beside it are void too: only a running origin can give out another.
func (r *run) checkStillAMember() error {
	var removed []uint64
	for _, account := range r.servers.accounts {
		if account.KeySeq == r.servers.chain.Seq() && !account.OnlyProvesLoss {
			removed = append(removed, account.Cluster.Removed...)
		}
	}
	if r.Stolen || !slices.Contains(removed, r.node.ID) {
		return nil
	}
	for _, other := range admin.NodeConfigsBeside(r.ConfigFile, r.repo.RootKey) {
		if !slices.Contains(removed, other.ID) {
			return r.errRemoved("a checkpoint")
		}
	}
	r.Logger.Warn("this config is a removed node's, so its credential comes into force again, and every publisher and mirror needs the new repo.toml")
	return nil
}

// membersAtHand returns the nodes that the config, repo.toml and the checkpoints name, and those
// whose configs lie beside the files at hand. The logs may be older than any of these.
func (r *run) membersAtHand() (members []consensus.Member) {
	add := func(id uint64) { members = append(members, consensus.Member{ID: id}) }
	for _, m := range r.node.Members {
		add(m.ID)
	}
	for _, name := range credential.Nodes(r.repo.Authority) {
		if id, err := strconv.ParseUint(name, 10, 64); err == nil {
			add(id)
		}
	}
	for _, account := range r.servers.accounts {
		for _, m := range account.Cluster.Members {
			add(m.ID)
		}
		for _, id := range account.Cluster.Removed {
			add(id)
		}
	}
	for _, file := range []string{r.ConfigFile, r.RootKeyFile, cmp.Or(r.RepoFile, r.ConfigFile)} {
		for _, node := range admin.NodeConfigsBeside(file, r.repo.RootKey) {
			add(node.ID)
		}
	}
	return members
}

// addFiles adds what repo.toml, the config, and the notes beside the keys say.
func (r *run) addFiles(e *plan.Evidence) (err error) {
	e.Keys.Held = append(e.Keys.Held,
		plan.HeldList{By: "repo.toml", Note: credential.Recovery(r.repo.Authority)},
		plan.HeldList{By: r.ConfigFile, Note: credential.Recovery(r.node.Repo.Authority)})
	if e.Keys.Remembered, err = r.rootKey.Remembered(); err != nil {
		return err
	}
	all, err := admin.ReadNotes(r.repo.RootKey, r.AdminKeyFile, beside(r.ConfigFile, admin.AdminKeyFile), beside(r.RootKeyFile, admin.AdminKeyFile))
	if err != nil {
		return err
	}
	for _, notes := range all {
		var account plan.Account
		account.Takedowns.Orders = notes.Orders
		account.Tags, account.NotedPaths = notes.Tags, notes.Paths
		for _, key := range notes.Revoked {
			account.Grants = append(account.Grants, checkpoint.Grant{Key: checkpoint.HashKey(key), State: checkpoint.Revoked})
		}
		for key := range notes.Revoking {
			e.Revoking = append(e.Revoking, checkpoint.HashKey(key))
		}
		e.Accounts = append(e.Accounts, account)
	}
	return admin.CheckNotesReachable(r.AdminKeyFile)
}

// addFolder adds what this node's store has.
func (r *run) addFolder(e *plan.Evidence) error {
	posted := r.folder.Board.State()
	e.Roots = append(e.Roots, posted.Newest)
	e.Roots = append(e.Roots, r.folder.Store.Versions()...)
	e.Orders = append(e.Orders, plan.OrdersNote{Note: posted.Takedowns.Note})
	addNode(e, r.DataDir, r.folder.Fence, r.folder.LossProofs)
	held, displaced, err := bulletin.ReadCheckpoints(r.folder.Store, e.Keys.Announced)
	if err != nil {
		return err
	}
	for _, saved := range append([]*checkpoint.Checkpoint{held}, displaced...) {
		if saved == nil {
			continue
		}
		account, err := plan.AccountOf(saved)
		if err != nil {
			return err
		}
		account.OnlyProvesLoss = saved != held
		e.Accounts = append(e.Accounts, account)
	}
	return nil
}

// addNode adds the notes that an origin node keeps outside its log.
func addNode(e *plan.Evidence, name string, fence []byte, lossProofs origin.LossProofs) {
	e.Keys.Fences = append(e.Keys.Fences, fence)
	e.Keys.Held = append(e.Keys.Held, plan.HeldList{By: name, Note: lossProofs.KeyList})
	e.Orders = append(e.Orders, plan.OrdersNote{Note: lossProofs.Takedowns, OnlyProvesLoss: true})
	for _, note := range [][]byte{lossProofs.Root, lossProofs.CutOff} {
		e.Sightings = append(e.Sightings, plan.Sighting{By: "the origin was shown", Note: note})
	}
}
