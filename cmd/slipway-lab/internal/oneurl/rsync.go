package oneurl

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/network"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/internal/base/delay"
)

// staleBy is how long a stale mirror of the peer rests between syncs.
const staleBy = time.Minute

// rsync is the peer: each mirror is pushed to after each publish, in two passes, and all of them have the name.
type rsync struct {
	*run
	mirrors []*process.Process
	addrs   []netip.Addr
	wake    []chan struct{}
	// master is locked while a publish rewrites what the mirrors copy.
	master sync.RWMutex
}

// twoPasses copies $1 to $2: new packages first, and then the indexes and the deletions.
const twoPasses = `rsync -rc --exclude dists --exclude repodata --exclude '*.db' --exclude 'repodata.json*' "$1/" "$2" && rsync -rc --delay-updates --delete-delay "$1/" "$2"`

func copyTree(ctx context.Context, from, to string) error {
	_, err := process.Command{Path: "sh", Args: []string{"-c", twoPasses, "sh", from, to}}.Output(ctx)
	return err
}

func (r *rsync) start(ctx context.Context) error {
	master := filepath.Join(r.Scratch, "master")
	if err := copyTree(ctx, r.collection.Dir, master); err != nil {
		return err
	}
	for i := range r.Mirrors {
		host, err := r.addHost(ctx)
		if err != nil {
			return err
		}
		dir := filepath.Join(r.Scratch, fmt.Sprint("mirror-", i))
		if err := copyTree(ctx, master, dir); err != nil {
			return err
		}
		nginx, err := serveFolder(ctx, host, dir, r.Out)
		if err != nil {
			return err
		}
		wake := make(chan struct{}, 1)
		r.mirrors, r.addrs, r.wake = append(r.mirrors, nginx), append(r.addrs, host.Addr), append(r.wake, wake)
		go func() {
			for range wake {
				r.master.RLock()
				_ = copyTree(ctx, master, dir) // the next publish tries again
				r.master.RUnlock()
				if i < r.Stale {
					delay.For(ctx, staleBy)
				}
			}
		}()
	}
	return nil
}

// serveFolder runs nginx on a host's port 80.
func serveFolder(ctx context.Context, host *network.Host, dir, logs string) (*process.Process, error) {
	conf := fmt.Sprintf("daemon off; master_process off; user root; pid %s.pid; events {} http { access_log off; server { listen 80; root %[1]s; }", dir)
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "scgi", "uwsgi"} {
		conf += fmt.Sprintf(" %s_temp_path %s.tmp;", kind, dir)
	}
	if err := os.WriteFile(dir+".conf", []byte(conf+" }"), 0o644); err != nil {
		return nil, err
	}
	nginx := &process.Process{Log: filepath.Join(logs, "nginx.log")}
	nginx.Command = process.Command{Path: "nginx", Args: []string{"-e", "stderr", "-c", dir + ".conf"}, Place: host.Do}
	return nginx, nginx.Serve(ctx, host.Addr.String()+":80")
}

func (r *rsync) publish(ctx context.Context) error {
	r.master.Lock()
	err := copyTree(ctx, r.collection.Dir, filepath.Join(r.Scratch, "master"))
	r.master.Unlock()
	for _, wake := range r.wake {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
	return err
}

func (r *rsync) addresses() []netip.Addr { return r.addrs }

func (r *rsync) targets() (mirrors, doors []*process.Process) { return r.mirrors, nil }

func (r *rsync) finish(*Report) {
	for i, nginx := range r.mirrors {
		close(r.wake[i])
		nginx.Kill()
	}
}
