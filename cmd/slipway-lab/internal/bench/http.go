package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
)

const smallFile = 16 << 10

func (b *bench) nginx() process.Command { return command("nginx", "-e", "stderr", "-c") }

func (b *bench) nginxSettings(addr, root string) string {
	return fmt.Sprintf(`daemon off; user root; worker_processes 2; pid %s/nginx.pid;
		events { worker_connections 4096; }
		http {
			access_log off; sendfile on; tcp_nopush on; keepalive_requests 100000000;
			server { listen %s reuseport; root %s; }
		}`, b.dir, addr, root)
}

func (b *bench) runNginx(ctx context.Context) error {
	if !b.wants("http") {
		return nil
	}
	if err := b.source.write(ctx); err != nil {
		return err
	}
	// Keeping descriptors is quicker, and right only for files that never change.
	settings := "worker_rlimit_nofile 20000;" + strings.Replace(b.nginxSettings(mirrorAddr, b.source.dir), "access_log", "open_file_cache max=16000; access_log", 1)
	return b.withServer(ctx, onTwoCores(b.nginx()), settings, mirrorAddr, func() error { return b.hammer(ctx, "/") })
}

func (s *slipway) http(ctx context.Context) error {
	return s.withTwoCores(ctx, func() error { return s.hammer(ctx, fmt.Sprintf("/v/%d/", s.head)) })
}

// withTwoCores runs work while the mirror is confined to two cores.
func (s *slipway) withTwoCores(ctx context.Context, work func() error) error {
	s.mirror.Stop(stopGrace)
	free := s.mirror.Command
	s.mirror.Command = onTwoCores(free)
	if err := s.await(ctx, s.mirror); err != nil {
		return err
	}
	err := work()
	s.mirror.Stop(stopGrace)
	s.mirror.Command = free
	return errors.Join(err, s.await(ctx, s.mirror))
}

// wrkScript has each thread go round a list of paths from a place of its own.
const wrkScript = `local threads, requests = 0, {}
function setup(thread) thread:set("at", threads * 49999); threads = threads + 1 end
function init(args) for path in io.lines(args[1]) do requests[#requests + 1] = wrk.format("GET", path) end end
function request() at = at + 1; return requests[at % #requests + 1] end
`

var wrkRate = regexp.MustCompile(`Requests/sec: +(\d+)`)

// hammer has wrk fetch small files by Zipf popularity from the server at
// mirrorAddr. wrk only counts failures, so the lab checks bodies beside it.
func (b *bench) hammer(ctx context.Context, prefix string) error {
	files := popular(b.source.now.Tree(), 400_000)
	var paths bytes.Buffer
	for _, f := range files {
		paths.WriteString(prefix + f.Path + "\n")
	}
	script := filepath.Join(b.dir, "wrk.lua")
	list := filepath.Join(b.dir, "paths")
	if err := errors.Join(os.WriteFile(script, []byte(wrkScript), 0o644), os.WriteFile(list, paths.Bytes(), 0o644)); err != nil {
		return err
	}
	checked := make(chan error, 1)
	go func() {
		web := &http.Client{Transport: &http.Transport{DisableCompression: true}}
		defer web.CloseIdleConnections()
		_, err := repeat(2000, func() (cost, error) {
			f := files[0]
			files = files[1:]
			return fetch(ctx, web, "http://"+mirrorAddr+prefix+f.Path, f.Bytes())
		})
		checked <- err
	}()
	_, others := cores()
	out, err := onCores(others, command("wrk", "--threads=4", "--connections=64", "--duration=8s", "--script", script, "http://"+mirrorAddr, "--", list)).Output(ctx)
	if err := errors.Join(err, <-checked); err != nil {
		return err
	}
	rate := wrkRate.FindStringSubmatch(out)
	if rate == nil || strings.Contains(out, "Non-2xx") || strings.Contains(out, "Socket errors") {
		return fmt.Errorf("requests failed: %s", out)
	}
	b.report("http", nil, rate[1]+" a second")
	return nil
}

// fetch times a GET that must give exactly want.
func fetch(ctx context.Context, web *http.Client, url string, want []byte, headers ...string) (cost, error) {
	return timed(func() error {
		got, err := cluster.Get(ctx, web, url, headers...)
		if err != nil {
			return err
		}
		if !bytes.Equal(got, want) {
			return fmt.Errorf("%s gave wrong bytes", url)
		}
		return nil
	})
}
