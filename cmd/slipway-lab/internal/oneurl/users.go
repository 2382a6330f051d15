package oneurl

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/testutil/testdistro"
)

// longestRest is the most that a user waits between installs.
const longestRest = 5 * time.Second

// A user installs again and again on one machine.
type user struct {
	testdistro.Client
	number int
	shared bool // its address, with another that has the same tool
	keeps  bool // its indexes
	waits  bool // between the update and the install
}

// An install is an update and what follows it.
type install struct {
	*user
	began, updated, resumed, ended time.Time
	app, lib                       int
	err                            error
}

// addUsers gives each tool five machines: three alone at their addresses, and two at one that all tools share.
// Each awkward tool has the first two.
func (r *run) addUsers(ctx context.Context) (users []*user, _ error) {
	urls := []string{"http://" + name}
	if r.TwoEntries {
		urls = append(urls, "http://"+secondName)
	}
	office, err := r.addHost(ctx)
	if err != nil {
		return nil, err
	}
	for _, tool := range slices.Concat(r.Tools, r.Awkward) {
		machines := []*user{{}, {keeps: true}, {keeps: true, waits: true}, {shared: true}, {shared: true, keeps: true}}
		if tool.Label != "" {
			machines = machines[:2]
		}
		for _, u := range machines {
			host := office
			if !u.shared {
				if host, err = r.addHost(ctx); err != nil {
					return nil, err
				}
			}
			u.number = len(users)
			u.Client = newClient(tool, filepath.Join(r.Scratch, fmt.Sprint("user", u.number)), host)
			if err := u.Point(urls...); err != nil {
				return nil, err
			}
			users = append(users, u)
		}
	}
	return users, nil
}

// newClient returns a client that runs on a host, below the servers' priority.
func newClient(tool testdistro.Tool, dir string, host *network.Host) testdistro.Client {
	return testdistro.Client{Tool: tool, Dir: dir, Run: func(ctx context.Context, script string) error {
		_, err := process.Command{
			Path: "sh", Args: []string{"-ec", `cd "$W"; exec >&2; ` + script}, Env: []string{"W=" + dir, "HOME=" + dir, "LC_ALL=C"}, Place: host.Do, Nice: 10,
		}.Output(ctx)
		return err
	}}
}

// use begins installs while running lasts. It tries none again.
func (r *run) use(ctx, running context.Context, u *user) error {
	random := rand.New(rand.NewPCG(r.Seed, uint64(u.number)))
	for delay.For(running, time.Duration(random.Int64N(int64(longestRest)))) {
		if !u.keeps {
			if err := u.Forget(); err != nil {
				return err
			}
		}
		i := install{user: u, began: time.Now()}
		i.err = u.Update(ctx)
		i.updated = time.Now()
		if i.err == nil && u.waits {
			delay.For(running, r.Wait)
		}
		i.resumed = time.Now()
		if i.err == nil {
			i.app, i.lib, i.err = u.Install(ctx)
		}
		i.ended = time.Now()
		r.mu.Lock()
		r.installs = append(r.installs, i)
		r.mu.Unlock()
	}
	return ctx.Err()
}
