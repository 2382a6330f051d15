// Package recovery starts the origin again on one node, after a majority of its disks is lost.
//
// It has three steps:
//   - collect.go asks every server, backup and file for what it knows. That changes nothing,
//     and silence is recorded, not taken for absence.
//   - Package plan decides what to keep, with no I/O, or has questions for the operator.
//   - execute.go carries the plan out. Until it replaces the log, it only adds objects and exports.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// Options describe a recovery.
type Options struct {
	ConfigFile, DataDir, RootKeyFile string
	// RepoFile is the newest repo.toml at hand. If it is empty, one beside the config or
	// the root key is read. Only one beside the config is rewritten.
	RepoFile string
	// AdminKeyFile is only a place to look for the admin's notes, as are the config's folder and the root key's.
	AdminKeyFile string
	// Mirrors are asked, besides those in any list that is found.
	Mirrors []string
	Sources []Source
	// ReadState, unless nil, returns what a publisher or client has saved of the repository.
	ReadState func(config.Repo) (admin.Saved, error)
	// Watch is how long to look for signs that a majority which was given up still works. See [DefaultWatch].
	Watch time.Duration
	plan.Choices
	Logger *slog.Logger
}

// A run holds what one recovery has open.
type run struct {
	Options
	node    origin.Config
	repo    config.Repo  // the newest that is known
	first   *trust.Chain // as far as key list 1
	rootKey admin.RootKey
	folder  *origin.Folder
	servers *survey
	old     consensus.Survivors
}

// Run retires every online key, moves to a fresh range of numbers, and rewrites the node's
// config as that of a cluster of one. A dry run signs nothing, since a recovery's key
// list stops the origin that it replaces however it gets there.
func (o Options) Run(ctx context.Context) (_ Report, err error) {
	r, err := o.load()
	if err != nil {
		return Report{}, err
	}
	if r.folder, err = origin.OpenFolder(o.DataDir, r.first, r.Logger); err != nil {
		return Report{}, err
	}
	defer func() { err = errors.Join(err, r.folder.Store.Close()) }()
	if r.servers, err = r.newSurvey(); err != nil {
		return Report{}, err
	}
	defer r.servers.close()

	evidence, err := r.collect(ctx)
	if err != nil {
		return Report{}, err
	}
	return r.execute(ctx, evidence)
}

// load reads the files that were named, and finds out early if one can't be replaced.
func (o Options) load() (r *run, err error) {
	r = &run{Options: o}
	r.Logger = cmp.Or(o.Logger, slog.Default())
	r.Without = nil
	for _, name := range o.Without {
		r.Without = append(r.Without, strings.TrimRight(name, "/"))
	}
	if o.Watch < 0 {
		return nil, fail.As(fail.ErrUsage, "--watch can't be negative")
	}
	for _, url := range o.Mirrors {
		if err := trust.CheckURL(url); err != nil {
			return nil, fail.As(fail.ErrUsage, "--mirror: %w", err)
		}
	}
	if r.node, err = admin.ReadNodeConfig(o.ConfigFile); err != nil {
		return nil, err
	}
	if r.rootKey, err = admin.LoadRootKey(o.RootKeyFile, r.node.Repo); err != nil {
		return nil, err
	}
	if r.repo, err = r.loadRepo(); err != nil {
		return nil, err
	}
	if credential.IsRemoved(r.repo.Authority, origin.NodeName(r.node.ID)) {
		return nil, r.errRemoved("repo.toml")
	}
	if r.first, err = r.repo.Chain(); err != nil {
		return nil, err
	}
	return r, errors.Join(admin.CheckWritable(r.rootKey.ListsFile), admin.CheckWritable(o.ConfigFile))
}

// loadRepo returns the repo.toml at hand, or else the copy in the node's config.
func (r *run) loadRepo() (config.Repo, error) {
	if r.RepoFile != "" {
		repo, err := config.LoadRepo(r.RepoFile)
		if err != nil {
			return repo, err
		}
		if repo.RootKey != r.node.Repo.RootKey {
			return repo, fail.As(fail.ErrUsage, "%s and %s are of different repositories", r.RepoFile, r.ConfigFile)
		}
		return repo, nil
	}
	for _, file := range []string{r.ConfigFile, r.RootKeyFile} {
		repo, found, err := r.repoBeside(file)
		if err != nil {
			return repo, err
		}
		if found {
			return repo, nil
		}
	}
	return r.node.Repo, nil
}

func (r *run) repoBeside(file string) (_ config.Repo, found bool, _ error) {
	file = beside(file, admin.RepoFile)
	if _, err := os.Stat(file); errors.Is(err, fs.ErrNotExist) {
		return config.Repo{}, false, nil
	}
	repo, err := config.LoadRepo(file)
	if err != nil {
		return repo, false, err
	}
	return repo, repo.RootKey == r.node.Repo.RootKey, nil
}

func beside(file, name string) string { return filepath.Join(filepath.Dir(file), name) }

func (r *run) errRemoved(source string) error {
	return fail.As(fail.ErrUsage, "%s says that the node of %s has been removed, so publishers would refuse it: "+
		"give --config the config of a present member, which may be used with this data folder", source, r.ConfigFile)
}
