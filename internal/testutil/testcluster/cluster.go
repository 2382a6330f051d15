// Package testcluster runs a real origin inside a test's process: real disks
// and Raft, on free loopback ports or on a simulated clock and network.
package testcluster

import (
	"bytes"
	"cmp"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// Timeout is how long the cluster's clients keep trying. It is long only so
// that a busy machine fails no test.
const Timeout = 3 * time.Minute

// simulatedTimeout takes its place on a simulated clock, where only the
// product's own waits count against it.
const simulatedTimeout = time.Minute

// patience is the timeout for the caller's clock. A simulated one starts in the year 2000.
func patience() time.Duration {
	if time.Now().Year() == 2000 {
		return simulatedTimeout
	}
	return Timeout
}

// Options describes a cluster. The zero value is one node with the usual retention.
type Options struct {
	Nodes     int
	Retention time.Duration
	// FS, if set, makes the file system under each first node's store.
	FS func() vfs.FS
	// Sound says that no store is damaged. The test then fails if a publish waits for a repair, which a retry would hide.
	Sound bool
}

// A Cluster is a running origin. It stops when the test ends.
type Cluster struct {
	Dir      string // holds what init writes
	RepoFile string
	AdminKey string // a file
	RootKey  string // a file
	Repo     config.Repo
	Nodes    []*Node
	Admin    *admin.Admin

	t         testing.TB
	simulated bool
	sound     bool
}

// logOutput is where the nodes log.
type logOutput struct{ *Cluster }

func (c logOutput) Write(line []byte) (int, error) {
	if c.sound && bytes.Contains(line, []byte(origin.UnreadObject)) {
		c.t.Errorf("a sound store logged: %s", line)
	}
	return c.t.Output().Write(line)
}

// Start returns a cluster that is ready for a publish.
func Start(t testing.TB, o Options) *Cluster {
	t.Helper()
	return start(t, o, false)
}

func start(t testing.TB, o Options, simulated bool) *Cluster {
	t.Helper()
	dir := t.TempDir()
	c := &Cluster{
		t: t, simulated: simulated, sound: o.Sound, Dir: dir, RepoFile: filepath.Join(dir, admin.RepoFile),
		AdminKey: filepath.Join(dir, admin.AdminKeyFile), RootKey: filepath.Join(dir, admin.RootKeyFile),
	}
	var addresses []string
	for range max(o.Nodes, 1) {
		addresses = append(addresses, c.NewNode().Address)
	}
	c.must(admin.Init(dir, "test", addresses, cmp.Or(o.Retention, admin.DefaultRetention)))
	var err error
	c.Repo, err = config.LoadRepo(c.RepoFile)
	c.must(err)
	c.Admin, err = admin.Open(c.RepoFile, c.AdminKey, patience())
	c.must(err)
	t.Cleanup(c.Admin.Close)
	for _, n := range c.Nodes {
		if o.FS != nil {
			n.FS = o.FS()
		}
		n.Start()
	}
	c.must(c.Admin.Found(t.Context()))
	c.Leader()
	for _, n := range c.Nodes {
		n.AwaitVersion(0)
	}
	return c
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Client returns a client that uses the credential in keyFile.
func (c *Cluster) Client(keyFile string) *control.Client {
	c.t.Helper()
	client, err := control.Open(c.Repo, keyFile, patience())
	c.must(err)
	c.t.Cleanup(client.Close)
	return client
}

// Grant makes a credential, and returns its file.
func (c *Cluster) Grant(role credential.Role, name string, prefixes ...string) string {
	c.t.Helper()
	return c.GrantWith(role, name, admin.Limits{Prefixes: prefixes})
}

// GrantWith is [Cluster.Grant] with any limits.
func (c *Cluster) GrantWith(role credential.Role, name string, limits admin.Limits) string {
	c.t.Helper()
	file := filepath.Join(c.t.TempDir(), name+".key")
	c.must(c.Admin.Grant(c.t.Context(), role, name, limits, file))
	return file
}

// Leader waits for a node to lead, and returns it.
func (c *Cluster) Leader() (leader *Node) {
	c.t.Helper()
	Eventually(c.t, func() error {
		for _, leader = range c.Nodes {
			if self, _, err := leader.status(); err == nil && self.Leader && self.Healthy {
				return nil
			}
		}
		return errors.New("no node leads")
	})
	return leader
}

// AddMember admits a new node and starts it.
func (c *Cluster) AddMember() *Node {
	c.t.Helper()
	n := c.NewNode()
	c.must(c.Admin.AddMember(c.t.Context(), n.Address, n.ConfigFile))
	c.Repo.Origins = append(c.Repo.Origins, n.Address)
	n.Start()
	return n
}

// Eventually waits until unmet returns nil.
func Eventually(t testing.TB, unmet func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience()); ; time.Sleep(10 * time.Millisecond) {
		err := unmet()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", patience(), err)
		}
	}
}
