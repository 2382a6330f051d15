package chaos

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// startRedirectors puts three redirectors and their users beside the cluster, and breaks one at a time until the faults end.
// finish is for when the cluster has settled.
func (r *run) startRedirectors(ctx context.Context) (finish func()) {
	if !r.Archive {
		return func() {}
	}
	var addrs, peers []string
	for i := range 3 {
		addrs = append(addrs, fmt.Sprint("127.0.0.1:", 7200+i))
		peers = append(peers, "--peer", "http://"+addrs[i])
	}
	l := r.lane(ctx, "redirectors")
	var nodes []*node
	for i, addr := range addrs {
		n := &node{Server: r.cluster.AddRedirector(fmt.Sprint("redirector-", i), addr, nil, peers...)}
		l.check(n, n.Start())
		nodes = append(nodes, n)
	}
	using, stop := context.WithCancel(ctx)
	var beside sync.WaitGroup
	beside.Go(func() { r.load.UseRedirectors(using, urls(nodes)) })
	beside.Go(func() { l.breakRedirectors(nodes) })
	return func() {
		stop()
		beside.Wait()
		for _, n := range nodes {
			r.load.AuditRedirector(ctx, n.URL)
		}
		for _, n := range nodes {
			r.stopReader(n)
		}
	}
}

func (l *lane) breakRedirectors(nodes []*node) {
	for l.next(4 * time.Second) {
		n := pick(l, nodes)
		if l.oneIn(3) {
			n.Pause()
			l.sleep(retention)
			n.Resume()
			continue
		}
		n.Kill()
		l.sleep(time.Second)
		l.check(n, n.Start())
	}
}
