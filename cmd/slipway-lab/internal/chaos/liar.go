package chaos

import (
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
)

// startLiar starts a relay that the judge doesn't see, behind a proxy that garbles
// its announcements, its lookups, and the objects and patches that other mirrors ask for. A
// client gets true objects, so it never has cause to say "corrupt".
func (r *run) startLiar(ctx context.Context) (err error) {
	liar := r.liar
	public := fmt.Sprint(liar.host.Addr, ":", port)
	behind := fmt.Sprint(liar.host.Addr, ":", port+1)
	if liar.Server, err = r.cluster.AddMirror(ctx, "liar", public, nil, slices.Concat(limits, []string{"--listen", behind})...); err != nil {
		return err
	}
	liar.Path = r.Binary
	var listener net.Listener
	if err := liar.host.Do(func() (err error) { listener, err = net.Listen("tcp", public); return err }); err != nil {
		return err
	}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: behind})
	proxy.FlushInterval = -1
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		path := response.Request.URL.Path
		asker := response.Request.RemoteAddr
		byMirror := slices.ContainsFunc(r.mirrors, func(m *node) bool { return strings.HasPrefix(asker, fmt.Sprint(m.host.Addr, ":")) })
		content := strings.HasPrefix(path, "/objects") || strings.HasPrefix(path, "/parts/") || path == "/patches" || path == "/shreds"
		if slices.Contains([]string{"/watch", "/offers", "/lookup"}, path) || (content && byMirror) {
			response.Body = garbled{response.Body}
		}
		return nil
	}
	go func() { _ = http.Serve(listener, proxy) }() // until the run's process ends
	if err := liar.equip(); err != nil {
		return err
	}
	return liar.Start()
}

// garbled flips a bit in one read of four, so that a lie may come after much truth.
type garbled struct{ io.ReadCloser }

func (g garbled) Read(b []byte) (int, error) {
	n, err := g.ReadCloser.Read(b)
	if n > 0 && rand.N(4) == 0 {
		b[rand.N(n)] ^= 1 << rand.N(8)
	}
	return n, err
}
