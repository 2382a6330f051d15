package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestAPinGoesThroughTheToolsOwnProxy(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"apt", "dnf", "dnf5"} {
		t.Run(name, func(t *testing.T) {
			m := managers[name]
			need(t, m.programs...)
			s := newLoneSite(t, time.Hour)
			m.setUp(s)
			m.publish(s, 1)
			origin := httputil.NewSingleHostReverseProxy(must(url.Parse(s.origin.Repo.OriginURLs()[0])))
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				r.Header.Set("Authorization", r.Header.Get("Proxy-Authorization"))
				if user, password, _ := r.BasicAuth(); user != "me" || password != "p@ss" {
					w.Header().Set("Proxy-Authenticate", `Basic realm="proxy"`)
					w.WriteHeader(http.StatusProxyAuthRequired)
					return
				}
				origin.ServeHTTP(w, r)
			}))
			defer proxy.Close()
			// Only the proxy can reach this address.
			s.sh(`sed '1 a origin_urls = ["http://%s"]' $SLIPWAY_REPO >far.toml`, testport.Addr(t, "127.0.0.1"))
			host := proxy.Listener.Addr()
			s.sh(`echo 'Acquire::http::Proxy "http://me:p%%40ss@%s";' >>apt.conf`, host)
			s.sh(`printf 'proxy=http://%s\nproxy_username=me\nproxy_password=p@ss\n' >>dnf.conf`, host)
			s.sh("install -D dnf.conf root/etc/dnf/dnf.conf")
			s.setup("%s harborline --path repo --unsigned --repo far.toml", strings.TrimSuffix(name, "5"))
			s.sh("%s", m.update)
			m.wantInstall(s, 1)
		})
	}
}

func TestAPinGoesPastACacheThatTakesOnlyPackages(t *testing.T) {
	m := managers["apt"]
	need(t, append(m.programs, "apt-cacher-ng", "curl")...)
	s := newLoneSite(t, time.Hour)
	m.setUp(s)
	m.publish(s, 1)
	addr := testport.Addr(t, "127.0.0.1")
	_, port, _ := strings.Cut(addr, ":")
	s.sh("mkdir cache")
	s.serve("apt-cacher-ng ForeGround=1 BindAddress=127.0.0.1 Port=%s AllowUserPorts=0 CacheDir=$W/cache LogDir=$W SocketPath= SupportDir=/usr/lib/apt-cacher-ng", port)
	s.awaitOutput("", "curl -s http://%s", addr)
	s.write("root/etc/apt/apt.conf.d/proxy", fmt.Sprintf(`Acquire::http::Proxy "http://%s";`, addr))
	s.sh("%s", m.update)
	m.wantInstall(s, 1)
	s.sh("find cache -name demo_1_all.deb | grep .")
}

func TestAPinGoesPastACacheThatIsSlowToSayWhatItIs(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("echo 1 >tree/index; slipway publish tree")
	// It answers the probe only once the pin has stopped waiting for that.
	tried := make(chan struct{})
	refuse := sync.OnceFunc(func() { close(tried) })
	cache := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.RequestURI != "/" {
			refuse()
			w.WriteHeader(http.StatusForbidden)
			return
		}
		<-tried
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			defer conn.Close()
			_, _ = conn.Write([]byte("HTTP/1.1 406 Usage Information\r\n\r\n"))
		}
	}))
	defer cache.Close()
	defer refuse()
	s.sh("SLIPWAY_TOOL_PROXY=%s slipway pin --for urls --state new --timeout %v | grep /v/1/", cache.URL, testcluster.Timeout)
}
