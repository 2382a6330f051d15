package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// A Recovery starts the origin again on one stopped node, with every version
// that its disk, another survivor or a mirror still has.
type Recovery struct {
	ConfigFile, DataDir, RootKeyFile string
	// RepoFile is the newest repo.toml at hand. If it is empty, one beside the config or
	// the root key is read. Only one beside the config is rewritten.
	RepoFile string
	// AdminKeyFile is only a place to look for the admin's notes of takedowns and revocations, as
	// are the config's folder and the root key's.
	AdminKeyFile string
	// Mirrors are asked for their versions, besides those in any list that is found.
	Mirrors []string
	// ReadState, unless nil, returns what a publisher or client has saved of the repository.
	ReadState func(config.Repo) (Saved, error)
	origin.Decisions
	// AbandonList, unless 0, is the key list of an earlier recovery whose node was never started.
	AbandonList uint64
	// DryRun rehearses. It signs nothing, since a recovery's key list stops the origin
	// that it replaces however it gets there. It may add objects to the store.
	DryRun bool
	Logger *slog.Logger
}

// Saved are the newest signed notes in a state folder. Any may be empty.
type Saved struct{ Root, KeyList, Takedowns []byte }

// Recovered says what a recovery kept and lost.
type Recovered struct {
	Version uint64 `json:"version"` // the new head; 0 after a dry run
	From    uint64 `json:"from"`    // the version whose content it has
	// Seen is the newest version that any server or the state folder knew. Those above From are lost.
	Seen     uint64 `json:"seen"`
	Answered int    `json:"answered"` // how many servers were heard
	// Adopted counts the versions that no log had, and that servers supplied.
	Adopted int `json:"adopted"`
	// Unreadable are versions before From that could not be kept.
	Unreadable []uint64 `json:"unreadable,omitempty"`
	// Renumbered, unless 0, is the first of the versions up to From that nothing showed
	// to be committed. Their changes are kept, but not their numbers.
	Renumbered uint64 `json:"renumbered,omitempty"`
	// Forked, unless 0, is the first number known to have two different contents.
	Forked uint64 `json:"forked,omitempty"`
	// Parted, unless 0, is an earlier one at which the two histories may have parted.
	Parted uint64 `json:"parted,omitempty"`
	// Compared and Unheard are the other origin nodes, by whether they gave a log.
	Compared []string `json:"compared,omitempty"`
	Unheard  []string `json:"unheard,omitempty"`
	// Untold are those that didn't confirm the news of the recovery, and so may go on working.
	Untold []string `json:"untold,omitempty"`
	// Takedowns are the orders that the log lacked, and that servers or the admin's copy supplied.
	Takedowns []trust.Order `json:"takedowns,omitempty"`
	// Suspended counts the keys that wait for [Admin.Resume].
	Suspended int `json:"suspended"`
}

// A recoveryRun holds the state of one [Recovery.Run].
type recoveryRun struct {
	Recovery
	node    origin.Config
	repo    config.Repo // the newest that is known
	root    rootKey
	servers *survey
	chain   *trust.Chain // the one to continue, and after rekey with the new list

	fences [][]byte                // the key lists that have stopped this node and the others
	shown  map[string]origin.Shown // by this node's folder, or another's address
	// The new list must exceed these, to stop the nodes of earlier recoveries, abandoned or not.
	usedEpoch, usedSeq uint64
	firstNewList       uint64
	known              uint64 // the newest version that is known to have existed
}

// Run retires every online key, moves to a fresh range of numbers, and rewrites
// the node's config as that of a cluster of one.
func (r Recovery) Run(ctx context.Context) (Recovered, error) {
	run, err := r.load()
	if err != nil {
		return Recovered{}, err
	}
	defer run.servers.close()
	if r.DryRun && r.ReadState != nil { // or it may get ahead of what the servers of a working origin have said
		saved, unreadable := r.ReadState(run.repo)
		run.ReadState = func(config.Repo) (Saved, error) { return saved, unreadable }
	}
	if err := errors.Join(checkWritable(run.root.listsFile), checkWritable(r.ConfigFile)); err != nil {
		return Recovered{}, err
	}
	done, err := origin.Recovery{
		Config: run.node, Dir: r.DataDir, Decisions: run.Decisions, DryRun: r.DryRun, Logger: r.Logger,
		Meet:   func(disk origin.Disk) (consensus.Survivors, error) { return run.meet(ctx, disk) },
		Search: func(log origin.Survivor) (origin.Found, error) { return run.search(ctx, log) },
		Rekey:  func(last uint64) (*trust.Chain, string, error) { return run.rekey(ctx, last) },
	}.Run(ctx)
	if err != nil {
		return Recovered{}, err
	}
	if r.DryRun {
		return run.describe(done), nil
	}
	// Nobody can see the new key list until a node is fenced or the new config is used.
	if err := run.root.saveRecovery(run.chain); err != nil {
		return Recovered{}, fmt.Errorf("%w; run the recovery again once that can be written", err)
	}
	run.servers.fence(ctx, run.chain.Note(run.chain.Seq()))
	if moved, _ := run.servers.rereadLogs(ctx); len(moved) > 0 {
		return Recovered{}, fail.As(fail.ErrUnavailable, "the old origin went on at the last moment, and %s may have acknowledged changes that this node lacks: "+
			"empty this node's folder, stop that node, and recover there with --abandon-list %d", moved[0], run.firstNewList)
	}
	if err := run.saveConfigs(done); err != nil {
		return Recovered{}, fmt.Errorf("%w; run the recovery again once that can be written", err)
	}
	return run.describe(done), nil
}

func (r Recovery) load() (run *recoveryRun, err error) {
	run = &recoveryRun{Recovery: r}
	run.Without = nil
	for _, name := range r.Without {
		run.Without = append(run.Without, strings.TrimRight(name, "/"))
	}
	if run.node, err = readNodeConfig(r.ConfigFile); err != nil {
		return nil, err
	}
	if run.root, err = loadRootKey(r.RootKeyFile, run.node.Repo); err != nil {
		return nil, err
	}
	if run.repo, err = run.loadRepo(); err != nil {
		return nil, err
	}
	if credential.IsRemoved(run.repo.Authority, origin.NodeName(run.node.ID)) {
		return nil, run.errRemoved("repo.toml")
	}
	first, err := run.repo.Chain()
	if err != nil {
		return nil, err
	}
	nodes, err := newNodeClient(run.node, run.repo.Authority)
	if err != nil {
		return nil, err
	}
	origins := run.origins()
	run.servers = newSurvey(run.node.Address(), config.Repo{Origins: origins}.OriginURLs(), nodes, run.Decisions, first)
	run.servers.addNodes(origins...)
	for _, url := range r.Mirrors {
		if err := trust.CheckURL(url); err != nil {
			return nil, fail.As(fail.ErrUsage, "--mirror: %w", err)
		}
		run.servers.add(url, wire.Guard{Trusted: []string{url}}).named = true
	}
	for _, url := range slices.Concat(run.repo.Mirrors, run.node.Repo.Mirrors) {
		run.servers.add(url, wire.Guard{Trusted: wire.Literal([]string{url}), Direct: true})
	}
	return run, nil
}

// origins returns the addresses that the config and repo.toml give.
func (r *recoveryRun) origins() []string {
	return slices.Concat(addresses(r.node.Members), r.node.Repo.Origins, r.repo.Origins)
}

// loadRepo returns the repo.toml at hand, or else the copy in the node's config.
func (r *recoveryRun) loadRepo() (config.Repo, error) {
	if r.RepoFile != "" {
		repo, err := config.LoadRepo(r.RepoFile)
		if err == nil && repo.RootKey != r.node.Repo.RootKey {
			err = fail.As(fail.ErrUsage, "%s and %s are of different repositories", r.RepoFile, r.ConfigFile)
		}
		return repo, err
	}
	for _, file := range []string{r.ConfigFile, r.RootKeyFile} {
		if repo, found, err := r.repoBeside(file); found || err != nil {
			return repo, err
		}
	}
	return r.node.Repo, nil
}

func (r *recoveryRun) repoBeside(file string) (_ config.Repo, found bool, err error) {
	file = filepath.Join(filepath.Dir(file), RepoFile)
	if _, err := os.Stat(file); errors.Is(err, fs.ErrNotExist) {
		return config.Repo{}, false, nil
	}
	repo, err := config.LoadRepo(file)
	return repo, err == nil && repo.RootKey == r.node.Repo.RootKey, err
}

func (r *recoveryRun) errRemoved(source string) error {
	return fail.As(fail.ErrUsage, "%s says that the node of %s has been removed, so publishers would refuse it: "+
		"give --config the config of a present member, which may be used with this data folder", source, r.ConfigFile)
}

// meet finds every server, and refuses unless each has answered or been given up.
func (r *recoveryRun) meet(ctx context.Context, disk origin.Disk) (old consensus.Survivors, err error) {
	s := r.servers
	s.chain = disk.Chain
	s.addListed(disk.Mirrors)
	s.addMembers(disk.Log)
	if err := s.discover(ctx); err != nil {
		return old, err
	}
	answered := slices.DeleteFunc(s.originNodes(), func(node *server) bool { return node.news.KeySeq == 0 })
	if !r.DryRun {
		if err := s.refuseIfWorking(ctx, answered); err != nil {
			return old, err
		}
		// A leader that had only just lost its majority went on adding to its log until now.
		for _, node := range answered {
			if node.log != nil {
				node.log = nil
				node.logErr = nil
			}
		}
		if err := s.discover(ctx); err != nil {
			return old, err
		}
	}
	r.fences = [][]byte{disk.Fence}
	r.shown = map[string]origin.Shown{r.DataDir: disk.Shown}
	for _, node := range s.originNodes() {
		r.fences = append(r.fences, node.fence)
		r.shown[node.address] = node.shown
	}
	if err := r.Refuse(s.strangers(r.origins(), disk.Log)); err != nil {
		return old, err
	}
	old = s.survivors(disk)
	old.Members = r.membersAtHand()
	for _, log := range append([]consensus.Log{disk.Log}, old.Logs...) {
		if log.Cluster == old.Cluster && slices.Contains(log.Removed, r.node.ID) {
			return old, r.errRemoved("the log")
		}
	}
	return old, r.Refuse(append(s.unheard(), s.unknownAddress()...))
}

// membersAtHand returns the nodes that repo.toml names, and those whose configs lie beside
// the files at hand. The disk may be older than some.
func (r *recoveryRun) membersAtHand() (members []consensus.Member) {
	for _, name := range credential.Nodes(r.repo.Authority) {
		if id, err := strconv.ParseUint(name, 10, 64); err == nil {
			members = append(members, consensus.Member{ID: id})
		}
	}
	for _, file := range []string{r.ConfigFile, r.RootKeyFile, cmp.Or(r.RepoFile, r.ConfigFile)} {
		for _, node := range nodeConfigsBeside(file, r.repo.RootKey) {
			members = append(members, consensus.Member{ID: node.ID})
		}
	}
	return members
}

// search settles which key lists count, and takes the servers' roots.
func (r *recoveryRun) search(ctx context.Context, log origin.Survivor) (found origin.Found, err error) {
	s := r.servers
	var saved Saved
	var unreadable error
	if r.ReadState != nil {
		saved, unreadable = r.ReadState(r.repo)
	}
	if err := r.settleChain(log, saved); err != nil {
		return found, err
	}
	s.chain = r.chain
	if err := s.listVersions(ctx, log); err != nil {
		return found, err
	}
	found = s.found(r.chain)
	if claimed, err := trust.ParseTakedowns(saved.Takedowns); err == nil {
		if orders, err := r.chain.Through(claimed.Serial >> 32).OpenTakedowns(saved.Takedowns); err == nil {
			found.Takedowns = append(found.Takedowns, orders.Takedowns)
		}
	}
	beside := func(file string) string { return filepath.Join(filepath.Dir(file), AdminKeyFile) }
	adminKeys := []string{r.AdminKeyFile, beside(r.ConfigFile), beside(r.RootKeyFile)}
	if found.Noted, err = notedOrders(r.repo.RootKey, adminKeys...); err != nil {
		return found, err
	}
	if found.Revoked, err = notedRevocations(adminKeys...); err != nil {
		return found, err
	}
	if _, err := os.Stat(r.AdminKeyFile); err != nil && r.AdminKeyFile != "" && len(existingNotes(r.AdminKeyFile, ordersSuffix)) == 0 {
		return found, fail.As(fail.ErrUsage, "takedowns may be noted beside the admin's key: %w; bring it back, or leave out --key and SLIPWAY_KEY", err)
	}
	missing := s.unheard()
	if unreadable != nil {
		why := fmt.Sprintf("this machine's state folder can't be read, and may have seen a later version: %v", unreadable)
		missing = append(missing, origin.Missing{Name: origin.AcknowledgedVersions, Why: why})
	}
	var acknowledged uint64
	if root, err := r.chain.OpenRoot(saved.Root); err == nil {
		acknowledged = root.Version
		found.Saved = root
		if root.Version <= log.Head { // it may show that the log's last entries were committed
			found.Roots = append(found.Roots, root)
		}
	}
	missing = append(missing, r.unfoundVersions(log, acknowledged)...)
	return found, r.Refuse(append(missing, r.retiredVersions(log, saved)...))
}

// rekey signs the key list that opens a fresh range.
func (r *recoveryRun) rekey(ctx context.Context, last uint64) (_ *trust.Chain, secret string, err error) {
	if err := r.servers.refuseIfMoved(ctx); err != nil {
		return nil, "", err
	}
	r.firstNewList = r.chain.Seq() + 1
	for {
		current := r.chain.Latest()
		r.chain, secret, err = r.root.appendKeyList(r.chain, func(key string) trust.KeyList {
			if r.UpTo > 0 { // an earlier key may have signed some of what is given up
				return current.Recover(key, last).UpTo(r.UpTo)
			}
			return current.Recover(key, last)
		})
		if err != nil || (r.chain.Latest().Epoch() > r.usedEpoch && r.chain.Seq() > r.usedSeq) {
			return r.chain, secret, err
		}
	}
}

// checkWritable finds out early that a file can't be replaced.
func checkWritable(file string) error {
	probe, err := os.CreateTemp(filepath.Dir(config.LinkTarget(file)), ".slipway-*")
	if err != nil {
		return fmt.Errorf("%s must be written: %w", file, err)
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

// saveConfigs voids the credentials of the nodes that are left behind, and last writes
// the config without which the node can't start.
func (r *recoveryRun) saveConfigs(done origin.Recovered) error {
	recovered := func(repo config.Repo) config.Repo {
		repo.Origins = addresses(done.Config.Members)
		return withoutNodes(repo, done.Choice.LeftBehind)
	}
	repo, found, err := r.repoBeside(r.ConfigFile)
	if found {
		err = recovered(repo).Save(filepath.Join(filepath.Dir(r.ConfigFile), RepoFile))
	}
	if err != nil {
		return err
	}
	done.Config.Repo = recovered(done.Config.Repo)
	return done.Config.Save(config.LinkTarget(r.ConfigFile))
}

func (r *recoveryRun) describe(done origin.Recovered) Recovered {
	report := Recovered{
		Version: done.Head, From: done.Plan.Content.Version, Seen: max(done.Seen, r.servers.newest(), r.known),
		Unreadable: done.Lost, Forked: done.Plan.Forked, Parted: done.Plan.Parted, Takedowns: done.Orders, Suspended: len(done.Suspended),
	}
	if len(done.Plan.Adopted) == 0 && done.Plan.Certain < report.From {
		report.Renumbered = done.Plan.Certain + 1
	}
	for _, root := range done.Plan.Adopted {
		if !slices.Contains(done.Lost, root.Version) {
			report.Adopted++
		}
	}
	for _, server := range r.servers.all() {
		if server.news.KeySeq > 0 {
			report.Answered++
		}
		if server.untold && server.address != r.node.Address() {
			report.Untold = append(report.Untold, server.address)
		}
		switch {
		case server.log != nil:
			report.Compared = append(report.Compared, server.address)
		case server.address != "" && server.address != r.node.Address():
			report.Unheard = append(report.Unheard, server.address)
		}
	}
	return report
}
