package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin"
)

// AddMember admits a new origin node and writes its config to a new file. The
// node gets a vote once it has been started and has caught up.
func (a *Admin) AddMember(ctx context.Context, address, file string) error {
	cluster, err := control.ReadCluster.Do(ctx, a.origin, control.None{})
	if err != nil {
		return err
	}
	// A random id is new even to a cluster that has been recovered from an old disk.
	member := control.Member{ID: 1 + rand.Uint64N(math.MaxInt64), Address: address}
	cluster.Members = append(cluster.Members, member)
	repo := a.repo
	repo.Origins = addresses(cluster.Members)
	node, err := nodeConfig(a.key, repo, cluster, member.ID)
	if err = errors.Join(err, vacant(file)); err != nil {
		return err
	}
	if err := a.introduce(ctx, file, node.Save, func() error {
		_, err := control.AddMember.Do(ctx, a.origin, member)
		return err
	}); err != nil {
		return err
	}
	return a.record(cluster)
}

// RemoveMember takes the node at address out of the origin for good. Whoever has
// the new repo.toml no longer takes its credential for an origin's.
func (a *Admin) RemoveMember(ctx context.Context, address string) error {
	cluster, err := control.ReadCluster.Do(ctx, a.origin, control.None{})
	if err != nil {
		return err
	}
	i := slices.Index(addresses(cluster.Members), address)
	switch {
	case i < 0:
		return fail.As(fail.ErrNotFound, "%q is not a member; they are %q", address, addresses(cluster.Members))
	case len(cluster.Members) == 1:
		return fail.As(fail.ErrUsage, "%s is the only member", address)
	}
	if _, err := control.RemoveMember.Do(ctx, a.origin, cluster.Members[i]); err != nil {
		return err
	}
	a.repo.Authority = credential.WithoutNode(a.repo.Authority, origin.NodeName(cluster.Members[i].ID))
	cluster.Members = slices.Delete(cluster.Members, i, i+1)
	return a.record(cluster)
}

// record writes a new membership into repo.toml, and into the remaining
// members' configs that lie beside it.
func (a *Admin) record(cluster control.Cluster) error {
	a.repo.Origins = addresses(cluster.Members)
	err := a.repo.Save(a.repoFile)
	dir := filepath.Dir(a.repoFile)
	files, _ := fs.Glob(os.DirFS(dir), "*.toml") // the pattern is valid
	for _, name := range files {
		file := filepath.Join(dir, name)
		node, unreadable := origin.LoadConfig(file)
		if node.Members = cluster.Members; unreadable == nil && node.Cluster == cluster.Name && node.Address() != "" {
			node.Repo, node.OnlineKey = a.repo, "" // the cluster is founded
			err = errors.Join(err, node.Save(file))
		}
	}
	if err != nil {
		return fmt.Errorf("the members have changed, but the files could not be updated: %w", err)
	}
	return nil
}

func addresses(members []control.Member) (all []string) {
	for _, m := range members {
		all = append(all, m.Address)
	}
	return all
}
