package chaos

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// startCache puts a cache and its users beside the cluster, and breaks it until the faults end.
// It is small, so that it must evict. finish is for when the cluster has settled.
func (r *run) startCache(ctx context.Context) (finish func()) {
	if r.UpgradeFrom != "" || !helpMentions(ctx, r.Binary, "cache", "--size") {
		return func() {}
	}
	n := &node{Server: r.cluster.AddCache("cache", "127.0.0.1:7100", "--size", "8MB", "--timeout", "2s")}
	l := r.lane(ctx, "cache")
	l.check(n, n.Start())
	using, stop := context.WithCancel(ctx)
	var beside sync.WaitGroup
	beside.Go(func() { r.load.UseCache(using, n.URL) })
	beside.Go(func() { l.breakCache(n) })
	return func() {
		stop()
		beside.Wait()
		r.load.AuditCache(ctx, n.URL)
		l.awaitErasure(n)
		r.stopReader(n)
	}
}

// stopReader stops a cache or a redirector, which must not have crashed.
func (r *run) stopReader(n *node) {
	r.stop(n)
	if log, _ := os.ReadFile(n.Log); n.Crashes() > 0 || bytes.Contains(log, []byte("panic")) {
		r.recorder.Incident("%s ended by itself or panicked: see its log", n.Name)
	}
}

// breakCache kills and pauses a cache, and cuts its files short as a power cut would.
func (l *lane) breakCache(n *node) {
	for l.next(6 * time.Second) {
		if l.oneIn(3) {
			n.Pause()
			l.sleep(retention)
			n.Resume()
			continue
		}
		n.Kill()
		files, _ := filepath.Glob(filepath.Join(n.Data, "objects", "*")) // the pattern is sound
		for _, file := range files {
			if l.oneIn(10) {
				l.check(n, os.Truncate(file, l.Int64N(1000)))
			}
		}
		l.check(n, n.Start())
	}
}
