// Package localcluster runs an origin, its mirrors and a redirector on loopback, a process a
// node, through the same commands that an operator would use. No node outlives it.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	defaultPort    = 8600
	defaultOrigins = 3
	maxOrigins     = 7
	exitConflict   = 3
)

// Options describes a cluster. Where Dir holds one already, a zero Origins or Port means its own.
type Options struct {
	Program          string // the slipway binary
	Dir              string
	Tree             string // to publish; empty for a sample
	Origins, Mirrors int
	Port             int
	Retention        time.Duration
	Timeout          time.Duration
	Notices          io.Writer
}

// Cluster is a running cluster's addresses and files.
type Cluster struct {
	Version    uint64   `json:"version"`
	Origins    []string `json:"origins"`
	Mirrors    []string `json:"mirrors"`
	Redirector string   `json:"redirector"`
	Repo       string   `json:"repo"`
	Key        string   `json:"key"`
	State      string   `json:"state"`
	Tree       string   `json:"tree"`
	Logs       string   `json:"logs"`
	// PIDs gives each node's process, by the name of its log.
	PIDs map[string]int `json:"pids"`

	program string
	sample  bool
}

// Run starts the cluster, publishes, calls ready, and stops it when ctx ends.
func Run(ctx context.Context, o Options, ready func(Cluster) error) error {
	if err := o.locate(); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(o.Dir, "up.lock"))
	locked, err := lock.TryLock()
	if err != nil {
		return err
	}
	if !locked {
		return fmt.Errorf("the cluster in %s is running already", o.Dir)
	}
	defer lock.Close()
	c := Cluster{
		Repo: filepath.Join(o.Dir, admin.RepoFile), Key: filepath.Join(o.Dir, admin.AdminKeyFile), State: filepath.Join(o.Dir, "state"),
		Tree: cmp.Or(o.Tree, filepath.Join(o.Dir, "sample")), Logs: filepath.Join(o.Dir, "logs"), program: o.Program, sample: o.Tree == "",
	}
	if err := o.prepare(c); err != nil {
		return err
	}

	starting, failed := context.WithCancelCause(ctx)
	defer failed(nil)
	nodes := &processes{program: o.Program, logs: c.Logs, pids: map[string]int{}, died: func(err error) {
		if starting.Err() != nil {
			fmt.Fprintln(o.Notices, err)
		}
		failed(err)
	}}
	defer nodes.stop()
	if err := o.start(starting, &c, nodes); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return cmp.Or(context.Cause(starting), err)
	}
	// From here on a node's death is only reported, since users are invited to kill one.
	failed(nil)
	c.PIDs = nodes.pids
	if err := ready(c); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// locate makes the folders absolute, and keeps the keys out of what is published.
func (o *Options) locate() (err error) {
	if o.Dir == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return fail.As(fail.ErrUsage, "give --data DIR: %w", err)
		}
		o.Dir = filepath.Join(cache, "slipway", "up")
	}
	if o.Tree != "" {
		if o.Tree, err = realPath(o.Tree); err != nil {
			return fail.As(fail.ErrUsage, "%w", err)
		}
	}
	if err := os.MkdirAll(o.Dir, 0o700); err != nil {
		return err
	}
	if o.Dir, err = realPath(o.Dir); err != nil {
		return err
	}
	if inside, _ := filepath.Rel(o.Tree, o.Dir); o.Tree != "" && filepath.IsLocal(inside) {
		return fail.As(fail.ErrUsage, "%s is inside %s, so the cluster's keys would be published: choose another --data", o.Dir, o.Tree)
	}
	return nil
}

func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// An origin node takes two ports; the mirrors follow with one each.
func (o *Options) originAddress(i int) string { return "127.0.0.1:" + strconv.Itoa(o.Port+2*i) }
func (o *Options) mirrorAddress(i int) string {
	return "127.0.0.1:" + strconv.Itoa(o.Port+2*o.Origins+i)
}

// redirectorAddress has the port after the mirrors', or any other if that is taken.
func (o *Options) redirectorAddress() (string, error) {
	listener, err := net.Listen("tcp", o.mirrorAddress(o.Mirrors))
	if err != nil {
		if listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			return "", err
		}
	}
	return listener.Addr().String(), listener.Close()
}

// foundingNodes counts the configs that init wrote, whichever nodes have come and gone since.
func foundingNodes(dir string, port int) (count int) {
	layout := Options{Port: port}
	for {
		node, err := origin.LoadConfig(filepath.Join(dir, admin.NodeFile(count)))
		if err != nil || node.Address() != layout.originAddress(count) {
			return count
		}
		count++
	}
}

// prepare writes a new cluster's files, or takes the layout from an earlier run's.
func (o *Options) prepare(c Cluster) error {
	first, err := origin.LoadConfig(filepath.Join(o.Dir, admin.NodeFile(0)))
	_, absent := os.Stat(c.Repo)
	fresh := errors.Is(absent, fs.ErrNotExist)
	origins := defaultOrigins
	port := defaultPort
	if !fresh {
		if err != nil {
			return err
		}
		address, _ := netip.ParseAddrPort(first.Address())
		port = int(address.Port())
		origins = foundingNodes(o.Dir, port)
		if cmp.Or(o.Origins, origins) != origins || cmp.Or(o.Port, port) != port {
			return fail.As(fail.ErrUsage, "%s holds a cluster with --origins %d --port %d; for another, give a new --data", o.Dir, origins, port)
		}
	}
	o.Origins = cmp.Or(o.Origins, origins)
	o.Port = cmp.Or(o.Port, port)
	if o.Origins < 1 || o.Origins > maxOrigins || o.Mirrors < 0 || o.Port < 1 || o.Mirrors > math.MaxUint16+1-o.Port-2*o.Origins {
		return fail.As(fail.ErrUsage, "give 1 to %d --origins, 0 or more --mirrors, and a --port with room for them all", maxOrigins)
	}
	for port := range 2*o.Origins + o.Mirrors { // before the ports are written down for good
		if node := port / 2; !fresh && node < o.Origins && o.hasLeft(c, node) {
			continue
		}
		listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(o.Port+port))
		if err != nil {
			return fmt.Errorf("%w; choose another --port", err)
		}
		listener.Close()
	}
	if fresh {
		var addresses []string
		for i := range o.Origins {
			addresses = append(addresses, o.originAddress(i))
		}
		if err := admin.Init(o.Dir, "demo", addresses, o.Retention); err != nil {
			return err
		}
	}
	if _, err := os.Stat(c.Tree); c.sample && errors.Is(err, fs.ErrNotExist) {
		if err := writeSample(c.Tree); err != nil {
			return err
		}
	}
	return os.MkdirAll(c.Logs, 0o755)
}

// hasLeft reports whether repo.toml shows that a founding node is no member any more. Another may have its address.
func (o *Options) hasLeft(c Cluster, i int) bool {
	repo, repoErr := config.LoadRepo(c.Repo)
	node, nodeErr := origin.LoadConfig(filepath.Join(o.Dir, admin.NodeFile(i)))
	if repoErr != nil || nodeErr != nil {
		return false // which its start reports
	}
	return !slices.Contains(repo.Origins, o.originAddress(i)) || credential.IsRemoved(repo.Authority, origin.NodeName(node.ID))
}

// trustOwnDisk has a node go on after a reboot with no vouch, even if it is the only one.
func trustOwnDisk(configFile string) error {
	var node origin.Config
	if err := config.Decode(configFile, &node); err != nil {
		return err
	}
	if node.TrustOwnDisk {
		return nil
	}
	node.TrustOwnDisk = true
	return node.Save(configFile)
}

func (o *Options) start(ctx context.Context, c *Cluster, nodes *processes) error {
	repo, err := config.LoadRepo(c.Repo)
	if err != nil {
		return err
	}
	for i := range o.Origins { // whoever added a member also runs it
		if o.hasLeft(*c, i) {
			continue
		}
		if err := trustOwnDisk(filepath.Join(o.Dir, admin.NodeFile(i))); err != nil {
			return err
		}
		name := fmt.Sprint("origin-", i)
		if err := nodes.start(name, "origin", "--config", filepath.Join(o.Dir, admin.NodeFile(i)), "--data", filepath.Join(o.Dir, name)); err != nil {
			return err
		}
		c.Origins = append(c.Origins, "http://"+o.originAddress(i))
	}
	a, err := admin.Open(c.Repo, c.Key, o.Timeout)
	if err != nil {
		return err
	}
	defer a.Close()
	if _, err := os.Stat(filepath.Join(o.Dir, control.FoundingTokenFile)); err == nil { // however long ago a first run was cut short
		if err := a.Found(ctx); err != nil {
			return err
		}
	}
	for i := range o.Mirrors {
		name := fmt.Sprint("mirror-", i)
		url := "http://" + o.mirrorAddress(i)
		key := filepath.Join(o.Dir, name+".key")
		if _, err = os.Stat(key); errors.Is(err, fs.ErrNotExist) {
			err = a.Grant(ctx, credential.Mirror, name, admin.Limits{}, key)
		} else {
			err = a.GrantAgain(ctx, key)
		}
		if err != nil {
			return err
		}
		if err := nodes.start(name, "mirror", "--repo", c.Repo, "--key", key, "--data", filepath.Join(o.Dir, name), "--listen", o.mirrorAddress(i), "--advertise", url); err != nil {
			return err
		}
		c.Mirrors = append(c.Mirrors, url)
	}
	repo.Mirrors = c.Mirrors // as "repo refresh" would, once they had joined
	if err := repo.Save(c.Repo); err != nil {
		return err
	}

	printed, err := nodes.run(ctx, o.Notices, "publish", c.Tree, "--repo", c.Repo, "--key", c.Key, "--state", c.State, "--timeout", o.Timeout.String())
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && c.sample && exit.ExitCode() == exitConflict {
		// The user can settle that only while the cluster runs.
		printed, err = nodes.run(ctx, o.Notices, "pin", "--origin", "--repo", c.Repo, "--state", c.State, "--timeout", o.Timeout.String())
	}
	if err == nil {
		c.Version, err = strconv.ParseUint(strings.TrimSpace(printed), 10, 64)
	}
	if err != nil {
		return fmt.Errorf("publish %s: %w", c.Tree, err)
	}
	if err := awaitVersion(ctx, slices.Concat(c.Origins, c.Mirrors), c.Version); err != nil {
		return err
	}
	address, err := o.redirectorAddress()
	if err != nil {
		return err
	}
	c.Redirector = "http://" + address
	if err := nodes.start("redirector", "redirector", "--repo", c.Repo, "--state", filepath.Join(o.Dir, "redirector"), "--listen", address); err != nil {
		return err
	}
	return awaitVersion(ctx, []string{c.Redirector}, c.Version)
}

// awaitVersion returns once all the servers offer a version.
func awaitVersion(ctx context.Context, servers []string, version uint64) error {
	for _, url := range servers {
		for server := wire.NewClient(url, http.DefaultClient); ; time.Sleep(20 * time.Millisecond) {
			if status, err := server.Status(ctx); err == nil && status.Version >= version {
				break
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
		}
	}
	return nil
}
