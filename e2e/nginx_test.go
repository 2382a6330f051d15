package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

// nginxConf has the blocks of docs/proxies.md.
const nginxConf = `
daemon off;
master_process off;
pid $W/nginx.pid;
events {}
http {
    access_log $W/access.log;
    client_body_temp_path $W/nginx; proxy_temp_path $W/nginx;
    fastcgi_temp_path $W/nginx; scgi_temp_path $W/nginx; uwsgi_temp_path $W/nginx;
    upstream slipway {
        server %[2]s;
        keepalive 64;
    }
    server {
        listen %[1]s;
        location /harborline/ {
            proxy_pass http://slipway/;
            proxy_http_version 1.1;
            proxy_set_header Connection "";
            proxy_buffering off;
            proxy_pass_header Date;
            proxy_buffer_size 64k;
            proxy_buffers 4 64k;
            proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;
            proxy_set_header Slipway-Connection $connection;
        }
    }
}`

// addMirrorBehindNginx returns the mirror's public URL, which has a path prefix.
func (s *site) addMirrorBehindNginx() string {
	front, back := testport.Addr(s.t, "127.0.0.2"), testport.Addr(s.t, "127.0.0.3")
	url := "http://" + front + "/harborline"
	s.write("nginx.conf", fmt.Sprintf(nginxConf, front, back))
	s.serve("nginx -e stderr -c $W/nginx.conf")
	s.sh("slipway grant mirror behind -o behind.key")
	s.serve("slipway mirror --data behind --key behind.key --listen %s --advertise %s", back, url)
	s.mirrors = append(s.mirrors, url)
	return url
}

func TestClientsReadThroughNginxUnderAPrefix(t *testing.T) {
	apt := managers["apt"]
	need(t, append(apt.programs, "nginx", "curl", "wget")...)
	s := newLoneSite(t, time.Hour)
	url := s.addMirrorBehindNginx()
	s.sh("mkdir root")
	apt.setUp(s)
	apt.publish(s, 1)
	s.sh("%s", apt.update)
	apt.wantInstall(s, 1)
	s.awaitOutput(`GET /harborline/v/1/repo/pool/demo_1_all.deb HTTP/1.1" 200`, "cat access.log") // nginx logs after it answers

	s.fill(2)
	s.publish()
	s.origin.Nodes[0].Stop()
	s.sh("slipway get --mirror %s -o got; diff -r -x .slipway-copy tree got", url)
	s.sh("wget -q -r -l inf -np -nH --cut-dirs=3 -R 'index.html*' -e robots=off --restrict-file-names=nocontrol -P walked %s/v/2/; diff -r -x .slipway-copy tree walked", url)
	s.sh("head -c 1000 tree/repo/big.iso >big.iso; curl -fsS -C - -O %s/v/2/repo/big.iso; cmp big.iso tree/repo/big.iso", url)
	for _, path := range []string{"/latest/repo/", "/latest/repo", "/v/2/repo"} {
		if got := s.sh("curl -fsSL -H 'Accept: text/html' -o /dev/null -w '%%{url_effective}' %s%s", url, path); got != url+"/v/2/repo/" {
			t.Errorf("a browser that asked for %s ended at %s", path, got)
		}
	}
	if got := s.sh("curl -sS %s/latest/repo/index", url); !strings.Contains(got, url+"/v/2/repo/index") {
		t.Errorf("the refusal doesn't give the pinned URL: %s", got)
	}
}

// Changes less than a second apart put a file's time ahead of the clock, and so of the Date that nginx would write.
func TestLastModifiedIsNotAfterDateThroughNginx(t *testing.T) {
	need(t, "nginx", "curl")
	s := newLoneSite(t, time.Hour)
	url := s.addMirrorBehindNginx()
	s.sh("for n in $(seq 8); do echo change $n >tree/index; slipway publish tree; done")
	s.awaitOutput("change 8", "curl -fs %s/v/8/index", url)

	reply, err := http.Head(url + "/v/8/index")
	must(s, err)
	defer reply.Body.Close()
	modified, err := http.ParseTime(reply.Header.Get("Last-Modified"))
	must(s, err)
	date, err := http.ParseTime(reply.Header.Get("Date"))
	must(s, err)
	if modified.After(date) {
		t.Errorf("Last-Modified is %v, and Date only %v", modified, date)
	}
}

func TestAMirrorRelaysThroughNginxUnderAPrefix(t *testing.T) {
	need(t, "nginx", "curl")
	s := newLoneSite(t, time.Hour)
	relay, addr := s.addMirrorBehindNginx(), testport.Addr(t, "127.0.0.4")
	const leaf = "env -u SLIPWAY_KEY slipway mirror --data leaf --listen %s" // it finds the relay in the signed list
	s.fill(1)
	s.publish()
	stop := s.serve(leaf, addr)
	s.awaitOutput(relay, "curl -fs http://%s/mirrors", addr)
	s.awaitLatest(addr, 1)
	stop()

	s.fill(2)
	s.publish()
	s.origin.Nodes[0].Stop() // so the relay is the only source
	s.serve(leaf, addr)
	s.awaitLatest(addr, 2)
	s.sh("slipway get --mirror http://%s -o got; diff -r -x .slipway-copy tree got", addr)
}
