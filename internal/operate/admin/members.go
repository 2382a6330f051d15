package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// AddMember admits a new origin node and writes its config to a new file. The
// node gets a vote once it has been started and has caught up.
func (a *Admin) AddMember(ctx context.Context, address, file string) error {
	if err := config.CheckIsFile(a.repoFile); err != nil {
		return err
	}
	cluster, err := a.readCluster(ctx)
	if err != nil {
		return err
	}
	// A random id is new even to a cluster that has been recovered from an old disk.
	member := control.Member{ID: 1 + rand.Uint64N(math.MaxInt64), Address: address}
	cluster.Members = append(cluster.Members, member)
	node, err := nodeConfig(a.key, a.repoOf(cluster), cluster, member.ID)
	if err = errors.Join(err, checkNewOutput(file)); err != nil {
		return err
	}
	if err := a.saveAndRegister(ctx, file, node.Save, func() error {
		_, err := control.AddMember.Do(ctx, a.origin, member)
		return err
	}); err != nil {
		return err
	}
	return a.saveMembership(cluster)
}

// RemoveMember takes the node at address out of the origin for good. Whoever has
// the new repo.toml no longer takes its credential for an origin's.
func (a *Admin) RemoveMember(ctx context.Context, address string) error {
	if err := config.CheckIsFile(a.repoFile); err != nil {
		return err
	}
	before := a.repo
	cluster, err := a.readCluster(ctx)
	if err != nil {
		return err
	}
	i := slices.Index(Addresses(cluster.Members), address)
	switch {
	case i < 0 && slices.Contains(before.Origins, address) && before.Authority != a.repo.Authority:
		return nil // an earlier run removed it, and got no reply
	case i < 0:
		return fail.As(fail.ErrNotFound, "%q is not a member; they are %q", address, Addresses(cluster.Members))
	case len(cluster.Members) == 1:
		return fail.As(fail.ErrUsage, "%s is the only member", address)
	}
	if _, err := control.RemoveMember.Do(ctx, a.origin, cluster.Members[i]); err != nil {
		return err
	}
	cluster.Removed = append(cluster.Removed, cluster.Members[i].ID)
	cluster.Members = slices.Delete(cluster.Members, i, i+1)
	return a.saveMembership(cluster)
}

// RetireMember is RemoveMember, and then replaces the online key, which stays on that node's disk.
func (a *Admin) RetireMember(ctx context.Context, address, rootKeyFile string) (trust.KeyList, error) {
	root, err := LoadRootKey(rootKeyFile, a.repo)
	if err == nil {
		err = CheckWritable(root.ListsFile)
	}
	if err != nil {
		return trust.KeyList{}, fmt.Errorf("nothing has changed, because that node's disk has the online key, and only the root key can replace it: %w; "+
			"give --root-key FILE or, if the disk is destroyed or stays safe until you run slipway rotate, --keep-online-key", err)
	}
	err = a.RemoveMember(ctx, address)
	if errors.Is(err, fail.ErrNotFound) { // an earlier run may have removed it, and not got as far as the key
		if cluster, readErr := a.readCluster(ctx); readErr != nil || slices.Contains(cluster.KeyHolders, address) {
			err = readErr
		}
	}
	if err != nil {
		return trust.KeyList{}, err
	}
	remaining, err := Open(a.repoFile, a.keyFile, a.timeout) // which no longer trusts that node
	if err != nil {
		return trust.KeyList{}, err
	}
	defer remaining.Close()
	remaining.ReadState = a.ReadState
	list, err := remaining.rotate(ctx, rootKeyFile, rotation{onlyCurrent: true})
	if err != nil {
		return list, fmt.Errorf("%s has been removed, but its disk can sign versions until you run slipway rotate: %w", address, err)
	}
	return list, nil
}

// Vouch tells the node at address that its disk is the one it last ran on, so
// that it may count without a missing member.
func (a *Admin) Vouch(ctx context.Context, address string) error {
	if err := config.CheckAddr(address); err != nil {
		return fail.As(fail.ErrUsage, "%w", err)
	}
	return a.origin.Vouch(ctx, address)
}

// readCluster returns the membership, having recorded any change that repo.toml
// has missed, as it does when a command gets no reply.
func (a *Admin) readCluster(ctx context.Context) (control.Cluster, error) {
	if err := a.origin.FindTrueOrigin(ctx); err != nil {
		return control.Cluster{}, err
	}
	cluster, err := control.ReadCluster.Do(ctx, a.origin, control.None{})
	if err != nil {
		return cluster, err
	}
	saved := a.repo.Authority
	authority, err := a.withLatestRecovery(ctx)
	if err != nil {
		return cluster, err
	}
	a.repo.Authority = authority
	now := a.repoOf(cluster)
	changed := now.Authority != saved || slices.ContainsFunc(now.Origins, func(o string) bool { return !slices.Contains(a.repo.Origins, o) })
	if changed && config.IsVariable(a.repoFile) {
		slog.Warn("the origin's members have changed, and a variable can't be updated: run this with repo.toml as a file, and hand that out")
	} else if changed {
		err = a.saveMembership(cluster)
	}
	return cluster, err
}

// repoOf returns repo.toml as it should be for a membership.
func (a *Admin) repoOf(cluster control.Cluster) config.Repo {
	repo := a.repo
	repo.Origins = Addresses(cluster.Members)
	return WithoutNodes(repo, cluster.Removed)
}

// WithoutNodes voids origin nodes' credentials.
func WithoutNodes(repo config.Repo, ids []uint64) config.Repo {
	for _, id := range ids {
		repo.Authority = credential.WithoutNode(repo.Authority, origin.NodeName(id))
	}
	return repo
}

// saveMembership writes a membership into the members' configs that lie beside repo.toml,
// and last into that, so that the next run mends any failure.
func (a *Admin) saveMembership(cluster control.Cluster) (err error) {
	repo := a.repoOf(cluster)
	for _, m := range cluster.Members { // a recovery from an older disk must void them
		repo.Authority = credential.WithNode(repo.Authority, origin.NodeName(m.ID))
	}
	for file, node := range NodeConfigsBeside(a.repoFile, repo.RootKey) {
		node.Members = cluster.Members
		if node.Address() != "" {
			node.Cluster = cluster.Name // this may be a copy that a recovery didn't rewrite
			node.Repo = forNodes(repo)
			// It may have been raised on the nodes alone, whose configs this one is to replace.
			node.Retention = max(node.Retention, units.Duration(cluster.Retention))
			node.OnlineKey = "" // only needed to found the cluster
			err = errors.Join(err, node.Save(config.LinkTarget(file)))
		}
	}
	if err == nil {
		err = repo.Save(a.repoFile)
	}
	if err != nil {
		return fmt.Errorf("the members have changed, but the files could not be updated: %w; mend that and run this again", err)
	}
	a.repo = repo
	return nil
}

// NodeConfigsBeside returns a repository's node configs in the folder of a file, by their paths.
func NodeConfigsBeside(file, rootKey string) map[string]origin.Config {
	nodes := map[string]origin.Config{}
	dir := filepath.Dir(file)
	names, _ := fs.Glob(os.DirFS(dir), "*.toml") // the pattern is valid
	for _, name := range names {
		path := filepath.Join(dir, name)
		if node, err := ReadNodeConfig(path); err == nil && node.Repo.RootKey == rootKey {
			nodes[path] = node
		}
	}
	return nodes
}

// ReadNodeConfig is [origin.LoadConfig] for a config that will be saved again. It leaves relative paths as they are.
func ReadNodeConfig(file string) (node origin.Config, err error) {
	if _, err := origin.LoadConfig(file); err != nil {
		return node, err
	}
	err = config.Decode(file, &node)
	return node, err
}

// forNodes leaves out the settings that are only for readers.
func forNodes(repo config.Repo) config.Repo {
	repo.Mirrors = nil
	repo.PublicURLs = nil
	return repo
}

// Addresses returns the members' public addresses.
func Addresses(members []control.Member) (all []string) {
	for _, m := range members {
		all = append(all, m.Address)
	}
	return all
}
