package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/internal/base/delay"
)

// Options describes a new repository.
type Options struct {
	Binary    string
	Dir       string   // for keys, config files and every node's data
	Logs      string   // a folder for each node's log
	Origins   []string // HOST:PORT
	Retention time.Duration
	Env       []string      // NAME=VALUE, for every server
	Place     process.Place // of the origin nodes and the admin
}

// Cluster is a repository's servers. Its CLI is the admin's.
type Cluster struct {
	CLI
	Origins []*Server

	options Options
	mu      sync.Mutex
	servers []*Server
}

// Server is an origin node or a mirror. Its command may be edited while it is down.
type Server struct {
	process.Process
	Name  string
	URL   string
	Data  string
	Marks string // an origin node's off-disk marks: remove them to mimic a reboot
}

var direct = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// Init creates the repository. It starts nothing.
func Init(ctx context.Context, o Options) (*Cluster, error) {
	setup := filepath.Join(o.Dir, "setup")
	c := &Cluster{options: o, CLI: CLI{
		Binary: o.Binary, Repo: filepath.Join(setup, "repo.toml"), Key: filepath.Join(setup, "admin.key"),
		State: filepath.Join(o.Dir, "admin-state"), Place: o.Place,
	}}
	args := []string{"init", setup, "--retention", o.Retention.String()}
	for _, addr := range o.Origins {
		args = append(args, "--origin", addr)
		c.PlanOrigin(addr)
	}
	_, err := c.Run(ctx, args...)
	return c, errors.Join(err, os.MkdirAll(o.Logs, 0o755))
}

// StartOrigins starts the origin nodes that are down.
func (c *Cluster) StartOrigins() (err error) {
	for _, origin := range c.Origins {
		err = errors.Join(err, origin.Start())
	}
	return err
}

// AddOrigin makes addr a member of a running origin, and returns the new, empty
// node, ready to start.
func (c *Cluster) AddOrigin(ctx context.Context, addr string) (*Server, error) {
	origin, config := c.PlanOrigin(addr)
	_, err := c.Run(ctx, "member", "add", addr, "-o", config)
	return origin, err
}

// AddMirror grants a mirror a key, which takes a running origin, and returns the
// mirror, ready to start and join the fleet at addr.
func (c *Cluster) AddMirror(ctx context.Context, name, addr string, place process.Place, flags ...string) (*Server, error) {
	key := filepath.Join(c.options.Dir, name+".key")
	if _, err := c.Run(ctx, "grant", "mirror", name, "-o", key); err != nil {
		return nil, err
	}
	args := append([]string{"mirror", "--listen", addr, "--advertise", "http://" + addr, "--key", key}, flags...)
	return c.add(name, addr, place, key, args...), nil
}

// AddCache returns a cache, ready to start.
func (c *Cluster) AddCache(name, addr string, flags ...string) *Server {
	return c.add(name, addr, nil, "", append([]string{"cache", "--listen", addr}, flags...)...)
}

// AddRedirector returns a redirector, ready to start.
func (c *Cluster) AddRedirector(name, addr string, place process.Place, flags ...string) *Server {
	return c.add(name, addr, place, "", append([]string{"redirector", "--listen", addr}, flags...)...)
}

// PlanOrigin returns another origin node, and its config file, which is for "init"
// or "member add" to write.
func (c *Cluster) PlanOrigin(addr string) (_ *Server, config string) {
	name := fmt.Sprintf("origin-%d", len(c.Origins))
	config = filepath.Join(filepath.Dir(c.Repo), name+".toml")
	s := c.add(name, addr, c.options.Place, "", "origin", "--config", config)
	c.Origins = append(c.Origins, s)
	return s, config
}

func (c *Cluster) add(name, addr string, place process.Place, key string, args ...string) *Server {
	s := &Server{Name: name, URL: "http://" + addr, Data: filepath.Join(c.options.Dir, name)}
	s.Marks = s.Data + "-marks"
	user := CLI{Binary: c.Binary, Repo: c.Repo, Key: key, State: s.Data + "-state", Place: place}
	s.Command = user.Command(append(args, "--data", s.Data)...)
	s.Env = slices.Concat(s.Env, c.options.Env, []string{"SLIPWAY_MARK_DIR=" + s.Marks})
	s.Log = filepath.Join(c.options.Logs, name+".log")
	c.mu.Lock()
	defer c.mu.Unlock()
	c.servers = append(c.servers, s)
	return s
}

// Servers returns every origin node and mirror.
func (c *Cluster) Servers() []*Server {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.servers)
}

// Close kills every server.
func (c *Cluster) Close() {
	var killing sync.WaitGroup
	for _, s := range c.Servers() {
		killing.Go(s.Kill)
	}
	killing.Wait()
}

// Member is an origin node, as another one sees it.
type Member struct {
	Address         string
	Leader, Healthy bool
}

// Members returns an origin node's view of the origin, or nil if it doesn't answer.
func (s *Server) Members(ctx context.Context) []Member {
	var status struct{ Members []Member }
	if body, err := Get(ctx, direct, s.URL+"/status"); err != nil || json.Unmarshal(body, &status) != nil {
		return nil
	}
	return status.Members
}

// Leader returns the origin node that says it leads.
func (c *Cluster) Leader(ctx context.Context) (*Server, error) {
	for _, origin := range c.Origins {
		if slices.ContainsFunc(origin.Members(ctx), func(m Member) bool { return m.Leader && "http://"+m.Address == origin.URL }) {
			return origin, nil
		}
	}
	return nil, errors.New("no origin node says that it leads")
}

// Await returns once the server offers the version or a later one.
func (s *Server) Await(ctx context.Context, version uint64) error {
	for start := time.Now(); s.Running(); {
		if latest, err := Latest(ctx, direct, s.URL); err == nil && latest >= version {
			return nil
		}
		if !delay.For(ctx, 20*time.Millisecond+time.Since(start)/20) {
			return fmt.Errorf("wait for version %d on %s: %w", version, s.Name, ctx.Err())
		}
	}
	return fmt.Errorf("%s is not running: see %s", s.Name, s.Log)
}
