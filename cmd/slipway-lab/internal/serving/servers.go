package serving

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

const (
	originAddress   = "127.0.34.1:19700"
	mirrorAddress   = "127.0.34.1:19710"
	nginxAddress    = "127.0.34.1:19720"
	nginxTLSAddress = "127.0.34.1:19721"
)

// nginxSettings has the proxy block of docs/proxies.md, and the cipher that Go chooses.
const nginxSettings = `daemon off; user root; worker_processes 2; pid nginx.pid; worker_rlimit_nofile %[1]d;
events { worker_connections %[1]d; }
http {
	access_log off; sendfile on; tcp_nopush on; open_file_cache max=1000; keepalive_requests 1000000;
	client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
	upstream slipway { server ` + mirrorAddress + `; keepalive 64; }
	server {
		listen ` + nginxAddress + ` reuseport backlog=4096; listen ` + nginxTLSAddress + ` ssl reuseport backlog=4096;
		ssl_certificate cert.pem; ssl_certificate_key key.pem;
		ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
		root tree;
		location /harborline/ {
			proxy_pass http://slipway/; proxy_http_version 1.1; proxy_set_header Connection "";
			proxy_buffering off; proxy_buffer_size 64k; proxy_buffers 4 64k;
			proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for; proxy_set_header Slipway-Connection $connection;
		}
	}
}`

// servers are an origin, a mirror of it, and nginx.
type servers struct {
	Options
	cores   string // the servers'
	cluster *cluster.Cluster
	mirror  *process.Process
	nginx   *process.Process
	changes int // published so far
}

func (s *servers) path(name string) string { return filepath.Join(s.Dir, name) }

func (s *servers) start(ctx context.Context, t *tree) error {
	openFiles, err := s.divideMachine(ctx)
	if err != nil {
		return err
	}
	certificate, key := testnet.Certificate("lab")
	for name, content := range map[string][]byte{"cert.pem": certificate, "key.pem": key, "nginx.conf": fmt.Appendf(nil, nginxSettings, min(openFiles, 100_000))} {
		if err := os.WriteFile(s.path(name), content, 0o600); err != nil {
			return err
		}
	}
	if s.cluster, err = cluster.Init(ctx, cluster.Options{Binary: s.Binary, Dir: s.Dir, Logs: s.Dir, Origins: []string{originAddress}, Retention: time.Hour}); err != nil {
		return err
	}
	if err := s.cluster.StartOrigins(); err != nil {
		return err
	}
	if _, err := s.cluster.Run(ctx, "publish", t.dir); err != nil {
		return err
	}
	if _, err := s.mirrorCommand("--once").Output(ctx); err != nil {
		return err
	}
	s.nginx = s.onServerCores("nginx", process.Command{Path: "nginx", Args: []string{"-e", "stderr", "-p", s.Dir, "-c", s.path("nginx.conf")}})
	return s.nginx.Serve(ctx, nginxAddress)
}

// divideMachine keeps two cores for the servers, and moves the lab to the others. It returns the limit on open files.
func (s *servers) divideMachine(ctx context.Context) (openFiles uint64, err error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return 0, err
	}
	var cores []string
	for _, core := range status.CpusAllowedList {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	if len(cores) < 4 {
		return 0, errors.New("this needs four cores")
	}
	s.cores = strings.Join(cores[:2], ",")
	move := process.Command{Path: "taskset", Args: []string{"-acp", strings.Join(cores[2:], ","), strconv.Itoa(self.PID)}}
	if _, err := move.Output(ctx); err != nil {
		return 0, err
	}
	limits, err := self.Limits()
	return limits.OpenFiles, err
}

func (s *servers) onServerCores(name string, c process.Command) *process.Process {
	c.Args = slices.Concat([]string{"-c", s.cores, c.Path}, c.Args)
	c.Path = "taskset"
	return &process.Process{Command: c, Log: s.path(name + ".log")}
}

func (s *servers) mirrorCommand(flags ...string) process.Command {
	anyone := cluster.CLI{Binary: s.Binary, Repo: s.cluster.Repo, State: s.path("state")}
	c := anyone.Command(append([]string{"mirror", "--data", s.path("mirror")}, flags...)...)
	c.Env = append(c.Env, "SLIPWAY_MARK_DIR="+s.path("marks"))
	return c
}

// targets starts the mirror anew for a row, so that its peak memory is that row's.
func (s *servers) targets(ctx context.Context, front string) (nginx, mirror target, err error) {
	flags := []string{"--listen", mirrorAddress}
	if s.Memory != "" {
		flags = append(flags, "--memory", s.Memory)
	}
	nginx = target{nginxTLSAddress, "/", true, s.nginxCPU}
	mirror = target{mirrorAddress, "/v/1/", false, func() time.Duration { return s.mirror.Usage().CPU }}
	switch front {
	case "":
		nginx = target{nginxAddress, "/", false, s.nginxCPU}
	case "tls":
		flags = append(flags, "--tls-cert", s.path("cert.pem"), "--tls-key", s.path("key.pem"))
		mirror.tls = true
	case "proxy":
		mirror = target{nginxTLSAddress, "/harborline/v/1/", true, func() time.Duration { return s.mirror.Usage().CPU + s.nginxCPU() }}
	default:
		return nginx, mirror, errors.New("a load may end in /tls or /proxy")
	}
	if s.mirror != nil {
		s.mirror.Stop(time.Minute)
	}
	s.mirror = s.onServerCores("mirror", s.mirrorCommand(flags...))
	return nginx, mirror, s.mirror.Serve(ctx, mirrorAddress)
}

// nginxCPU is that of its workers.
func (s *servers) nginxCPU() (total time.Duration) {
	master, _ := os.ReadFile(s.path("nginx.pid"))
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && strconv.Itoa(stat.PPID) == strings.TrimSpace(string(master)) {
			total += process.UsageOf(p.PID).CPU
		}
	}
	return total
}

// timePublishes publishes 10 MB each second for a run's length, and appends how long each took to be readable from the mirror.
func (s *servers) timePublishes(ctx context.Context, lags *[]time.Duration) error {
	for end := time.Now().Add(s.For); time.Now().Before(end); {
		lag, err := s.timePublish(ctx)
		if err != nil {
			return err
		}
		*lags = append(*lags, lag)
		delay.For(ctx, time.Second-lag)
	}
	return nil
}

func (s *servers) timePublish(ctx context.Context) (time.Duration, error) {
	s.changes++
	change := &tree{dir: s.path(fmt.Sprint("change-", s.changes))}
	f := change.write(fmt.Sprint("new/", s.changes), rand.Reader, 10e6)
	if change.err != nil {
		return 0, change.err
	}
	began := time.Now()
	version, err := s.cluster.Version(ctx, "publish", change.dir)
	if err != nil {
		return 0, err
	}
	scheme := "http"
	if slices.Contains(s.mirror.Args, "--tls-cert") {
		scheme = "https"
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	defer web.CloseIdleConnections()
	for time.Since(began) < time.Minute && delay.For(ctx, 10*time.Millisecond) {
		got, err := cluster.Get(ctx, web, fmt.Sprintf("%s://%s/v/%d/%s", scheme, mirrorAddress, version, f.path), "Range", "bytes=-4096")
		if err != nil {
			continue
		}
		if !bytes.Equal(got, f.bytes[len(f.bytes)-4096:]) {
			return 0, errWrong
		}
		break
	}
	return time.Since(began), ctx.Err()
}

func (s *servers) close() {
	for _, p := range []*process.Process{s.mirror, s.nginx} {
		if p != nil {
			p.Kill()
		}
	}
	if s.cluster != nil {
		s.cluster.Close()
	}
}
