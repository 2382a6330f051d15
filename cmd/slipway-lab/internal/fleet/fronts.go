package fleet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
)

const tlsPort = 443

// BadRelays says how many gigabit relays misbehave in each way.
type BadRelays struct{ Tricklers, Withholders, Liars int }

// start moves those relays to another port, behind the lab's trickle command.
func (b BadRelays) start(site *Site, mirrors []*cluster.Server) (proxies []*process.Process, err error) {
	lab, err := os.Executable()
	if err != nil {
		return nil, err
	}
	faults := slices.Concat(slices.Repeat([]string{"trickle"}, b.Tricklers), slices.Repeat([]string{"withhold"}, b.Withholders), slices.Repeat([]string{"lie"}, b.Liars))
	for i, m := range site.Roster {
		if m.Mbit < 1000 || !m.Relay || len(proxies) == len(faults) {
			continue
		}
		hidden := fmt.Sprintf("%s:%d", site.Hosts[i].Addr, MirrorPort+1)
		setFlag(mirrors[i], "--listen", hidden)
		args := []string{"trickle", "--listen", site.Addr(i), "--mirror", "http://" + hidden, "--fault", faults[len(proxies)]}
		proxy := &process.Process{Log: filepath.Join(site.Logs, m.Name+"-trickle.log"), Command: process.Command{Path: lab, Args: args, Place: site.Hosts[i].Do}}
		proxies = append(proxies, proxy)
		if err := proxy.Start(); err != nil {
			return proxies, err
		}
	}
	if len(proxies) != len(faults) {
		return proxies, fmt.Errorf("the fleet has %d gigabit relays, not %d", len(proxies), len(faults))
	}
	return proxies, nil
}

func setFlag(server *cluster.Server, flag, value string) {
	server.Args[slices.Index(server.Args, flag)+1] = value
}

// makeCertificate writes one file with a key and a certificate for every mirror's host, and has this process trust it.
// It returns the file's path.
func makeCertificate(ctx context.Context, site *Site) (string, error) {
	var names []string
	for _, host := range site.Hosts {
		names = append(names, "IP:"+host.Addr.String())
	}
	path := filepath.Join(site.Scratch, "mirrors.pem")
	openssl := process.Command{Path: "openssl", Args: []string{
		"req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-keyout", path, "-out", path,
		"-subj", "/CN=mirrors", "-addext", "subjectAltName=" + strings.Join(names, ","),
	}}
	if _, err := openssl.Output(ctx); err != nil {
		return "", err
	}
	return path, os.Setenv("SSL_CERT_FILE", path)
}

// startTLSProxies puts nginx in front of every mirror, as docs/proxies.md says to, and has the mirror advertise that.
func startTLSProxies(ctx context.Context, site *Site, mirrors []*cluster.Server, certificate string) (proxies []*process.Process, err error) {
	for i, host := range site.Hosts {
		addr := fmt.Sprintf("%s:%d", host.Addr, tlsPort)
		setFlag(mirrors[i], "--advertise", "https://"+addr+"/harborline")
		nginx, err := startNginx(ctx, site, addr, host.Do, fmt.Sprintf(`listen %s ssl; ssl_certificate %[2]s; ssl_certificate_key %[2]s;
			location /harborline/ {
				proxy_pass http://%s/;
				proxy_http_version 1.1;
				proxy_buffering off;
				proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;
				proxy_set_header Slipway-Connection $connection;
			}`, addr, certificate, site.Addr(i)))
		if err != nil {
			return proxies, err
		}
		proxies = append(proxies, nginx)
		mirrors[i].Args = append(mirrors[i].Args, "--trusted-proxy", host.Addr.String())
	}
	return proxies, nil
}

// startNginx runs one server block, which listens at addr.
func startNginx(ctx context.Context, site *Site, addr string, place process.Place, server string) (*process.Process, error) {
	conf := filepath.Join(site.Scratch, "nginx-"+addr)
	// Debian's stock limit is 768 connections for each core.
	settings := fmt.Sprintf(`daemon off; master_process off; pid %s.pid; events { worker_connections 1536; }
		http { access_log off; sendfile on; tcp_nopush on; server { %s } }`, conf, server)
	if err := os.WriteFile(conf, []byte(settings), 0o644); err != nil {
		return nil, err
	}
	nginx := &process.Process{Log: filepath.Join(site.Logs, "nginx-"+addr+".log"), Command: process.Command{Path: "nginx", Args: []string{"-c", conf, "-e", "stderr"}, Place: place}}
	return nginx, nginx.Serve(ctx, addr)
}

func killAll(processes []*process.Process) {
	for _, p := range processes {
		p.Kill()
	}
}
